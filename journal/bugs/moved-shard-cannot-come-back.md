# A shard that moved whole since the backups cannot come back

Case: `moved-shard-cannot-come-back`. The independent test of the fix for [a forgotten voter](forgotten-voter-cannot-be-removed.md) found it.

**How it shows.** Every replica of a shard is replaced after the backups, from which the directory and the operator's folder then come back. The shard's disks are whole, but `status` names only the old hosts, and `restore` of a survivor's disk says that it "is of no group of this network". The older backup can be restored, which gives up what was saved since.

**Cause.** A disk's group is known by its members, and neither the roster nor the folder has heard of any of them.

**Not tried.** `--group` could name the disk's group. It would need another proof of whose the disk is, since a restore of another shard's or another network's disk replaces the group's own data.

**Test.** `a_shard_that_moved_whole_since_the_backups_can_be_restored_from_its_own_disk`, in `cli/tests/orders/restored.rs`, was expected to fail.

**Since then.** That is mended, and its test passes.
