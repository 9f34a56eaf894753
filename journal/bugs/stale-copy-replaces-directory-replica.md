# An outdated copy of the operator's folder added directory replicas with its old keys

Case: `tools/stale-copy-replaces-directory-replica`. The independent test of the fixes to losses and restores found it.

**How it showed.** A copy that had missed two changes of keys replaced a replica of the directory. The `network.toml` that it wrote locked reporters and editors out.

**Cause.** [The check of its keys](second-copy-hands-out-old-keys.md) was made only for a shard's replicas.

**Fix.** `add-replica` and `replace-replica` make it for every new replica, and before the old one is removed.

**Test.** `a_copy_of_the_folder_that_missed_a_change_of_keys_hands_out_none_but_still_revokes`, in `cli/tests/orders/together.rs`.

**Cost.** A new replica of the directory needs the directory to answer, which its vote always did.

For `restore`, which cannot ask the directory, see [stale-copy-restores-old-keys.md](stale-copy-restores-old-keys.md).
