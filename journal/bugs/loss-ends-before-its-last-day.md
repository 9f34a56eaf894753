# A loss left out days that it had taken, once the shard's date was set back

One failure of `a_shard_that_goes_back_fails_the_audits_of_days_whose_marks_the_directory_lost` on a busy machine showed it.

**Cause.** A loss ended on the day when the shard noted it. If most replicas' dates had been ahead, receipts were filed under later days, whose audits then saw no loss. The test passed only by asking before the loss had its date.

**Fix.** A loss that a mark shows ends no sooner than that mark's day.

**Test.** The same one, which asks again two seconds later.

**Cost.** A shard notes such a loss only while most of its replicas agree on the date, which saving needs too.
