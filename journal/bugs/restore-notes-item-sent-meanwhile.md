# A restore gave a note of removal to an item that came while it ran

**Found by** an independent test, before 0.10.0 was released.

**It showed** when a backup noted a removal, the stores were lost, and the sender sent the item again during the restore. It was confirmed. Every later backup counted it as removed, and the next loss took it in silence.

**Cause.** The restore went by one survey. It wrote its note beside the new copy, and the backup's record over the new date. A backup then let any store's note outrank a copy, whatever the dates.

**Fix.** Passing on a removal, or mending a copy, never lowers the date of storing. A backup goes by the dates. And a restore surveys again after its last note, and takes back those that a copy is later than.
Looking before each note would not do: the item may come just after the look, or when some stores already have their notes.

**Test.** `an_item_that_is_sent_again_while_a_restore_runs_outlasts_the_next_loss`, with one to five stores.

**Cost.** One more survey in a restore from a backup that notes a removal, and one more read for each note. Neither was timed.
