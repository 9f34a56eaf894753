# Two joins at once lost her key

Found by the independent test of 0.6.0's clients and connectors. Case: `two-joins-lose-the-key`.

**How it showed.** Two `join` of one invitation ran at once on a new home. One exited 0, and the other replaced the key that it had enrolled. `send` said that she was revoked, and the invitation was spent.

**Cause.** Each looked for a key, found none, and wrote its own.

**Fix.** Joins of a home that is not complete take turns, from their first look to their last write. Writing the key only if it is missing would have kept that, but two invitations could then mix their networks, contacts and places.

**Test.** `a_second_join_waits_for_the_first_and_leaves_its_key_and_place`, which fails without the fix.

**Cost.** None.
