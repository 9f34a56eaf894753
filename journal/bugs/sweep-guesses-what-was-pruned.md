# After a restore, the stores lost receipts that nobody had pruned, and kept others that were

**Found by** reading the code, and the independent test of the fixes to restores. 0.7.0 has both.

**How it showed.** A hold kept one segment of a day whose other segment was pruned, and was then released. A restore that could not see the stores pruned the other again, and the kept one left every store.
After such a restore, a prune of days that only the stores had exited 0, and left them there.

**Cause.** No shard knew how far the operator had pruned. The sweep guessed that from the last day of the shard's own pruned segments.

**Fix.** Each prune tells its day to every shard that has an archive and has lost receipts. A segment that the shard lacks goes only if it is older than that day, or a pruning names its day and first leaf.
A restore, or going back with the witnesses, forgets the day, since the earlier prunes may have kept what it lost.

**Test.** In `nodes/log/src/machine/tests/archiving.rs`: `a_pruned_segment_of_a_restored_copy_takes_no_other_of_its_day_out_of_the_stores`, and the two that start with `a_prune_`. On the real programs, `a_prune_reaches_what_a_restore_could_not_see_in_the_stores`.

**Cost.** One more call to each shard in a prune. A shard that has an archive and has gone back refuses a prune even if it has nothing of its own to delete.

**Not chosen.** The prune could list the stores, and name each segment. That would miss a store that is down, and every backup's `archive`.
