# The page posted a folder without a part that she could not enter

**Found by** the independent test of the clients.

**It showed** as "Delivered", with one file of three at the desk.

**Cause.** Chromium shows a folder of mode 644 as empty. Both of its file interfaces gave the same listing and the same errors for that folder as for an empty one.

**Fix.** The page refuses a folder with a part that seems empty, and names the part. If it really is empty, she drops the folder again.

**Tests.** `a_folder_is_refused_if_she_cannot_enter_a_part_of_it_but_goes_once_she_says_that_a_part_is_empty`.

**Cost.** A folder with an empty part must be dropped twice.
