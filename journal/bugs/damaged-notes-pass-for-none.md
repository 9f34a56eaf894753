# Damaged and unreadable files passed for none

**Found by** a reader who looked for errors that are taken for absence, before 0.10.0 was released.

| File | What followed | Now | Test |
|---|---|---|---|
| An archive store's `owner` | A rehearsal could delete from the real store after 9 s of silence. | It counts as a stranger's. `status` says which file to delete. | `a_prune_deletes_nothing_from_a_store_that_the_shard_under_other_witnesses_owns` |
| An inbox's note of mounts | A bare mount point took copies. | If no other note names it, a folder without a mark must be a mount point itself. | `a_folder_takes_nothing_while_its_disk_is_not_mounted_even_after_a_restart` |
| A certificate without a name | It stayed in its place, however outdated. | It is set aside as failed. | `what_her_disk_cannot_read_is_not_taken_for_absent` |
| An item's message, list or certificate, or a reply's words | A search passed it over, and its row said that it had no certificate. | It matches every search, and its row gives the error. | The same |
| A client's older note of its newest snapshot | A failure to remove it went unsaid. The highest counts, so nothing was lost. | It is logged. | None |

**Cost.** A damaged `owner` holds up a prune in that store for a day, or until it is deleted.
