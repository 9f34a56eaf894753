# A restore repeated an old pruning on held receipts that were saved after it

**Found by** the independent test of the operator's tools. Cases: `old-pruning-deletes-later-held-receipts`, `pruned-days-stay-in-stores`.

**How it showed.** Today's segment was pruned, and the shard was restored from yesterday's backup. Each later restore deleted what had been saved for the rest of that day. A store that was down during a prune also kept its days after a restore.

**Cause.** A restored shard knew nothing of a pruned segment that its copy never had. New receipts took the same first leaf and day, by which a pruning is named.

**Fix.** The restore gives the shard those segments as pruned, with padding for their leaves.

**Test.** `a_pruning_never_names_receipts_that_were_saved_after_a_restore`, and `a_restore_takes_back_what_was_held_or_archived_after_a_pruned_day_and_nothing_that_was_pruned`.

**Cost.** A byte of the tree for each such leaf.
