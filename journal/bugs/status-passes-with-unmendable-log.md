# `status` passed while no replica could read a file

Case: `power/status-passes-with-unmendable-log`. An independent test of the operator's tools found it.

**How it showed.** One block was damaged on every replica. Audits and backups failed, and `status` said that all was well.

**Cause.** Replicas only counted their failed reads, and `status` did not look at that.

**Fix.** It asks a replica that has had one to try those reads again, and names a file that is still damaged.

**Test.** `status_names_a_file_that_no_replica_can_read`, in `cli/tests/restore/damaged.rs`.

**Cost.** One new call.
