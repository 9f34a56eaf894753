# After several restores, held receipts stayed away, and pruned days came back

**Found by** the independent test of the fixes to the archive. Each case begins with a restore that cannot see the stores.

| How it showed | Cause | Fix |
|---|---|---|
| A copy from before a prune was never given the held receipts of that day. | It had to know that the prune had spared the hold, and the operator's folder does not say. | A standing hold counts unless the copy knows that the prune ran without it. |
| Unheld receipts of a pruned day were saved again. | The restore took the last pruned segment's day for the prune's. | It also reads the day that the copy was told. |
| A prune left old days that a restore had taken back behind a later one. | They looked as if a clock had been set back. | They keep their days if the witnessed tree is not shown to have them, the stores have an earlier segment of another history, and no later day was taken back before them without such proof. |
| Receipts that were saved again and pruned came back with a copy that had their first leaves. | A pruning names leaves. | The folder keeps each prune, as below. |

**The folder's record.** When a shard's prune ends, the shard says its epoch, its first kept day, its holds, and which older segments it still has. The file `prunes` keeps the last of these for each day.

| A restore meets | It does |
|---|---|
| A segment of its copy, of a pruned day | Deletes it if the copy's epoch is earlier than the prune's, which shows without a date that the segment is older. It stays if the shard kept one with its day and first leaf, if a hold of then or now may take it, or if it lies behind a later day. |
| Such a segment in the stores | Saves again only what was held then or is now. It takes all if the witnessed tree has it, if it lies behind a later day, or if a hold with dates may need it. The prune must be of a later day than the segment, and [its shard must have met that day](fast-prune-bars-later-receipts.md). |
| A stray that the prune had kept in the shard | Saves all of it again, even if its hold has ended. The guess had left it out. |

The guess remains for a prune that was cut short, or given by 0.7.0 or from another folder.

**Test.** In `nodes/log/src/machine/tests/archiving.rs`: `a_copy_from_before_a_prune_is_given_the_held_strays_of_its_days` and those after it, of which each `known_issue_` is expected to fail.
On the real programs, `a_prune_after_one_restore_is_carried_out_on_the_copy_of_the_next`.

Random runs of restores, holds and prunes found two faults in the first version. It left out strays that were held at the prune and released since, and took a held stray back whole.

**Cost.** One more call to each shard and one more write in a prune. A hold that was placed after a prune can bring back receipts that a store or the copy still has.

**Still open.**

- Where the guess remains, a copy keeps receipts that were saved again under other leaves, and pruned there.
- Under a hold, a copy keeps a dropped segment that cannot be read, or that was held at the prune. If the stores were swept of it, `status` says `archive_lost`. Deleting it could lose a held receipt when a store returns.
- A segment of the copy stays whole if a hold takes any of its sessions, on whatever day. So does one in the stores, under a hold with dates. Pruned receipts can come back with it. Its sessions may go on in a segment that is lost, so nothing shows that the hold has no need of it.
- A third history's days can wait behind the second's. No segment says its epoch, so they look like days of a clock that was set back, which a prune must keep.

**Not chosen.** Deleting a copy's segments by day and holds alone. The record of such a deletion has the stores swept of any segment with that day and first leaf, which may be one that the prune kept.
