# Two folders of one name arrived as one

Case: `input/page-merges-folders-of-one-name`.

**Found by** the independent test of 0.7.0's input.

**It showed** as the photos of two cards in one `DCIM`.

**Cause.** The page sent one list of paths.

**Fix.** It sends a list for each thing that she added, and the second name is numbered.

**Tests.** `folders_of_one_name_stay_apart_and_a_file_that_was_empty_does_not_go_so`.

**Cost.** None.
