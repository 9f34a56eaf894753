# Restoring a shard that the backup lacks failed the audits of every earlier day

Case: `new-shard-restore-fails-all-past`. The independent test of the operator's tools found it.

**How it showed.** A shard was added after the last backup, lost, and restored empty. The audit of a story from a month before then failed, for good.

**Cause.** A loss begins on the eve of the last day that the copy had noted, and an empty copy has noted none.

**Fix.** A backup notes a day before it lists the shards: the earliest of the operator's date and those of a majority of the directory's replicas. A shard that it lacks starts as if it had noted that day.
Receipts that it filed under a wrong, earlier date show by the directory's and the endpoints' marks, as after any restore.

**Test.** `a_shard_at_wrong_addresses_is_moved_after_a_restore_and_fails_no_audit_of_days_before_the_backup`, in `cli/tests/restore/unheard.rs`.

**Cost.** `backup.toml` has a `date`. A backup that 0.5.0 made has none, and its loss still has no first day.

**Passed over.** The day that the backup's first shard had noted: a later backup that broke off leaves that newer than the list of shards.
