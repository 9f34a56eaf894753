# A prune passed over a shard that the directory had forgotten

Case: `operator/prune-skips-forgotten-shard`. The independent test of 0.7.0's restores found it.

**How it showed.** `retention prune` exited 0, and left all of that shard's receipts.

**Cause.** Retention took its shards from the roster alone.

**Fix.** It asks the witnesses too, and refuses while the directory lacks a shard that they name. If the directory is silent, it goes by their word for a shard that the folder lacks.

**Test.** `no_audit_runs_without_a_forgotten_shard_though_the_bureau_is_down_and_add_takes_it_back`, in `cli/tests/restore/strays.rs`.

**Cost.** One more read of the witnesses for each command.
