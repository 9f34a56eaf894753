# The first round trip after a stop was not checked for another

Case: `clocks/blind-after-a-stop`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as a request by way of Beijing that was Proved during a second pause.

**Cause.** A stop wiped each circuit's baseline, and the next payload became the new one.

**Fix.** [The rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses), which keeps no baseline for never-once.

**Tests.** `a_stop_that_was_seen_does_not_hide_the_next`.

**Cost.** It shares [the rule's cost](../stopped-clocks.md#what-the-rule-costs).
