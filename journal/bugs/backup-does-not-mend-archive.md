# A backup's archive lacked segments that the backup had whole

Case: `audits/backup-does-not-mend-archive`. The independent test of 0.7.0's audits found it.

**How it showed.** Both stores were lost. Copying the backup's `archive` into one left `archive_lost`, for a segment that was dropped after the backup.

**Cause.** That folder had only what was dropped by the time of the backup.

**Fix.** It has every sealed segment. For a backup from before the archive began, `status` and the runbook say to run the backup once more first.

**Test.** `two_folders_on_one_disk_apart_from_the_replicas_count_once_and_a_backup_has_what_they_hold`, in `cli/tests/log/archiving.rs`.

**Cost.** A backup grows by up to `disk_gb` for each shard.
