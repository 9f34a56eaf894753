# `inbox remove` could not make room on a full disk

**Found by** the independent test of the operator's tools. Case: `full-inbox-removes-nothing`.

**How it showed.** It failed with "No space left on device", and deleted nothing.

**Cause.** The first note of a removal had to make its folder.

**Fix.** Those folders are made when a store is marked. A note is an empty file, and each item is deleted before the next is noted.

**Test.** `a_removal_takes_the_drafts_of_its_item_and_needs_no_new_folder_for_its_note`.

**Cost.** A file system that has no room even for an empty file still refuses.
