# The reporter's page destroyed drafts unasked, and hid an item

**Found by** the independent test of 0.7.0's pages.

**It showed** as a Lock that left the home open after asking for a passphrase, or that destroyed another tab's draft; an item with an empty entry that could not be removed; a Remove that spoke of a bureau's copy where there was none; and an Enter in the story's field that posted.

**Cause.** Each case had been left out of the page's script.

**Fix.** Lock goes on once the passphrase is set. A tab with a draft holds a lock of the browser's, which the others look for. An unreadable item has a row of its own. Remove says whether the item ever left. Enter moves to the message.

**Tests.** `nothing_is_destroyed_unasked_and_lock_locks`, and for Enter `folders_of_one_name_stay_apart_and_a_file_that_was_empty_does_not_go_so`.

**Cost.** None.
