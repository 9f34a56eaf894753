# A restore forgot that a landmark was revoked

Case: `backups/restore-forgets-revoked-landmark`. The independent test of 0.7.0's backups found it.

**How it showed.** A landmark was added and revoked after the backup. After a restore its key could be listed as a volunteer's.

**Cause.** The restore gave the directory the folder's members, and not its former nodes.

**Fix.** It gives it both.

**Test.** `a_node_that_came_and_went_since_the_copy_stays_revoked`, in `nodes/directory/src/restoring/tests.rs`.

**Cost.** None.
