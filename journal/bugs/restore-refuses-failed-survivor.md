# A survivor on a read-only disk could not be restored from

Case: `storage/restore-refuses-failed-survivor`. The independent test of 0.7.0's storage found it.

**How it showed.** `restore` said only `Read-only file system`.

**Cause.** A source was opened as a replica opens its own disk, which makes folders and syncs.

**Fix.** A source is only read.

**Test.** `a_restore_makes_nothing_in_its_source`, in `infra/replica/tests/faults/operator.rs`.

**Cost.** None.
