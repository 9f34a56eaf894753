# After a prune under a fast date, a restore left later receipts in the archive

The independent test of the mends to the operator's tools found it, in [an unreleased mend](restore-guesses-what-was-pruned.md).

**How it showed.** One prune ran while the date was a year fast. Nine receipts were saved once it was right again, and a restore that could not see the archive left them there. The next saved none of them again.

**Cause.** A stray counted as pruned if its day was before both the prune's limit and its date. Both were yet to come.

**Fix.** The folder's record also has the last day before that limit on which the shard had receipts, or may have lost some. It takes no stray of a later day.

**Test.** `a_prune_under_a_fast_date_keeps_no_later_stray_from_a_restore`. The real programs now save all nine again.

**Cost.** A stray of a day that the shard never knew of can come back after its prune.

**Passed over.** Ignoring a record whose date has not come, which fails once it comes.

**Left then.** A shard that may have strays keeps the prune's limit in its own state, and a restore from a copy of that goes by it. The former test "a copy that had strays at a prune under a fast date is given the later ones" showed it.
That limit also rules the sweep of the stores, so it was not changed. Nor does the fix help if the date was fast for longer than the prune keeps receipts.

**Since then.** [One ledger](../one-ledger.md) decides what is pruned. See `a_prune_under_a_fast_date_takes_nothing_that_was_saved_after_it_from_any_history`.
