# A first backup that broke off began again from nothing

**Found by** the independent test of the fixes to backups and restores. Case: `first-backup-never-resumes`. No release had it.

**How it showed.** `admin backup` was killed while it copied a shard into a new folder. The next run fetched every file again.

**Cause.** The [backup's key](backup-shows-receipts.md) was only in the manifest, which is written last. Each run drew another, and could read nothing that the one before had copied.

**Fix.** Before any copying, the key is written to `first-key` in the shard's part of the backup, sealed as it is in a manifest. That file goes once the manifest is there. It is not the manifest itself, so that no restore takes an unfinished backup for an empty shard.

**Test.** `a_first_backup_that_broke_off_goes_on_with_the_files_that_it_has`.

**Cost.** If the shard is restored between the two runs, other bytes can be written at the same offsets under the same key, as after any later run that breaks off. Whoever has the folder from both moments can compare those bytes.
