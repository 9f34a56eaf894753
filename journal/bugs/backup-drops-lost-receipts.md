# A backup deleted the only copy of a held story's lost receipts

Case: `tools/backup-drops-lost-receipts`, also with `--no-restore`. The independent test of the fixes to the operator's tools found it.

**How it showed.** A held story was backed up. All of the shard's disks went back to before it, and the shard saved other receipts that day.
Once that day was pruned, the next backup into the folder exited 0 and deleted the story's only copy, whether or not the shard had been restored.

**Cause.** A backup took a removed file that was longer than its own, in the same history, to continue it. Old disks fork a file within one history.
[The record of files at a restore](backup-refuses-folder-after-restore-and-prune.md) was compared in the same way.

**Fix.** A backup drops a file only if its length and checksum are those that the group's file had when it was removed, or at a restore from which the group descends.
Files only grow, so either shows that the group removed those very bytes.

**Test.** `a_backup_keeps_what_old_disks_lost_though_the_file_outgrew_it_and_was_removed`, in `infra/replica/tests/faults/histories.rs`.

**Cost.** A folder is refused if a day went on after its last backup and was pruned before its next, even when nothing was lost. No format changes.

**Not taken.** Marking a folder once it has been refused misses a folder that no backup visits between the loss and the pruning.
Asking whether the shard has recorded a loss misses one that it has not yet heard of.
