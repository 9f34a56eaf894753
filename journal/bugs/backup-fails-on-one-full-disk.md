# A backup failed if it asked the one full follower

Case: `replicas/backup-fails-on-one-full-disk`. The independent test of 0.5.0's replicas found it.

**How it showed.** One backup in three waited 30 s and failed.

**Cause.** The follower repeated its failed save without end, and so never sent the caller on.

**Fix.** It answers with its last save if that is enough, and otherwise gives up as soon as a write fails or hangs. A backup whose copy fails asks again.

**Test.** `a_follower_that_cannot_write_fails_no_backup_and_is_not_left_to_carry_the_group`, in `infra/replica/tests/faults/failing.rs`.

**Cost.** None.

**A disk that is only slow** (`members/slow-disk-fails-backups`, by the independent test of 0.6.0's changes of members). A save that took over 30 s ended the backup. The next replica is asked instead, so such a backup
takes 30 s longer. `a_replica_whose_writes_are_slow_fails_no_backup`, in `infra/replica/tests/faults/failing.rs`, shows it.
