# An inbox's killed backup or restore left drafts and stale notes

**Found by** the independent test of the operator's tools. Cases: `destroyed-item-stays-in-draft`, `rerun-restore-hides-loss`.

**How it showed.** A destroyed item stayed readable in a draft. A first backup could not be run again. A restored item kept its note of removal, which hid its later loss.

**Cause.** Nothing tied a draft to its item, and a note was forgotten only by the run that made the copy.

**Fix.** A draft is named after its item, and is removed with it. A backup passes over the draft of its mark. A copy that still has its note is given again.

**Test.** `a_removal_takes_the_drafts_of_its_item_and_needs_no_new_folder_for_its_note`, and `a_restore_that_is_run_again_forgets_the_removal_of_what_it_had_copied`.

**Cost.** Removing a message lists its folder.
