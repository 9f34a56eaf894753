# A damaged item was confirmed as stored

Case: `newsroom/damaged-outbox-copy-delivered`.

**Found by** the independent test of 0.7.0's newsroom.

**It showed** as an item that the outbox called stored, and that no editor could open.

**Cause.** The upload hashed the parcel as it was on disk.

**Fix.** After that hashing, the body is read through against her own seal. A damaged item stays, and says so. A damaged cover is made anew.

**Tests.** `no_slip_changes_an_item_and_no_damaged_item_is_delivered`.

**Cost.** Each attempt decrypts the item once.
