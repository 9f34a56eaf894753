# One lost receipt with a date ahead fails the audits of days to come

Found by the independent test of the last fixes to losses in 0.6.0. Case: `tools/misdated-loss-fails-future-days`.

**How it shows.** A shard saves once under a date a year ahead, is put right, and goes back to old disks. Audits of later days, which lost nothing, fail until that date.

**Cause.** One loss ran from the least lost day to the greatest.

**Fix.** [A loss is a set of days](loss-misses-misdated-day.md), which has the argument and the cost.

**Test.** `a_loss_leaves_out_the_days_to_come_before_a_misdated_one`, in `cli/tests/restore/dates.rs`, and `one_mark_shows_each_misdated_day_that_was_lost_and_no_day_between`, in `nodes/log/src/machine/tests/losing.rs`.
