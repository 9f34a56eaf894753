# A restore had a segment that nobody had pruned deleted from the stores

**Found by** the independent test of the fixes to backups and restores. Case: `restore-sweeps-unpruned-day`. No release had it.

**How it showed.** A hold kept one day from a prune that took the next, and was then released. The shard was restored from an earlier backup, on a machine that could not see the stores. Within seconds of its start, both copies of the kept day were gone.

**Cause.** A restore [gives the shard the pruned segments that its copy lacks](old-pruning-deletes-later-receipts.md). The sweep took the last of their days as leave to delete every unheld segment up to it that the shard did not have.

**Fix.** Such a segment has only itself swept: the object with its day and its leaves. Only a prune of a segment that the shard had reaches the others.

**Test.** `a_restore_that_sees_no_store_has_them_swept_of_what_was_pruned_and_of_nothing_that_a_released_hold_kept`.

**Cost.** The kept day stayed in the stores until the shard pruned a segment of its own. [A later mend](sweep-guesses-what-was-pruned.md) replaced this rule.
