# A loss left out a day under which receipts were filed while the shard's date was wrong

Case: `tools/loss-misses-misdated-day`, also with `--restore` and `--behind`. The independent test of the fixes to losses found it.

**How it showed.** A shard's date was five days off and was put right. It saved once more, and went back to old disks. An audit of the misdated day passed with 1 of its 3 receipts.

**Cause.** The days of the first and the last lost mark [bounded the loss](bug-loss-ends-before-its-last-day.md), but days do not only rise.

**Fix.** The least and the greatest day of all lost marks bound it.

**Test.** `a_loss_takes_in_a_day_that_was_filed_under_a_wrong_date`, in `cli/tests/restore/dates.rs`.

**Cost.** Audits of the days in between fail too.

**Left.** If the directory lacks the misdated day's mark, that day is still left out, since an endpoint keeps only a process's last mark.
A mark would have to carry both bounds, which changes what the directory and the endpoints store. That was not tried.
`known_issue_a_loss_takes_in_a_misdated_day_whose_mark_the_directory_lost`, in the same file, shows it.
