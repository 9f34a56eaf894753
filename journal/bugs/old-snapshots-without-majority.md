# A directory replica with no majority gave old snapshots to any node

**Found by** the work on [stale rosters](../stale-rosters.md).

**It showed** by reading: a node that had been revoked meanwhile was still answered.

**Cause.** Saving receipts must not wait for the directory's majority, and that exception was made for every node.

**Fix.** It is made for log replicas alone. No other node needs an old snapshot, and each must have its role confirmed.

**Test.** The last line of `a_snapshot_that_the_log_lacks_is_fetched_from_a_directory_with_no_majority`.

**Cost.** None. A revoked log replica is still answered by a replica that cannot hear of it, since that one sees just what it would if no revocation had been made.
It has no snapshot from after the revocation, so it gives only what that node was already given or entitled to.
