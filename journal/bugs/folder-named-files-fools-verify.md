# A folder called `files` made `verify` fail an original, and pass an overwritten file

**Found by** the independent test of the mended desk and pages.

**It showed** after `post a.pdf files/`, where the folder had another `a.pdf`.

**Cause.** Any path that ended as a listed one did was taken to lie in the item, and every such ending counted.

**Fix.** Only the longest ending counts. A file may also be a listed one that lies deeper under the same ending, unless a certificate or that deeper file shows that it is in an item's folder.

**Test.** `a_posted_folder_called_files_is_not_taken_for_the_items_own`.

**Later.** After `post c1/files/b.jpg c2/files/b.jpg`, the second original still failed, since its path ends as the first one's place in the item does. One rule now serves every namesake: a folder is an item's only if a certificate lies beside it, or the namesake or its folder is in it. The test is `the_second_original_of_one_name_passes_in_a_folder_called_files`.

**Cost.** In a copy of an item that has neither, a file that its namesake has overwritten passes, as it would in any other folder. `verify` names the item's file that it is.
