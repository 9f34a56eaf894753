# A mistyped bureau was saved into every item

Case: `input/mistyped-bureau-strands-outbox`.

**Found by** the independent test of 0.7.0's input.

**It showed** as delivered items that turned back to waiting, for good.

**Cause.** The name was written before anything checked it.

**Fix.** A name that she has not heard of is checked against the roster first.

**Tests.** `no_slip_changes_an_item_and_no_damaged_item_is_delivered`.

**Cost.** Redirecting to such a bureau needs a connection.
