# A file that an editor moved at once was said not to be delivered

Case: `transfer/editor-moves-at-once`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as `its disk failed` for a few files in 80, which the editor had whole.

**Cause.** The inbox removed `pieces` from the folder after it had appeared in `files/`.

**Fix.** The folder is whole before it appears, and is not touched again. See `deleting-partial-loses-file.md`.

**Tests.** `a_stored_folder_is_whole_as_it_appears_and_is_not_the_one_that_was_in_partial`.

**Cost.** None of its own.
