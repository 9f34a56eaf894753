# `verify --file` failed an untouched original

Case: `t-clients/original-of-numbered-file-fails`. A later independent test of 0.7.0's clients found it.

**How it showed.** Of two posted files called `IMG.jpg`, the second did not verify. In the item's own folder, a file that was overwritten by its namesake from another folder did.

**Cause.** Files were matched by their last names alone, and the item calls the second `IMG (2).jpg`.

**Fix.** A file that lies where the item has one must be that very file. Any other may be any of the item's files of its name, numbered or not.

**Test.** `of_files_with_one_name_each_original_passes_and_each_in_the_item_must_be_itself`.

**Cost.** None.
