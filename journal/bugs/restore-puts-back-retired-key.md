# A restore put a retired signing key back, and no file could be sent again

Case: `operator/restore-puts-back-retired-key`. The independent test of 0.7.0's operator's commands found it.

**How it showed.** The folder had missed two changes of keys. The witnesses refused the attempts of the restored shard, and `change-keys` needed the lost secrets.

**Cause.** The first is [that of any change of keys](change-of-keys-stops-files.md). And `--only-spares` knew no key in use but the last that was listed.

**Fix.** The restore marks the folder, and names the commands that retire those keys. With that mark, `--only-spares` lists the newest key that the folder holds, which is the one that the replicas use.

**Test.** `a_restore_learns_of_a_change_of_keys_from_its_source`, in `cli/tests/orders/outdated.rs`.

**Cost.** Between the two commands, the witnesses take the earlier key again.

**Later.** The mark is gone. A change of keys needs no earlier secret now, and [never lists an old key again](../following-the-directorys-key.md).
