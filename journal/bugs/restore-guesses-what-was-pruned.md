# After several restores, held receipts stayed away, and pruned days came back

**Found by** the independent test of the fixes to the archive. Each case begins with a restore that cannot see the stores.

| How it showed | Cause | Fix |
|---|---|---|
| A copy from before a prune was never given the held receipts of that day. | It had to know that the prune had spared the hold, and the operator's folder does not say. | A standing hold counts unless the copy knows that the prune ran without it. |
| Unheld receipts of a pruned day were saved again. | The restore took the last pruned segment's day for the prune's. | It also reads the day that the copy was told. |
| A prune left old days that a restore had taken back behind a later one. | They looked as if a clock had been set back. | They keep their days if the witnessed tree is not shown to have them, the stores have an earlier segment of another history, and no later day was taken back before them without such proof. |
| Receipts that were saved again and pruned came back with a copy that had their first leaves. | A pruning names leaves. | None. The restore says to prune again. |

**Test.** In `nodes/log/src/machine/tests/archiving.rs`: `a_copy_from_before_a_prune_is_given_the_held_strays_of_its_days` and the three after it. The last is expected to fail.

**Cost.** With a copy from before a prune, a hold that was placed after it can bring back receipts that a store still has.

**Still open.** A copy from before a prune does not know that prune's day. A third history's days can still wait behind the second's.
One random run ended in `archive_lost` for a pruned day, after a restore from a backup older than the prune. By the code, that is the fourth case for a segment which the copy had dropped. It was not reproduced.

**Not chosen.** Deleting a copy's segments by their day would also take receipts that a hold had kept from the prune.
The whole mend is for the folder to keep each prune's day and holds. That is untried: it needs a new field there, and a reply that gives the shard's date for `--keep-days`.
