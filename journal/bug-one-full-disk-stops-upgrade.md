# One full disk keeps a group down at an upgrade

Found by the independent test of the fix to [upgrades](bug-upgrade-splits-directory-state.md). Case: `restore/one-full-disk-stops-upgrade`.

**How it showed.** If the replica with the latest save cannot write, the others wait for it until it is mended or forced out. Nothing is lost. `status` names the disk, and also wrongly advises a new `network.toml`.

**Cause.** The others copy only a save that its holder has rewritten under the new rules.

**Fix.** None yet, and none was tried. The fix that caused it stays, since replicas that differ for good were worse. The others could copy the old save as it is.

**Test.** `known_issue_an_upgrade_does_not_wait_for_a_replica_that_cannot_write` is expected to fail. With the fault on another replica it passes.
