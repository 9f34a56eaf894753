# A restore from a copy of over 64 days fails the audits of sound days

**Found by** the review of a shard's head. It is open.

**How it shows.** In a log of 200 days, a restore from a copy of day 97 also fails day 96. The audit says that the shard may lack receipts of that day.

**Cause.** Older days share one hash in the head that the witnesses keep, and the copy ends among them.

**Tried.** Both were built, made the test below pass, and were undone.

| Attempt | Result |
|---|---|
| Fail only the shared days from the copy's last on | A lost day passed. In `a_copy_that_is_over_64_days_old_fails_an_earlier_day_that_was_filed_under_again`, day 96 had lost receipts and no longer failed. |
| A hash for every day | At a million leaves a day, the spans took 1.8 kB for 96 days, 7.0 kB for a year, 19.7 kB for 1,000 days and 72.7 kB for ten years. A witness refuses a head of over 64 KiB, so an old shard would stop. `a_head_stays_small_and_is_exact_for_its_last_days` failed. |

**Not built.** A head could [say which of its days were filed in order](../restores-and-archive-limits.md#sound-days-that-fail-after-a-restore-from-a-copy-of-over-64-days).

**Test.** `a_shard_that_goes_back_more_than_64_days_fails_no_sound_day`.

**Since then.** That is mended, and its test passes.
