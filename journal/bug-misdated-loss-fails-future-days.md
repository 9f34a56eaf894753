# One lost receipt with a date ahead fails the audits of days to come

Found by the independent test of the last fixes to losses in 0.6.0. Case: `tools/misdated-loss-fails-future-days`.

**How it shows.** A shard saves once under a date a year ahead, is put right, and goes back to old disks. Audits of later days, which lost nothing, fail until that date.

**Cause.** It came with [taking in a misdated day](bug-loss-misses-misdated-day.md): one loss runs from the least lost day to the greatest. That fix stays, since it ended an audit that wrongly passed.

**Fix.** None was tried. Each lost day after today could be a loss of its own.

**Test.** `known_issue_a_loss_leaves_out_the_days_to_come_before_a_misdated_one` is expected to fail.
