# A refusal named a bureau that refused too

Case: `sender/refusal-names-bureau-that-refuses`.

**Found by** the independent test of 0.5.0's sending.

**It showed** under never-twice from southern Africa: Berlin "should work", and was refused in the same words.

**Cause.** The list hoped for a faster first link than her pings had found, and went by least times that no circuit need reach.

**Fix.** A reporter who is only told of bureaus is told of those to which the search finds a route, by her own pings if she has any. If any is safe, she is told of no close call: with
routes alone, her next pings still reversed Berlin in two runs of three. One who may use any bureau tries the hopeful ones by herself.

**Test.** `a_refusal_names_no_bureau_to_which_there_is_no_route`. Two older tests expected a bureau that a request to it was refused by, and have three relays beside it where they had one.

**Cost.** A search for routes for each bureau that is named, and sometimes a shorter list.
