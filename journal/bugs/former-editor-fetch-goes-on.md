# An editor who lost a story went on fetching it

Case: `access/former-editor-fetch-goes-on`.

**Found by** the independent test of 0.7.0's rules of access.

**It showed** as 29 of 30 items taken after the order, and none for the new editor.

**Cause.** The directory checked an editor's stories only for a listing.

**Fix.** Each read and each word that an item was fetched names its story. The directory checks that against the roster, and the inbox against the item. A reporter's read gives no item.

**Tests.** `an_editor_lists_reads_and_answers_only_her_own_stories_and_stores_no_item`, `an_item_is_read_and_called_fetched_only_under_its_own_story`.

**Cost.** The call has a new name, so the directory, endpoints, inboxes and editors upgrade together.
