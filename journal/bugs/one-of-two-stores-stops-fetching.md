# No editor could fetch while one of two stores was lost

Case: `items/one-of-two-stores-stops-fetching`.

**Found by** the independent tests of 0.9.0.

**It showed** when the second store's disk died.

**Cause.** A read needed over half of the stores, although half of them meet every majority that has written.

**Fix.** Half are enough.

**Tests.** `one_of_two_stores_is_enough_to_read`.
