# One quick cell hid a stop on a leg

Case: `clocks/one-quick-cell-hides-stop`.

**Found by** the independent test of [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses), before its release.

**It showed** as an entry leg by way of New York that was Proved, after a notice had come 70 ms quicker than any answer.

**Cause.** Any cell could begin the pair around a leg, but only questions and their answers made up the circuit's quickest pair. A trailer could do the same for the exit leg.

**Fix.** Under never-twice both pairs are made of questions and answers alone, each of which is also in a pair that the quickest is taken from.

**Tests.** `one_quick_cell_hides_no_stop_on_a_leg`.

**Cost.** Fewer cells to choose the quickest from.
