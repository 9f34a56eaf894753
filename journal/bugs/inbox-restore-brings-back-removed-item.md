# An inbox's restore brought back a removed item

Case: `known/inbox-restore-brings-back-removed-item`.

**Found by** the independent tests of 0.9.0.

**It showed** when a backup from before the removal was restored for another item's sake. Another editor then opened it.

**Cause.** A restore overruled notes of removal. A store that came back on an old disk also kept its copy, and gave it to any new disk.

**Fix.** A restore leaves out what the stores note as removed, and a later backup notes that too, for the day when all stores are lost. Once a majority has carried a removal out, any older copy in a store is deleted. A lone note deletes nothing, since releases up to 0.7.0 left such notes beside sound items.

**Tests.** `no_restore_brings_back_a_removed_item_even_to_stores_that_are_empty`, `an_old_disk_loses_its_copy_of_a_removed_item_and_gives_it_to_no_new_disk_or_backup`.

**Cost.** A restore no longer undoes a mistaken removal. The backup keeps its copy until `inbox remove` is run on it, and both commands say so.
