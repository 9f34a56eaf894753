# A stall gave a saved round trip a second receipt

Case: `clocks/stall-gives-two-receipts`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as a Proved receipt and a `suspended` one for the same round trip.

**Cause.** Time between two readings of her clocks passed for a leap of the date, and a leap had unsaved runs signed again.

**Fix.** [The rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses). The code that signed a run again is gone. A leap of her date only has the next request wait for a question and its answer.

**Tests.** `a_verdict_is_signed_once_whatever_her_clocks_do_after_it`.

**Cost.** It shares [the rule's cost](../stopped-clocks.md#what-the-rule-costs).
