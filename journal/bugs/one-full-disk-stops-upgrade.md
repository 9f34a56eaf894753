# One full disk keeps a group down at an upgrade

Found by the independent test of the fix to [upgrades](upgrade-splits-directory-state.md). Case: `restore/one-full-disk-stops-upgrade`.

**How it showed.** If the replica with the latest save could not write, the others waited for it until it was mended or forced out. Nothing was lost. `status` named the disk, and also wrongly advised a new `network.toml`.

**Cause.** The others copied only a save that its holder had rewritten under the new rules.

**Fix.** A voter that cannot write gives way. The best of the rest copies the latest save as it is, and declares it in the same write. Two may declare if a disk comes and goes, but each has heard from every voter, so both
declare the latest save. `status` says that the replica waits for its disk.

**Test.** `an_upgrade_does_not_wait_for_a_replica_that_cannot_write`, in `infra/replica/tests/faults/upgraded.rs`.

**Cost.** None. A disk that hangs holds the group for the 10 s that it takes to count as hung.

**Passed over.** Copying the old save first and declaring it in a second step: a forced removal between the two would leave a replica ahead of its group's start.
