# A directory that knew it was on old disks gave snapshots to a revoked editor

**Found by** a tester who read [the fix for the log](old-directory-hides-shard.md).

**It showed** in a test on real processes. The log refused her, but every replica of the directory gave her snapshots, deltas, news and the log's addresses.

**Cause.** The directory told the log not to trust its roster, and went on trusting it itself.

**Fix.** While it may lack orders it answers no editor or reporter, and says why. The operator and the nodes are answered as before, since a restore or a resurvey needs them.

**Test.** `a_revocation_that_old_disks_lack_is_noticed_by_restarted_anchors_and_nobody_reads`. Two testers found that it had been weakened to one call to the log. It again has a saved receipt, a revoked reporter and a whole `audit --export`, beside the calls.

**Cost.** None, since the log refused those readers already. An audit fails at once and names the cause, where it took two minutes.
