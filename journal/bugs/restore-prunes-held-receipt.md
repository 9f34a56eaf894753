# A second restore deleted a held receipt that no prune had seen

Case: `audits/restore-prunes-held-receipt`. The independent test of 0.7.0's audits found it.

**How it showed.** A day had lost receipts, and was pruned. A restore from a copy that had them deleted one that was held under a label in another case, or on the eve of a hold's dates.

**Cause.** The restore had its own, narrower idea of what a hold keeps.

**Fix.** The restore asks the function that a prune asks, through `may_be_held`, and logs only the outcome. It cannot know which sessions other segments and shards have, so any session that a hold takes is kept, on whatever day.

**Test.** `a_restore_keeps_each_lost_receipt_that_a_prune_might_have_kept`, in `nodes/log/src/machine/tests.rs`.

**Cost.** Under a hold with dates, such a restore can keep a segment of the held story from another day, and says so.
