# A backup showed every receipt to whoever had it

**Found by** comparing the manual's promises.

**How it showed.** `grep` found a reporter's story in it, and it had the key to its own `archive`.

**Cause.** A backup was a plain copy of a replica's folder.

**Fix.** A shard's files and state are encrypted under a random key. That lies in the manifest, once for the operator's key and once for each of the log's signing keys. No restore can do without a signing key, so none needs anything new. The files are encrypted by offset, so a backup is still checked and extended in place.

This hides nothing from the operator, and nothing can: she could restore onto her own machine, and enrol herself as an editor there.

**Test.** `a_backup_shows_no_story_to_whoever_lacks_the_keys_and_opens_with_a_replicas`.

**Cost.** A folder that an earlier release began stayed in the clear [at first](old-backup-folder-stays-clear.md). The directory's part is not encrypted. The files have checksums, but are not authenticated. An earlier release cannot restore such a backup.
