# A damaged list of bureaus stopped all posting

**Found by** the independent test of 0.7.0's clients.

**It showed** as a `post` that sealed its item, could not send it, and exited 2.

**Cause.** Sending had to read `bureaus.toml`, and any unreadable file counted as bad input.

**Fix.** Every bureau is asked for replies, so the list may start afresh. Nothing after the sealing exits 2.

**Tests.** `no_slip_changes_an_item_and_no_damaged_item_is_delivered`.

**Cost.** None.
