# A deletion whose reply was lost came back

Cases: `operator/interrupted-prune-undone`, `operator/interrupted-prune-undone+leader-dies`. The independent test of 0.5.0's operator's tools found
it.

**How it showed.** After Ctrl-C or a change of leader, `orders` lacked a pruning, and a restore brought those receipts back.

**Cause.** A pruning was recorded only from its own reply, and the call deleted one more segment each time that it was repeated.

**Fix.** Every reply lists all of the shard's prunings, those of earlier releases too, and every `retention` command and backup records them. A
deletion names its segment, so a repeat does nothing.

**Test.** `a_pruning_that_nobody_heard_of_stands_and_a_later_hold_does_not_undo_it`, in `cli/tests/orders/restored.rs`.

**Cost.** About 50 bytes for each pruned segment in each reply.
