# After a founding of witnesses, a restore took nothing from the archive

Case: `back/founding-stops-take-back`. The independent check of [taking back](restore-leaves-archived-receipts.md) found it.

**How it showed.** The log and the witnesses were lost. `restore` left nine receipts in the stores, and said nothing of them.

**Cause.** It took nothing back unless the witnesses' spans could show which days were then whole.

**Fix.** It takes them back, and records all their days as ones that may lack receipts.

**Test.** `a_restore_with_new_witnesses_takes_back_what_the_archive_has_and_calls_no_day_whole`, in `nodes/log/src/machine/tests/archiving.rs`.

**Cost.** None.
