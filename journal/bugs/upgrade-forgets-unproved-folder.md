# The upgrade forgot a folder's Unproved attempts

The independent test of these mends of the client found it.

**How it showed.** 0.7.0 had sent part of a folder by a detour. The new program exited 0 for it. No release had this.

**Cause.** [Keeping names that are not UTF-8](legacy-file-names-destroyed.md) changed the archive's hash, by which attempts are counted.

**Fix.** They are counted by the hash of the archive with 0.7.0's headers.

**Test.** `a_folders_attempts_are_counted_by_the_hash_that_release_0_7_gave_it`, in `apps/client/src/app/transfer/contents.rs`. Its hash is the one that 0.7.0 printed.

**Cost.** A folder whose headers differ is read once more, and starts again from its first byte after the upgrade. Every folder is listed twice.
