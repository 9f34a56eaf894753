# Delay that changed sides was taken for a stop

Case: `clocks/known-34-shifted-delay-is-a-stop`.

**Found by** 0.5.0's own documents, and shown on real processes by the independent test of its clocks.

**It showed** as sound round trips that were `suspended`, also on a busy machine.

**Cause.** Three pairs that were shifted alike counted as a stop, and so did two endpoints' dates that were 2 s apart.

**Fix.** [The rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses). `suspended` only names a round trip that did not prove anyway, and only if a cell came sooner than her clock can account for. No two endpoints' dates are compared for it.

**Tests.** `neither_a_leap_of_her_date_nor_delay_that_changes_sides_costs_a_proof`.

**Cost.** It shares [the rule's cost](../stopped-clocks.md#what-the-rule-costs).

**Left.** At the moment of the shift, one pair has both slow ways, and counts. Under never-twice the circuit is then left.
