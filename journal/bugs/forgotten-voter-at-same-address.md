# A replica that was rebuilt in place since the backups could not be removed

Case: `ghost-at-same-address`. The independent test of the fix for [a forgotten voter](forgotten-voter-cannot-be-removed.md) found it.

**How it showed.** After `replace-replica X --new X`, the directory and the operator's folder came back from older backups. Replacing X again failed. After a power cut the shard waited for X, and `remove-replica X --force` failed every time.

**Cause.** The roster had the old key at X, and the shard the new one. The shard was asked only about an address that the roster lacked.

**Fix.** A removal takes out both the key that the roster has at the address and the one that the shard's other replicas have. The roster's goes last, so a command that broke off can be run again.

**Test.** `removing_a_replica_that_was_rebuilt_in_place_since_the_backups_removes_both_its_keys`, in `cli/tests/orders/restored.rs`.

**Cost.** One call to each other replica of the shard, which takes 3 s if one is silent.
