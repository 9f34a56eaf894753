# Deleting `partial/ID` could delete a stored file

Case: `transfer/deleting-partial-loses-file`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as exit 0 and no file, when `rm -ri` had the folder open as the upload ended.

**Cause.** The folder itself was renamed into `files/`, and whatever had it open went with it.

**Fix.** The checked file moves alone into a new folder in `checked/`, which is then renamed into `files/`. What a crash leaves there is stored at the next start.

**Tests.** `a_stored_folder_is_whole_as_it_appears_and_is_not_the_one_that_was_in_partial`, `a_file_that_a_crash_left_checked_is_stored_without_being_sent_again`.

**Cost.** Four more syncs for each file, and one more folder in an inbox.
