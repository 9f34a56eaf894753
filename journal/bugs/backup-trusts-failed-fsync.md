# A backup took bytes for written whose sync had failed

Case: `storage/backup-trusts-failed-fsync`. The independent test of 0.7.0's storage found it.

**How it showed.** One backup failed on a full thin volume. The next exited 0, and after a remount nothing could be restored from the folder.

**Cause.** A copy reused any chunk that read back sound, and only synced it. Linux reports a failed write once, and then keeps its pages as if they were clean.

**Fix.** A reused chunk that no manifest of that disk covers is written again, in a backup and when a replica catches up. What a manifest covers, and a write-ahead log at a start, is dropped from the cache before it is read.

**Test.** `a_backup_writes_again_all_that_a_failed_one_has_left`, in `infra/replica/tests/faults/operator.rs`. Dropping the cache has no test, since a real failed sync needs root.

**Cost.** A copy that is resumed writes its first part twice. A backup's check reads the disk and not the cache.
