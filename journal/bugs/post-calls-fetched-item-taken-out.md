# `post` said that an item was taken out of the outbox, although an editor had it

**Found by** the independent test of the clients, in the code.

**It showed** if the app delivered the item, and learned that an editor had it, while `post` paused between two tries. She might have posted it again.

**Cause.** `post` took any item that had left the outbox for removed.

**Fix.** An item whose note says that an editor has it counts as delivered. Its facts left with it, so `post` says that they are not known, and exits 1.

**Test.** `an_item_that_an_editor_has_fetched_meanwhile_counts_as_delivered_and_one_that_was_removed_does_not`.

**Cost.** None.
