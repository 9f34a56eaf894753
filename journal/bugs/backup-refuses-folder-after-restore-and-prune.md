# A backup refused its own folder after a restore and a prune

The independent test of the operator's tools saw it under random orders. It has no case.

**How it showed.** A shard was restored from the folder, took more receipts that day, and the day was pruned before the next backup. Every later backup into that folder was refused.

**Cause.** A backup drops a pruned file only if the group's last copy continued its own. Across a restore nothing showed that, since the file might have lost its end and grown again.

**Fix.** A restore records how each file stood when the old history ended. A folder of that history that holds just those bytes may drop it. Any other is refused, and may be the only copy.
Accepting one that held less [lost data](backup-drops-lost-receipts.md).
So is one that holds what the restore's source had only in its log of commands, since that is not compared.

**Test.** `a_backup_drops_a_file_that_grew_after_a_restore_and_was_removed_only_if_the_restore_kept_just_those_bytes`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** About 50 bytes of manifest for each file at each restore.
