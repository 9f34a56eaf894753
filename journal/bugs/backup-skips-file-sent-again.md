# No backup took a file that was deleted and sent again

Case: `inbox/backup-skips-file-sent-again`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as a backup that exited 0 without the file. After a restore the file was gone, and `status` said that nothing was lost.

**Cause.** The first backup got a note that the file was removed. The file came again under the same name, and the note both kept it out and accounted for it.

**Fix.** A backup takes every copy, whatever it has noted. Clearing notes would not be enough, since an older backup or disk brings one back. So a name that was removed is never confirmed again, and the file becomes `files/ID.2`. See [the entry on removals](../removals-and-unread-stores.md).

**Tests.** `a_file_that_is_sent_again_after_its_removal_is_backed_up_and_is_missed_if_it_was_not`.

**Cost.** Two more small reads of each store for a file.
