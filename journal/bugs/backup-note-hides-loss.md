# A backup's note hid the loss of a file that was restored and sent again

Case: `vstore/backup-note-hides-loss`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as "Nothing is lost" after a restore from the backup that had the note.

**Cause.** Restoring the file deleted its note, so its name was confirmed again.

**Fix.** A restore leaves a note in `spent/`, which accounts for nothing and keeps the name from use.

**Tests.** `a_removed_name_is_not_confirmed_again_once_its_item_is_restored`.

**Cost.** Such a file is uploaded afresh.
