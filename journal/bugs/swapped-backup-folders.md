# A restore took one shard's copy for another's

A review of the code found it.

**How it showed.** With `log-0` and `log-1` swapped in a backup, `restore --group log-0` exited 0, and filled that shard's homes with the other's receipts.

**Cause.** Only its name tied a folder to its group. A restore gives a copy new members, so [the check at a replica's start](other-shards-disk.md) came too late.

**Fix.** `restore` makes that check itself. A folder must know one of the replicas that `backup.toml` or the operator's folder gives for its group.

**Test.** `a_backup_whose_folders_were_swapped_is_refused_until_they_are_put_back`, in `cli/tests/restore/misplaced.rs`, which fails without the fix.

**Cost.** None known.

**Ruled out, by reading.** `admin backup` cannot copy from another group: it calls replicas by key, no key is in two groups, and no replica starts on another group's disk.
