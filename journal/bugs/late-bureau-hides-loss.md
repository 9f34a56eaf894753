# After a restore of the directory, an audit did not wait for a bureau that started late

Case: `tools/late-bureau-hides-loss`. The independent test of the fixes to losses and restores found it.

**How it showed.** The directory was restored, the shard was on old disks, and the bureau started 15 s after them. Meanwhile an audit passed with 1 of 3 saved receipts.

**Cause.** An audit [waited for listed endpoints](hosts-rolled-back-audit-passes.md). A restored directory lists none, just when it has lost its own marks.

**Fix.** With a shard's marks, the directory names the anchors that it had at its last restore, or when it was found to be on old disks. A replica waits for every endpoint among them too, listed or not.

**Test.** `after_a_restore_of_the_directory_an_audit_waits_for_a_bureau_that_starts_late`, in `cli/tests/restore/doubting.rs`.

**Cost.** If such an endpoint is down while all of a shard's replicas restart, audits of the shard's last days wait until it is back, revoked or surveyed again, however long ago the restore was.

**Passed over.** Waiting only while the restore suspends it: it is cleared a moment before it is listed, and an audit that keeps trying could pass then.
