# A backup could use a key stream twice

**Found by** reading the code. No release had it.

**How it showed.** A backup failed midway, the shard was restored, and the next backup put other bytes at the same offsets. Whoever saw both states of the folder could work out the difference of the two texts. Two copies of one folder could show the same.

**Cause.** [The files were encrypted](backup-shows-receipts.md) by AES-CTR at their offsets, as if a file only ever grew.

**Fix.** There is no key stream now. Each sector of 4 KiB is encrypted by AES-CBC, from an IV that the key, the file's name and the sector's number give. Two texts at one place show only the 16 bytes within which they begin to differ.
A file's last 16 bytes are padded, and written again when it grows. They lie in one sector of the disk, and both versions give the old bytes, so a crash spoils nothing.

**Test.** `one_text_shows_nothing_of_another_that_was_written_at_its_place`, in `infra/replica/src/store/cipher.rs`. It fails under CTR. With the encryption of files switched off, so do the other test there and `a_backup_shows_no_story_to_whoever_lacks_the_keys_and_opens_with_a_replicas`.

**Cost.** A file is up to 15 bytes longer.

| Not chosen | Why |
|---|---|
| A new key for each run | A first backup that broke off could not go on, and a restore can also come between two tries of one run. |
| A nonce for each block | A growing file's last block would be written again whole, and a crash could tear it. |
| XTS | The library in use lacks it, and it shows more: every 16 bytes that two texts share. |
