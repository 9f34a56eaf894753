# `status` passed for damage that a backup had found

**Found by** the independent test of the mends to inboxes.

**It showed** three times of three: the backup failed and advised `inbox lost --accept`, which said that nothing was lost. With 150 MB stored, that lasted 7 s. A larger inbox reads its items less often.
The same test suspected that two inboxes with one store overwrote each other's list of flaws. They did.

**Cause.** The backup kept the flaw in its own memory. An inbox read the store's one list only as it started, and wrote it whole.

**Fix.** Each flaw is an empty file in `flaws/`. Backups and restores write them too, however they end. Every look at a store lists them, and reads the copy of each that is new.
A note's name has the versions of the files that were read, so damage after a mend makes a new note.

**Tests.** `damage_that_a_backup_or_a_restore_finds_is_known_at_once_to_a_running_inbox` and `inboxes_that_share_a_store_learn_each_others_flaws_and_keep_no_note_of_a_mended_one`.

**Cost.** One more listing at each look at a store. The next roll call waits while the damaged copy is read. A backup that may not write to the store warns that it cannot tell the inbox.

**Options.** Adding to the one list was passed over. A bucket has no lock for it, and a backup that root runs would leave a file that the inbox cannot read. The inbox makes `flaws/` itself, and needs only the names in it.
