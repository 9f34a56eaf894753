# A restore undid a prune that a running shard still had

Case: `restore/restore-undoes-prune-that-a-shard-has`.

**Found by** the independent tests of 0.9.0.

**It showed** when the directory, one shard and the folder were all lost. The restored shard served pruned receipts until the next `retention` command.

**Cause.** Only the operator's commands carried entries from a shard to the directory.

**Fix.** A shard's leader gives the directory the entries that it lacks, even while it is closed. Each bears the operator's signature. Asking in `restore` would have missed a shard that was down just then.

**Test.** `a_prune_that_only_one_shard_still_has_reaches_the_restored_one_unasked`.

**Cost.** An entry that a retired key signed still waits for a `retention` command, which signs it again.
