# A loss left out a day under which receipts were filed while the shard's date was wrong

Case: `tools/loss-misses-misdated-day`, also with `--restore` and `--behind`. The independent test of the fixes to losses found it.

**How it showed.** A shard's date was five days off and was put right. It saved once more, and went back to old disks. An audit of the misdated day passed with 1 of its 3 receipts.

**Cause.** A mark named one day, and a loss was a range that was guessed from marks. But days do not only rise.

**Tried first.** The least and the greatest day of the directory's lost marks bounded the range. That [failed sound days](misdated-loss-fails-future-days.md), [lost a race with a restore](undated-restore-hides-misdated-day.md),
and still missed a day whose mark the directory lacked, since an endpoint kept only the last.

**Fix.** A mark lists every day under which the shard has filed, each with the tree as it was after that day's last record (`nodes/log/src/tidemark.rs`). A shard records each entry whose tree its own does not extend, and its own marks carry those on.

- A lost record was under some day of each later mark, and that entry's tree has it. So a log without the record does not extend that tree, and the day fails. No clock enters into this.
- A mark is replaced only by one from a shard that has recorded all that it shows, or by a later one from the same process. So one mark, at the directory or at any endpoint, is enough, through any number of losses.
- A day whose tree the log extends lost nothing before the mark. What came after the mark cannot be known, so the days from its date until the loss is noticed fail too, as those after a restore's copy do.
- Lost entries keep their trees, so a later restore from a better copy clears them.

**Tests.** `a_loss_takes_in_a_day_that_was_filed_under_a_wrong_date` and `a_loss_takes_in_a_misdated_day_whose_mark_the_directory_lost`, in `cli/tests/restore/dates.rs`. `nodes/log/src/machine/tests/losing.rs` has seeded runs of wrong dates, restores and old disks.

**Cost.** New formats of the marks and of the shard's state. A mark grows by about 17 bytes a day, to under 2 kB, and goes with each reply to a batch; a shard that has lost many days can double that.
Past 96 days the older ones share entries, so a shard that goes back more than 64 days with receipts can fail sound days before the lost ones: under 60 in the test of 1,000 days.
`a_shard_that_goes_back_more_than_64_days_fails_no_sound_day` was expected to fail.

**Passed over.** A mark for each day at the endpoint misses a run that was saved on one day and confirmed on the next, and the days of an endpoint that is gone. A mark without a bound would have to be sent and stored in parts.

**Left.** A receipt that was misdated into the past, and of which [only a dead bureau knows](dead-bureau-hides-loss.md).

**Since then.** That is mended, and its test passes.
