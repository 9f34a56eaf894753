# A backup overwrote the only record of a lost hold

Case: `power/backup-overwrites-lost-hold`. An independent test of the operator's tools under power cuts found it.

**How it showed.** A restore lost a hold. A backup into a newer folder, which had the hold, erased it.

**Cause.** Only the files were compared, and holds and orders are in the saved state.

**Fix.** The folder is refused if it has a hold or an order that the network lacks.

**Test.** `a_backup_that_has_a_hold_which_the_shard_has_lost_is_not_overwritten`, in `cli/tests/restore/pruning.rs`.

**Cost.** A backup opens its earlier copy of the directory.
