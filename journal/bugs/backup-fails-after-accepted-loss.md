# Every backup failed after a rotten item's loss was accepted

**Found by** the independent test of the operator's tools.

**It showed** as `inbox backup` exiting 1 for good while `status` passed.

**Cause.** Only the endpoint's roll knew of an acceptance.

**Fix.** [The item's record knows of it too](unrolled-items-lost-untold.md), and a backup leaves such an item out. Its error names each other damaged item.

**Tests.** `a_backup_that_lacks_a_damaged_item_fails_until_that_loss_is_accepted`.

**Cost.** None.
