# After the upgrade, the directory waited for replicas that 0.5.0 had removed

**Found by** the independent test of upgrades from 0.5.0. Case: `upgrade-waits-for-removed-replicas`.

**It showed** with no fault. Under 0.5.0 the directory was moved to three new hosts, which kept the `network.toml` that they were made with. After the upgrade they waited for the three old ones for good.

**Cause.** [Voters that are no majority of all who are named wait for the rest](two-founders-lead-alone.md), but for those whose removal is on record. 0.5.0 kept no such record.

**Fix.** Every release adds a replica at the end of the list in `network.toml`. So one that is listed before a member, and is no member, has left. Only those after the last member can have joined since the disk.
The roster has no such order, but a shard's replicas always read the present one.

**Test.** `none_that_is_older_than_a_member_is_taken_for_a_newer_one`, in `infra/replica/src/recovery.rs`.

**Passed over.** Skipping the rule on 0.5.0's disks would let its first disks lead alone.

**Left.** If 0.5.0 removed the newest replicas, and as many as remain, a replica whose file still names them has just the disk and the file of one from before the group grew. It waits until it gets the present file.
The former test "none is awaited that an old release removed as the newest" was expected to fail.

**Since then.** [The witnesses' register](../witnesses.md) replaced these rules. See `none_is_awaited_that_an_old_release_removed`.
