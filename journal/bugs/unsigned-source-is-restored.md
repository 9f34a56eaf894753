# A forged source was restored with a warning

**Found by** a review of 0.9.0's sealed backups.

**It showed** in two tests that were expected to fail: a folder that no replica ever had, and a backup that was stripped of its signature.

**Cause.** Neither took a secret to make. An unreadable mark of a backup, or `last-epoch`, also counted as none.

**Fix.** A replica leaves a voucher, signed with its group's key, on its disk and on each that it sets aside. A source needs a signed `backup.toml`, a voucher, or a replica's own key beside it. Any other needs `--trust-unsigned`. Marks and `last-epoch` that cannot be read stop the restore.
A tester of that fix forged a disk with a former operator's copy of the folder. So once the keys have changed, a disk outside her folder needs a voucher by a key in use, or `--trust-retired`.

A voucher does not cover the contents, which would take a hash of every write. So it stops whoever keeps the backups, and not someone who has had a replica's disk.

**Test.** `a_disk_that_only_a_retired_key_vouches_for_is_refused`, `so_is_one_of_a_network_that_release_0_8_ran` and `a_folder_that_no_replica_ever_had_is_not_restored`.

**Cost.** Backups of releases before 0.9.0, and 0.9.0's `data` folders without their homes, need the option.
