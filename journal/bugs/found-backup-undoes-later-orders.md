# A backup that turned up took back later orders

Case: `operator/found-backup-undoes-later-orders`. The independent test of 0.7.0's restores found it.

**How it showed.** Orders were given up, and others given. A restore from a backup with the former lifted a ban, undid a disowning, and gave an editor every story.

**Cause.** An order that the folder had never seen counted as the later one, also when the copy lacked orders of the folder's.

**Fix.** In that case each key on which they differ gets what both allow: the earlier disowning, a ban, a revocation, the shared stories, and `steady` only if both say so. The restore names those members.

**Test.** `orders_that_were_given_up_undo_none_that_were_given_since`, in `nodes/directory/src/restoring/tests.rs`, and `the_stricter_word_stands_whichever_side_has_it`.

**Cost.** After a fork, the operator repeats any order that allowed more.
