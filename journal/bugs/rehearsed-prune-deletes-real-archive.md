# A prune in a rehearsal deleted the real network's held receipts

Case: `known/rehearsed-prune-deletes-real-archive`.

**Found by** the independent tests of 0.9.0.

**It showed** when a restore was rehearsed under new witnesses, with the real stores still listed. Its prune deleted a day from both, the real shard obeyed the tombstones, and its next backup dropped the last copy.

**Cause.** Any shard with the key deleted from any store that it listed, and took any tombstone under that key for an order.

**Fix.** A shard heeds a tombstone only if its own ledger has every prune that it names. A store names its owner, and another history deletes there only once the owner's echo has stood still. [Believing a store](../believing-a-store.md) has the options.

**Tests.** `a_shard_heeds_no_tombstone_of_a_prune_that_its_ledger_lacks`, `a_prune_deletes_nothing_from_a_store_that_the_shard_under_other_witnesses_owns`.

**Cost.** After a restore or the upgrade, the first deletion from a store waits 9 s. After a restore under new witnesses it waits a day, or until the operator deletes the file that `status` names. The receipts are hidden at once all the same.
