# A reply that was left at another bureau was not stored there again

**Found by** the independent test of the mends to items and replies.

**It showed** as a lost reply, while its item's bureau was down.

**Cause.** Our mend had a reply due only at its item's bureau.

**Fix.** It is also due where it was confirmed.

**Tests.** `replies_are_found_at_a_bureau_that_her_home_does_not_know_of`.

**Cost.** None.
