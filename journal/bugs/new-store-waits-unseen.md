# A new store did not count, and `status` exited 0

**Found by** the independent test of [the fix that gives a new store the notes of attempts](notes-stop-backups.md), which caused it. It was never released.

**How it showed.** One folder of notes in an old store could not be read. A new store got every item, but no mark, and `status` exited 0. When the bad disk then went, `desk fetch`, `inbox backup` and `post` exited 1.
`status` also passed while a new bucket had only 150 of 1,201 notes.

**Cause.** A mark had come to need the notes, but a store's condition still looked only at items.

**Fix.** While an unmarked store has every item, the inbox also compares the stores' notes. `status` names a store whose notes cannot be read, and a new one that lacks some.
On real processes it named the bad store. Once that was off the list, `status` and all three commands exited 0.

**Test.** `a_store_is_named_if_its_unreadable_notes_keep_a_new_one_from_counting` and `a_new_store_has_not_caught_up_until_it_has_the_notes`.

**Cost.** Each look at the stores lists their notes until the new one is marked. That still waits for a bad store that stays on the list, as it does for one whose items cannot be listed.

**Found next,** by the independent test of this fix: `status` still passed for 14 s while a new bucket lacked only 600 notes of removal, which its mark needs too. A new store's condition now counts those.
`a_new_store_has_not_caught_up_until_it_has_the_notes_of_removal` shows it.

**Option not built.** Passing over the folder if another store has one of that name. The bad folder may have the only remaining copy of a note, which the other two stores would then deny.
