# A later hold had a restore bring pruned receipts back

Cases: `restore/later-hold-undoes-prune`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** Backup, prune, hold, restore: the pruned day was served again. An earlier test had seen pruned receipts return once after two
restores, which may have been this.

**Cause.** A restore repeated a pruning only if none of today's holds covered it.

**Fix.** It repeats it whatever is held. On a day that had lost receipts before the pruning, an older copy may have others under those leaves, which a hold must keep. At first that spared every copy of such a day.
So each stretch of a shard's log between two losses has a random name (`nodes/log/src/machine/lineage.rs`), and a pruning lists the stretches that the pruned log had had, and how far. A copy that lies within those is pruned again.

**Test.** `a_pruning_that_nobody_heard_of_stands_and_a_later_hold_does_not_undo_it`, in `cli/tests/orders/restored.rs`, and `a_hold_brings_back_no_pruned_receipt_of_a_day_that_had_lost_others`, in `nodes/log/src/machine/tests.rs`.

**Cost.** New formats of the shard's state and of `orders`, and 16 bytes for each earlier restore in such a pruning.

**Left.** A segment is kept or deleted whole. If a copy's has a held receipt, and may have some that were lost and never pruned, it is kept, with any pruned ones that it shares. That takes a copy from before a loss
whose start is not known (disks that went back, or a restore by 0.5.0), or one that has more than the earlier restore's did.
The former test "a restore deletes a pruned receipt beside a held one that it brings back" was expected to fail, and showed it. A fix needs a format in which part of a segment can be deleted, with the leaves' hashes kept, and was not tried.
Deleting the segment would lose the only copy of a held receipt, which is worse.

**Since then.** [One ledger](../one-ledger.md) decides what is pruned. See `no_restore_brings_back_a_pruned_receipt_that_lies_beside_a_held_one`.
