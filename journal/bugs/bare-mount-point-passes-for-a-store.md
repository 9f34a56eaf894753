# An inbox filled a bare mount point

Case: `known/bare-mount-point-passes-for-a-store`.

**Found by** the independent tests of 0.9.0.

**It showed** when an inbox restarted while its second disk was not mounted. Both copies of a message then lay on the first disk.

**Cause.** Any empty folder that could be written passed for a new disk.

**Fix.** Each store has a note of where the others were mounted. A folder with no mark takes no write while that mount is gone, whether the inbox runs on or restarts.

**Tests.** `a_folder_takes_nothing_while_its_disk_is_not_mounted_even_after_a_restart`.

**Cost.** One look at the mark for each write. An inbox learns the mounts only once this release has seen them.
