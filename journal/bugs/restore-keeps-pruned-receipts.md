# A restore kept pruned receipts beside a held one

No case. It was on 0.7.0's list of known issues.

**How it showed.** A segment began with receipts that were pruned, and ended with a held one that an earlier restore had lost. A restore from a copy with that segment kept all of it.

**Cause.** A segment was kept or deleted whole.

**Tried, and undone.** The restore pruned the segment, and saved again the records that the prune never saw. That [lost held receipts](second-restore-deletes-held.md), which is worse.

**Test.** `known_issue_a_restore_deletes_a_pruned_receipt_beside_a_held_one_that_it_brings_back`, in `nodes/log/src/machine/tests.rs`.
