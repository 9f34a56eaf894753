# The second loss of a restored item went untold

**Found by** reading the code, and then reproduced with the real programs.

**It showed** as a `status` that passed with an empty store. An item had been lost, given up with `inbox lost --accept`, restored from a backup, and lost again with its store.

**Cause.** An acceptance takes the item off the roll and out of the directory, and a restore knows no endpoint. Only the store's own record spoke for the item.

**Fix.** The roll keeps the names that were given up. While it has any, a roll call asks for the stores' other items too, and puts those names back on the roll and in the directory. Release 0.7.0's inbox answers that question as well.

**Test.** `an_item_that_is_restored_after_its_loss_was_accepted_is_missed_when_the_store_goes_again`.

**Cost.** After an acceptance, each roll call's answer names the items of the bureau's other instances. An item that was given up and then removed counts as any removed item does: it is missed if its note of removal is lost.

**Limits.** The item is back on the roll from the first roll call after the restore. One that was given up without a name, or whose roll was lost since, has only its record in the stores, as before. Its loss was accepted once.

**Options.** A restore could leave a note in `adopted/` for every endpoint to put on its roll. No backup would have that note, so a second restore of the same backup would end in a false alarm.
