# A bad sector stopped a replica at every start

Case: `review/15-unreadable-wal-or-manifest`. The review of 0.5.0's code found it.

**How it showed.** The replica exited with "Input/output error", naming no file.

**Cause.** Only `files/` took a read error for damage.

**Fix.** At a start, an unreadable manifest or log file counts as a damaged one, if the group has other replicas. Any other error names the file.

**Test.** `a_replica_starts_with_a_manifest_or_a_log_that_cannot_be_read`, in `infra/replica/tests/faults/failing.rs`.

**Cost.** None.
