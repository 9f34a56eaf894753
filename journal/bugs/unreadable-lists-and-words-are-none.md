# Unreadable lists, words and marks were taken for none

**Found by** reading the code for more of [this kind](unread-home-file-is-none.md).

**It showed** in three ways. With a damaged `renamed.toml`, a sound file failed or was gone. The desk said that a reply's damaged words were not kept, and did not offer to remove them.
A mark that could not be looked up, such as `no-record` or that of a `--stop-after`, forbade nothing.

**Cause.** Each read dropped its error. The page that verifies could not tell a missing file from an unreadable one.

**Fix.** Only "not found" means none. `verify` and `desk show` fail and name the file, and a mark in doubt forbids.

**Tests.** `only_a_list_that_is_not_there_is_taken_for_none`, `a_file_that_the_drive_has_had_renamed_passes_in_its_place_but_in_no_other_files` and `neither_a_replys_words_nor_a_reporters_marks_are_taken_for_gone`.

**Cost.** Beside a damaged `renamed.toml` no file is checked or opened, until that is deleted or the item is fetched again.
