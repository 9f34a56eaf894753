# New backups stayed in the clear in a folder that 0.7.0 began

**Found by** the review of [the backups' encryption](backup-shows-receipts.md), whose entry admitted it.

**How it showed.** A timer that went on backing up into its old folder wrote every new receipt there unencrypted, and exited 0.

**Cause.** Encrypting the files in place could spoil the only copy in a crash, so it was not done.

**Fix.** The next backup fetches the shard anew into `encrypted/`, beside `files/`. The new manifest switches over in one step, and the old files are then deleted. Until then the old backup is whole, and a run that broke off goes on where it stopped.
A restore writes nothing, and reads either kind.

**Test.** `a_backup_that_was_begun_in_the_clear_stays_whole_until_it_is_encrypted_and_is_then_extended_and_mended`. The test of stored networks, in `cli/tests/upgrade/opening.rs`, does it to each release's backup.

**Cost.** That one run copies all that the replicas have, and needs room for it twice. Deleting a file does not wipe it from the disk.

**Not chosen.** Refusing such a folder would stop a timer's backups at the upgrade.
