# An item that a restore had mended stayed lost

Case: `inbox/restored-item-stays-lost`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as `items_lost`, and a failing fetch, until the inbox restarted.

**Cause.** The inbox remembered the flaw, and with one store never read the copy again.

**Fix.** A flaw is kept with the versions of the files that were read. Every look at a store reads the copy again if those have changed. A lone store is inspected as others are.

**Tests.** `a_copy_that_is_listed_but_cannot_be_read_is_mended_or_missed_until_a_restore`.

**Cost.** An inbox with one store reads its items through, and reports one that was changed.
