# A restore lost receipts that the archive had whole

No case. [The archive's entry](../archive.md) had admitted it.

**How it showed.** After a restore from a backup, nothing later could be read, and audits of those days failed.

**Cause.** A restore read only its copy.

**Fix.** It lists the shard's stores and the copy's `archive`, and saves again the records of each segment that follows the copy, in their order. That gives the tree which the shard had, so the witnesses' spans show which days are whole. Its limits were [lifted later](restore-stops-at-a-gap.md).

**Test.** `a_restore_takes_back_what_the_archive_has_and_fails_only_the_days_after_that`, in `nodes/log/src/machine/tests/archiving.rs`, and `a_restore_takes_back_what_was_archived_after_its_backup`.

**Cost.** The operator's machine asks the stores. What is taken back passes through its memory and the replicas'.
