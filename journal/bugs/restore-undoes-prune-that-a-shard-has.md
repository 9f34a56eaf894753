# A restore undid a prune that a running shard still had

Case: `restore/restore-undoes-prune-that-a-shard-has`.

**Found by** the independent tests of 0.9.0.

**It showed** when the directory, one shard and the folder were all lost. The restored shard served pruned receipts until the next `retention` command.

**Cause.** Only the operator's commands carried entries from a shard to the directory.

**Fix.** A shard's leader gives the directory the entries that it lacks, even while it is closed. Each bears the operator's signature. Asking in `restore` would have missed a shard that was down just then.

**Test.** `a_prune_that_only_one_shard_still_has_reaches_the_restored_one_unasked`, and `so_does_one_from_before_a_change_of_keys`.

**Cost.** The directory takes no entry that a retired key signed, and a tester of this fix brought pruned receipts back that way. So `confirm-members` also asks the shards, for up to 5 s, and signs their entries again. If the shard is down then too, such an entry waits for a `retention` command or a backup.
