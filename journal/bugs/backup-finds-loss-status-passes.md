# `status` passes for damage that a backup has found

This is open, and has no test. **Found by** the independent test of the mends to inboxes.

**It showed** three times of three: the backup failed and advised `inbox lost --accept`, which said that nothing was lost. With 150 MB stored, that lasted 7 s. A larger inbox reads its items less often.

**Cause.** The backup keeps the flaw in its own memory, and a running inbox reads the file `flawed` only when it starts. No mend was tried. The backup could add to that file, and the inbox read it again.
