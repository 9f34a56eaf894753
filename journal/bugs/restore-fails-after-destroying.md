# A restore failed over an item that was destroyed

Case: `inbox/restore-fails-after-destroying`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as exit 1, for an item "damaged in the backup".

**Cause.** The restore had its own idea of what is accounted for, which left removals out.

**Fix.** It uses the one that `status` does.

**Tests.** `a_restore_passes_over_an_item_that_was_destroyed`.

**Cost.** None.
