# A prune could hide the loss of a held receipt

A review of the code found it. The prune was shown on real processes, and the audit that follows only by reading.

**How it would show.** A shard goes back to old disks and loses a held story's receipt, of which only a bureau that is down knows. Other receipts of that day take its leaves, and are pruned.
The bureau returns, its mark is taken as met, and the story's audit passes.

**Cause.** A mark that ends inside a pruned tile cannot be checked, and counts as met, since audits of that day fail anyway. But [those of a held story no longer do](held-days-fail-their-audit.md).

**Fix.** While there is a hold, a shard names no segment for pruning if an audit through its day would wait for an endpoint (`need_all_heard`, in `nodes/log/src/roll.rs`). So every such mark has been checked before its tile goes.
Without a hold, no audit passes over the segment.

**Test.** `under_a_hold_nothing_is_pruned_of_which_a_bureau_that_is_down_may_know_more`, in `cli/tests/restore/pruning.rs`, which fails without the fix.

**Cost.** Such a prune is refused until the bureau is back or revoked. Earlier days can still be pruned.

**Passed over.** Counting such a mark as a loss would make a sound shard fail every day since, whenever a bureau returned from before a prune.
