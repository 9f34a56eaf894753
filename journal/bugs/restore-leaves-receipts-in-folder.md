# A restore leaves receipts in the clear in the operator's folder

**Found by** the independent test of the fixes to backups and restores. Case: `restore-leaves-plain-receipts-in-folder`. It is open, and 0.7.0 has it too.

**How it showed.** After a restore, a prune and a backup, `grep` found the pruned story in each log replica's home in the operator's folder.

**Cause.** `restore` fills those homes for her to copy to the hosts, and sets earlier data aside as `data.old-N`. Nothing deletes either.

**Why it is open.** No fix was tried. Deleting them is not safe: until she has copied them they are the restored shard's only copy, a replica may run from them, and an old `data` may have receipts that the restore lost. A fix would write them encrypted, for each replica to open at its first start. Meanwhile the runbook has her delete them.

**Test.** `known_issue_the_operators_folder_shows_no_receipt_once_a_restored_shard_runs_on_its_hosts`.
