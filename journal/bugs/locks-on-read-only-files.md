# Locks were taken on read-only files, which NFS refuses

Case: `review/12-locks-on-read-only-files`.

**Found by** the review of 0.5.0's code, and shown with a shim that applies NFS's rule.

**It showed** as an inbox that stored no file, and a home whose unsaved receipts no later command took over.

**Cause.** Both opened the file for reading, and the client took any error for another's lock.

**Fix.** Both open it for writing too, and the client reports an error that is not another's lock. No real NFS mount was tried.

**Tests.** `the_files_that_are_locked_are_open_for_writing_as_nfs_demands`, and `locks` in the inbox's tests.

**Cost.** None.
