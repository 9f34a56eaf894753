# After a restore, a misdated day is often left out of the loss

Found by the independent test of the last fixes to losses in 0.6.0. Case: `tools/undated-restore-hides-misdated-day`.

**How it shows.** A shard saves under a date five days ahead, is put right, and is restored. When that day comes, its audit passes with 1 of 3 receipts, in three runs of four.

**Cause.** A restore's loss has no last day at first, so `compare` took it to cover every mark, and replaced them. The loss was then dated today.

**Fix.** [The days that a mark shows to be lost](loss-misses-misdated-day.md) are recorded by themselves. No restore's dates stand in for them.

**Test.** `a_restore_that_is_not_yet_dated_hides_no_misdated_day`, in `nodes/log/src/machine/tests/losing.rs`, takes the order that lost the race.

**Passed over.** Replacing no marks while a loss is undated would have ended the race, and left the two other faults of a range.
