# A machine's id that could not be read was taken for none

**Found by** the review of the fix for [disk images](disk-image-passes-for-reboot.md).

**It showed** by reading only. An image passed for a reboot on a machine whose serial numbers or make could not be read. A passing error could also make a sound anchor another machine.

**Cause.** Every error in reading `/sys` or `/etc/machine-id` was dropped.

**Fix.** Only "not found" means none, and for a device also the kernel's four ways to say that it has no such id. After any other error the anchor does not start, and names the file. A reporter's machine then does not count as steady.

**Tests.** `an_id_that_cannot_be_read_is_not_one_that_the_machine_lacks` and `a_file_that_cannot_be_read_is_not_one_that_the_machine_lacks`.

**Cost.** An anchor does not start on a system that hides those files from its user. Every user may read them by default.
