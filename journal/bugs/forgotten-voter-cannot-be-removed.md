# A shard waited for good for a replica that the directory had forgotten

Case: `restored-directory-leaves-ghost-voter`. The independent test of the operator's tools found it.

**How it showed.** A log replica was replaced after the backups, from which the directory and the operator's folder then came back. `status` named the new replica, but `remove-replica` knew of none at that address.
After the shard's next power cut, that replica waited to be listed, and the others waited for it.

**Cause.** `status` asked the shard who votes. `remove-replica` and `replace-replica` looked only in the roster and the folder.

**Fix.** They ask the shards for an address that the roster lacks. That comes before the folder's record of earlier removals, which may have another key for the same address.

**Test.** `a_replica_that_a_restored_directory_and_an_old_folder_have_forgotten_can_be_removed`, in `cli/tests/orders/restored.rs`.

**Cost.** For such an address, one call to each log replica, which takes 3 s if some are silent.

**Passed over.** Enrolling it again on the shard's word would let a replica that the operator removed, on a shard that has gone back, read receipts again.
