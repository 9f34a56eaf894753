# A mistaken `rm` counted as an editor's removal

**Found by** a reading of 0.7.0's manual for limits that break a promise.

**It showed** as an item that was neither put back nor reported.

**Cause.** A removal was inferred from a record without its item.

**Fix.** `alibi inbox remove` leaves a note in every store, and anything else is a loss. What editors had deleted before the upgrade gets its notes as the inbox first starts.

**Tests.** `what_is_deleted_by_hand_comes_back_and_what_is_removed_is_gone_until_it_is_sent_again`, `what_editors_took_under_an_earlier_release_stays_taken_and_its_stale_notes_hide_nothing`.

**Cost.** A script that moves or deletes items must use the command. Stores have format 2.
