# Of two files of one name in one drop, the second original fails `verify`

**Found by** the independent test of the mended desk and pages.

**It shows** as an item with `a.jpg` and `a (1).jpg`, and a true original that is "none of the item's files".

**Cause.** Chromium renames the second entry of a drop, and the page takes the entry's name.

**Open.** No mend was tried. The dropped file's own name may be the true one.

**Test.** `known_issue_two_files_of_one_name_keep_it_when_they_are_dropped_together`.
