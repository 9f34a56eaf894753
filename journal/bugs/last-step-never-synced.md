# Commands exited before their last step was on the disk

Cases: `power/export-gone-after-cut`, `power/pruned-receipts-return-to-backup` and `power/change-keys-changes-nothing`. An independent test of the operator's tools under power cuts found it.

**How it showed.** After a power cut, an earlier bundle was back, pruned receipts were back in a backup, or the next `change-keys` changed nothing.

**Cause.** The last rename or deletion was not followed by a sync of its folder.

**Fix.** It is. So is a deletion from a folder of the archive.

**Test.** `a_command_syncs_the_folder_in_which_it_last_renames_or_deletes`, in `cli/tests/restore/copied.rs`.

**Cost.** One sync each.
