# A survivor answered audits from the old history

Cases: `restore/survivor-serves-old-history`, with and without `--longer`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** A replica ran through a restore and was refilled. Audits that picked it then found no receipts, or a contradiction.

**Cause.** Its cache of contexts went by a segment's first leaf, and outlived the history.

**Fix.** The cache is dropped when the replica's history changes.

**Test.** `a_survivor_that_ran_through_a_restore_serves_the_new_history`, in `cli/tests/restore/doubting.rs`.

**Cost.** None.
