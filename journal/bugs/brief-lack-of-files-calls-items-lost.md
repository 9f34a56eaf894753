# A moment without open files made an inbox call items lost

Case: `limits/brief-lack-of-files-calls-items-lost`.

**Found by** the independent tests of 0.9.0.

**It showed** when the inbox's limit of files was lowered for 5 ms at a time.

**Cause.** Any failed read blamed the copy if the store's mark could be seen, and seeing it opens no file. A listing also left such a copy out, and a read said that there was none.

**Fix.** `Failure::of` says what an error shows, for the inbox and the archive alike. A copy is blamed only for one that the store gave, twice, with its mark read back after each. Otherwise a listing or a read fails as unread.

**Tests.** `a_shortage_of_open_files_blames_no_copy_and_hides_none`.
