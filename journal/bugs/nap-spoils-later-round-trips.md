# A nap or a late lease spoiled later round trips

Cases: `clocks/nap-spoils-later-round-trips`, `clocks/nap-spoils-later-round-trips+late-lease`.

**Found by** the independent test of [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses), before its release.

**It showed** as five sound round trips that were `too_slow` after a sleep of 2 s, and one after a lease that came late.

**Cause.** A cell from before the sleep stayed the one that requests were paired with, though her hold leaves a sleep out. A late notice took that place if nothing else had come for 10 s.

**Fix.** No cell is preferred across a sleep. A notice that is slower than the cell in hand is passed over, so that a question is asked once that one is too old.

**Tests.** `neither_a_nap_nor_a_late_lease_while_she_is_idle_costs_a_proof`.

**Cost.** A request on an idle circuit waits for a question a little more often.
