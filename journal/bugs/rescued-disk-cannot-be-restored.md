# An old disk was refused after a restore onto new hosts

Case: `restore/rescued-disk-cannot-be-restored`. The independent test of the fixes to restores and recovery found it.

**How it showed.** After `restore --replace` of all of a shard's hosts, a disk with more receipts turned up, and `restore` said that it was of no group of this network.

**Cause.** A folder's group was found by that group's present members only.

**Fix.** Members that the operator's folder records as removed count too, by key and address.

**Test.** `an_old_disk_is_restored_after_all_of_its_shards_hosts_were_replaced`, in `cli/tests/restore/doubting.rs`.

**Cost.** None.
