# One unreadable reply hid all the others

**Found by** the independent test of the clients.

**It showed** as `replies` printing only "Input/output error", and a page with no replies.

**Cause.** Only changed bytes counted as damage, and any other failure ended the listing.

**Fix.** A reply that cannot be read, for any reason, is left out and fetched again.

**Tests.** `a_reply_that_is_damaged_in_her_home_is_fetched_again_or_is_said_to_be_lost`.

**Cost.** None.
