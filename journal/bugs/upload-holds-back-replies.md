# A large upload held back all replies

**Found by** the independent test of 0.7.0's pages.

**It showed** as replies and later items that waited, with no reason shown.

**Cause.** The app asked for no replies while it was sending.

**Fix.** It then asks after each delivery and every five minutes. Items still go one at a time, and each that waits says so.

**Tests.** `replies_come_during_a_long_upload_and_the_next_item_says_why_it_waits`.

**Cost.** A check beside an upload is likelier to have Unproved round trips.
