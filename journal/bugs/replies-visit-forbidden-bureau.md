# Each check for replies called the bureaus in her forbidden countries

**Found by** the independent test of the mends to items and replies.

**It showed** in such a bureau's counts of circuits and of requests for plans.

**Cause.** Our mend asked every bureau, and left the refusing to a planner, which is reached through that bureau.

**Fix.** The roster gives each instance's place. She calls none in a forbidden region for the roster, nor for replies unless she has posted there or names it.

**Tests.** `no_bureau_in_a_forbidden_country_is_called_for_replies`.

**Cost.** None.
