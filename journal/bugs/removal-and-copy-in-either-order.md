# Nothing showed whether a copy or a removal came first

**Found by** reading, and by the tests of the inbox's stores, before 0.10.0 was released.

**It showed** in three ways. A removed item came back for good if one of two stores went back to an old disk. The next backup then forgot the removal.
And once an older backup had been restored, its note kept out an item that had been sent again, even when the newest backup was restored next.

**Cause.** Empty stores take a removed file again under its first name. So a copy beside a note may be the removed one, or a later one that was confirmed.

| Option | Why not |
|---|---|
| Never use a name twice | Inboxes that share stores must come to the same name without talking, and a lost item is mended by its name. |
| A random stamp for each storing, which the note names | Each repeated offer would have to keep the stamp, or else a backup's copy would escape the note. |
| The date in the note | A note must stay empty, since removing is how a full disk gets room. |
| **The dates in the record** | Chosen. A later offer only raises the date, and earlier releases take it for a comment. |

**Fix.** Each record says when its item was stored, and when it was removed. Refills, backups and restores pass that on. A removal is dated after every copy that it finds. Where there is no date, the earlier rules hold.

**Tests.** `one_of_two_stores_on_an_old_disk_loses_its_copy_of_a_removed_item`, `an_old_disks_note_takes_no_copy_that_was_stored_since`, `a_backup_remembers_a_removal_that_an_old_disk_has_undone` and `backups_from_before_and_after_a_removal_and_a_new_sending_are_restored_in_any_order`.
The last found that the first fix left an old date on a copy that a store already had.

**Cost.** A backup reads two more records for each item, and a restore two for each copy. Neither was timed. A file that empty stores take again counts as removed if the inbox's clock is then still before the removal's date.

**Left.** Whoever restores only the older backup gets its note, and no word that the item had come again. Nothing in that backup or the empty stores knows of it.
