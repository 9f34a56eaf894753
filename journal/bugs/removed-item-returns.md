# A removed item can still return

**Found by** the independent test of the new rules for stores. **Still open.**

**It showed** in two ways. An inbox lost its only disk between a removal and the next backup, and the restore brought the item back. And one of two stores went back to an old disk, whose copy was then served.

**Cause.** Only the stores and later backups know of a removal. One store's note deletes no copy, since releases up to 0.7.0 left such notes beside items that other stores rightly keep.

**What would mend it.** Keeping removals at the witnesses, and a note that can be told from those of 0.7.0. Neither was tried.

**Tests.** `known_issue_a_removal_outlasts_the_loss_of_every_store_before_the_next_backup`, `known_issue_one_of_two_stores_on_an_old_disk_loses_its_copy_of_a_removed_item`.
