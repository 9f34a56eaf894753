# A restore carried out a release that had failed

Case: `access/restore-revives-failed-release`. The independent test of 0.7.0's holds found it.

**How it showed.** A leader went down with an unconfirmed release on its disk. After a restore from that disk the hold was gone, and the next prune deleted its receipts.

**Cause.** As for [a prune](restore-prunes-held-receipts.md). Also, a higher version always won, although versions order changes only along one history.

**Fix.** A logged release is carried out only if the folder has it, or the register shows that it was committed. A copy from before an earlier restore ends no hold that the folder has. Two different holds of one name both stand, the copy's under a new name. The restore names each such hold.

**Test.** `a_release_that_the_folder_lacks_is_carried_out_only_if_it_was_witnessed`, in `nodes/log/src/machine/tests/restoring.rs`, and `a_restored_copy_ends_a_hold_only_if_its_release_is_known_to_be_the_later`.

**Cost.** A release that is in doubt must be repeated.
