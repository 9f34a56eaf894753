# `verify --file` failed an untouched original

A later independent test of 0.7.0's clients found it.

**How it showed.** Of two posted files called `IMG.jpg`, the second did not verify. In the item's own folder, a file that was overwritten by its namesake from another folder did.

**Cause.** Files were matched by their last names alone, and the item calls the second `IMG (2).jpg`.

**Fix.** A file that lies where the item has one must be that very file. And `post` no longer renames a file: the second goes in a folder of its own, as `IMG.jpg (2)/IMG.jpg`.

Taking `IMG (2).jpg` for a namesake of `IMG.jpg` was tried and undone: the independent test of the clients' fixes showed that `budget.txt` then passed after it was overwritten with `budget (2025).txt` (overwritten-file-verifies). The signed list does not say which numbers were added, so an item from 0.7.0 has the same list whether the second file was called `IMG.jpg` or `IMG (2).jpg`. No check can pass the one and fail the other.

**Tests.** `a_file_that_was_overwritten_by_one_with_a_like_name_does_not_pass`, and `each_of_two_posted_files_with_one_name_passes_under_it_and_one_with_a_like_name_does_not`.

**Cost.** The second file's path is not what 0.7.0 gave it. No format changed, and `send-file` names files as before.

**Later.** [The guessing was removed](../no-guessing.md), and `--as` names the file where there is doubt.
