# Of two files of one name in one drop, the second original failed `verify`

**Found by** the independent test of the mended desk and pages.

**It showed** as an item with `a.jpg` and `a (1).jpg`, and a true original that is "none of the item's files".

**Cause.** Chromium renames the second entry of a drop, and the page took the entry's name.

**Tried.** The dropped file's own name, and that of its handle. Chromium gave `a (1).jpg` for both.

**Fix.** The page leaves out a numbered file and its namesake in the same drop, names them, and says how to add them.

**Test.** `no_dropped_file_goes_under_a_name_that_the_browser_gave_it`.

**Cost.** Files that are truly called `a.jpg` and `a (1).jpg` must also be dropped apart, or chosen.
