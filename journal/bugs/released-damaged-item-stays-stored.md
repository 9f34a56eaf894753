# An item that 0.7.0 delivered damaged stayed "stored"

**Found by** reading the [mend before](damaged-outbox-copy-delivered.md).

**It showed** as exit 0 from `outbox`, for an item that no editor could open.

**Cause.** Only a new attempt read an item through.

**Fix.** The outbox reads each item that 0.7.0 stored through, once. If it is damaged, and its hash shows it to be the very parcel that was stored, it waits again and says why. Damage since then leaves it stored.

**Tests.** `an_item_that_a_release_delivered_damaged_is_not_called_stored_but_one_that_was_damaged_later_is`.

**Cost.** One reading of each such item.
