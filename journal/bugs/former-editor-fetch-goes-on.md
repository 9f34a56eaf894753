# An editor who lost a story went on fetching it

Case: `access/former-editor-fetch-goes-on`.

**Found by** the independent test of 0.7.0's rules of access.

**It showed** as 29 of 30 items taken after the order, and none for the new editor.

**Cause.** The directory checked an editor's stories only for a listing.

**Fix.** Each read and each word that an item was fetched names its story. The directory checks that against the roster, and the inbox against the item. A reporter's read gives no item.

**Tests.** `an_editor_lists_reads_and_answers_only_her_own_stories_and_stores_no_item`, `an_item_is_read_and_called_fetched_only_under_its_own_story`.

**Cost.** The call has a new name, so the directory, endpoints, inboxes and editors upgrade together.

## It came back with 32 items at once

All the short items had been read before the order, and waited in the paused program. The directory had rightly let each read through.

| Option | Why not |
|---|---|
| Eight at once again | It gives up the desk's speed. |
| One more question for each item | A further round trip each, and its answer can wait through the pause too. |
| **The directory's word lasts a second from the asking, and an item gets its name only under it** | Chosen. The question runs beside the downloads, and all items share it. The term doubles on a slow line. |

The case went from about 30 items after the order to none. A changed program could still keep what it had read while it had the story.
The test is `an_item_that_she_had_downloaded_is_not_opened_once_she_has_lost_its_story`.
