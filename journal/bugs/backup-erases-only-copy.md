# A backup deleted the only copy of lost receipts

Case: `operator/backup-erases-only-copy`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** After a restore from an empty copy, the nightly backup exited 0 and emptied the folder that held the 70 lost receipts.

**Cause.** Any file that the group lacked was taken to have been pruned.

**Fix.** A manifest records how each removed file ended. A backup drops a file only if that record matches its own copy ([a longer one is not enough](backup-drops-lost-receipts.md)). It also refuses a folder with a damaged manifest, another
network's backup, or a shard that the network lacks.

**Test.** `a_backup_drops_a_file_that_the_machine_removed_and_none_that_a_restore_lost`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** About 150 bytes of manifest for each pruned segment. A folder that still holds what a release before 0.6 pruned is refused, and needs a new one.
