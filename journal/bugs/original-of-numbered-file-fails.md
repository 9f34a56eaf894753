# `verify --file` failed an untouched original

A later independent test of 0.7.0's clients found it.

**How it showed.** Of two posted files called `IMG.jpg`, the second did not verify. In the item's own folder, a file that was overwritten by its namesake from another folder did.

**Cause.** Files were matched by their last names alone, and the item calls the second `IMG (2).jpg`.

**Fix.** A file that lies where the item has one must be that very file.

The original still fails, until it is given any other name. Taking `IMG (2).jpg` for a namesake of `IMG.jpg` was tried and undone: the independent test of the clients' fixes showed that `budget.txt` then passed after it was overwritten with `budget (2025).txt` (overwritten-file-verifies). The signed list does not say which numbers were added, so a fix needs a new format.

**Test.** `a_file_that_was_overwritten_by_one_with_a_like_name_does_not_pass`.

**Cost.** None.
