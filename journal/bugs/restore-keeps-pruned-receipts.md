# A restore kept pruned receipts beside a held one

No case. It was on 0.7.0's list of known issues.

**How it showed.** A segment began with receipts that were pruned, and ended with a held one that an earlier restore had lost. A restore from a copy with that segment kept all of it.

**Cause.** A segment was kept or deleted whole.

**Tried, and undone.** The restore pruned the segment, and saved again the records that the prune never saw. That [lost held receipts](second-restore-deletes-held.md), which is worse.

**Fix.** It does that again, with three rules against the loss.

- While the records that were saved again remain, no pruning of their day vouches for any copy. So each restore from that copy saves them again, until they are pruned too.
- The segment's object stays in the stores while it is held, since a copy that had dropped it needs it.
- A segment that cannot be read stays whole.

**What is left.** A shard that went back with its witnesses does not know at which leaf its lost receipts began, and the pruned leaves' hashes are gone. The segment then stays whole, and the restore names its day.

**Test.** `a_restore_deletes_a_pruned_receipt_beside_a_held_one_that_it_brings_back` and the two after it, in `nodes/log/src/machine/tests.rs`, of which the last is expected to fail. Also `a_dropped_segment_that_a_restore_prunes_in_part_stays_in_the_stores_for_the_next_restore`.

**Cost.** The pruned receipts stay encrypted in the stores until the hold ends, where no editor can read them. The totals in `status` count the saved ones twice.
