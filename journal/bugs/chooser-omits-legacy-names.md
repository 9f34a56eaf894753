# The page's folder chooser left out files whose names are not UTF-8

**Found by** the independent test of 0.7.0's input.

**It showed** as a folder that arrived without some of its files.

**Cause.** Chromium's chooser leaves them out, and gives a page no sign of it.

**Fix.** Folders must be dropped: such a file then comes with an empty name, and the page refuses its folder. We also tried the File System Access API, which listed only 3 of a folder's 13 sound names. It skips those such as `q?.txt` and `a.lnk`.

**Tests.** `folders_of_one_name_stay_apart_and_a_file_that_was_empty_does_not_go_so`.

**Cost.** The page has no button for choosing a folder.
