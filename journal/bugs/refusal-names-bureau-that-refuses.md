# A refusal named a bureau that refused too

Case: `sender/refusal-names-bureau-that-refuses`.

**Found by** the independent test of 0.5.0's sending.

**It showed** under never-twice from southern Africa: Berlin "should work", and was refused in the same words.

**Cause.** The list hoped for a faster first link than her pings had found, and went by least times that no circuit need reach.

**Fix.** A reporter who is only told of bureaus is told of those to which the search finds a route, by her own pings if she has any. If any is safe, she is told of no close call: with
routes alone, her next pings still reversed Berlin in two runs of three. One who may use any bureau tries the hopeful ones by herself.

**Test.** `a_refusal_names_no_bureau_to_which_there_is_no_route`. Two older tests expected a bureau that a request to it was refused by, and have three relays beside it where they had one.

**Cost.** A search for routes for each bureau that is named, and sometimes a shorter list.

**Still open.** If no bureau is safe, she is told of close calls, and her next pings can reverse one. On a very busy machine the case showed again, with two of three bureaus refused. With less load it
passed in four runs of four, two of them before never-twice legs were bounded by light's time. That stricter bound may make close calls commoner, which was not measured, and the failed run's pings were not kept.
`a_bureau_that_a_refusal_names_survives_her_next_pings` showed the reversal by one millisecond.

No further fix was tried. Naming only safe bureaus would hide the only ones that work for some reporters, and no margin covers pings that are not yet taken. It costs her another refusal, and nothing is sent.

**Since then.** That is mended, and its test passes.
