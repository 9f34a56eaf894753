# One leader's date filed receipts

Cases: `restore/leaders-date-misfiles-receipts`, with and without `--new-shard`. The independent test of 0.5.0's restores found it.

**How it showed.** A shard's leader was 400 days behind. What it saved was missed by a dated audit, which passed, and by a dated hold, and `prune --keep-days 365` deleted it.

**Cause.** A batch took its day from the leader's wall clock, which nothing compared with any other.

**Fix.** `Calendar` (`nodes/log/src/calendar.rs`) asks the shard's voters for their clocks, and gives the day that a majority bears out. Batches, prunings, permits and losses
all take their day from it. A clock within an hour of midnight bears out both days.

**Test.** `receipts_and_losses_take_the_date_of_a_majority_of_the_shard`, in `cli/tests/restore/dates.rs`.

**Cost.** Each replica asks the others once a second. A leader whose own date is wrong asks before each batch, which adds a round trip. A shard that has one replica of three
down and another on a wrong date saves nothing until one is mended. Receipts that an earlier release misfiled keep their day, which their hashes cover.

**Passed over.** Never filing under a day before the last segment's would let one clock that is ahead misfile everything after it, and does nothing for a new shard.
