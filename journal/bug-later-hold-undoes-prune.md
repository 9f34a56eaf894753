# A later hold had a restore bring pruned receipts back

Cases: `restore/later-hold-undoes-prune`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** Backup, prune, hold, restore: the pruned day was served again. An earlier test had seen pruned receipts return once after two
restores, which may have been this.

**Cause.** A restore repeated a pruning only if none of today's holds covered it.

**Fix.** It repeats it whatever is held. The exception is a day on which an earlier restore had lost receipts before the pruning: an older copy may
have other receipts under those leaves, so a hold keeps them.

**Test.** `a_pruning_that_nobody_heard_of_stands_and_a_later_hold_does_not_undo_it`, in `cli/tests/orders/restored.rs`.

**Cost.** None.
