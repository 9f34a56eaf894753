# A folder called `files` made `verify` fail an original, and pass an overwritten file

**Found by** the independent test of the mended desk and pages.

**It showed** after `post a.pdf files/`, where the folder had another `a.pdf`.

**Cause.** Any path that ended as a listed one did was taken to lie in the item, and every such ending counted.

**Fix.** Only the longest ending counts. A file may also be a listed one that lies deeper under the same ending, unless a certificate or that deeper file shows that it is in an item's folder.

**Test.** `a_posted_folder_called_files_is_not_taken_for_the_items_own`.

**Still open.** After `post c1/files/b.jpg c2/files/b.jpg`, the second original fails. Its path looks like that of an overwritten file in a copy of the item, which must fail. So does that of an original whose folder `files` lies beside a certificate.
The former test "the second original of one name passes in a folder called files" showed the first.

**Tried, and undone.** A folder counted as an item's only if a certificate lay beside it, or the namesake or its folder was in it. The original then passed, but so did an overwritten file in a copy of an item that had neither. The independent check of changed tests found that. The two inputs are the same, and a false failure is the lesser harm.

**Dropped on paper.** `post` could put the first of two namesakes in a folder of its own too. That mends only originals that have not moved since, and changes where editors find a file. It does nothing for an item that is already sent.

**Since then.** [The guessing was removed](../no-guessing.md). See `each_of_two_posted_files_with_one_name_passes_as_itself_and_neither_passes_once_it_is_overwritten` and `a_posted_folder_called_files_is_not_taken_for_the_items_own`.
