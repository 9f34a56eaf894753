# A restore left receipts in the clear in the operator's folder

**Found by** the independent test of the fixes to backups and restores. Case: `restore-leaves-plain-receipts-in-folder`. 0.7.0 has it too.

**How it showed.** After a restore, a prune and a backup, `grep` found the pruned story in each log replica's home in the operator's folder.

**Cause.** `restore` fills those homes for her to copy to the hosts, and sets earlier data aside as `data.old-N`. Nothing deleted either.

**Fix.** `status` and each prune delete such a `data` once a replica shows that the shard has gone on from it, in the same epoch. They know it by its manifest and log, which are still as a restore wrote them, so they find those of 0.7.0 too.
A replica holds a lock on its folder, so one that runs there keeps it. `restore` names each `data.old-N`.
A prune deletes one of those if [a restore from it](restore-guesses-what-was-pruned.md) would keep no receipt.

**Test.** `the_operators_folder_shows_no_receipt_once_a_restored_shard_runs_on_its_hosts`, and `a_prune_deletes_a_restores_copies_but_none_that_a_replica_runs_from_or_that_was_set_aside`. Also the three that call `shows_after_a_prune`, of which two are expected to fail.

**Cost.** Each prune reads every `data.old-N`. A copy of her folder from between the restore and the shard's start has the receipts too.

**Still open.** A `data.old-N` stays whole while it has a held receipt or one of a later day, or cannot be read to its end. Its pruned receipts then stay too.
Deleting its segments one by one would rewrite the only copy of receipts that the restore lost, and they are in its write-ahead log too.

**Not chosen.** The homes could be filled encrypted, for each replica to open at its first start. But the key would lie in the same home, and pruned receipts would stay.
