# A file that was empty when she added it arrived empty

Case: `input/page-posts-grown-file-empty`.

**Found by** the independent test of 0.7.0's input.

**It showed** as a delivered file of 0 bytes.

**Cause.** A browser checks a file only as it reads it, and reads none of size 0.

**Fix.** Both pages look at each such file again before they send.

**Tests.** `folders_of_one_name_stay_apart_and_a_file_that_was_empty_does_not_go_so`.

**Cost.** None.
