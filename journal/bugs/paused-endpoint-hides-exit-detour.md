# A pause of an endpoint gave a false never-twice proof

Case: `clocks/paused-endpoint-hides-exit-detour`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as an exit leg of 58 ms through the entry's country, with a receipt that said 3 to 9 ms.

**Cause.** The endpoint times the exit leg, and nothing looked at its clock.

**Fix.** [The rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses). Her clock times a pair of cells around the exit leg's exchanges, and what that exceeds the circuit's quickest pair by is added to the leg. The endpoint's does the same for her leg.

**Tests.** `no_stop_of_either_end_hides_a_detour_at_any_moment_whichever_way_it_goes_and_however_long_it_lasts`.

**Cost.** It shares [the rule's cost](../stopped-clocks.md#what-the-rule-costs).

**Later.** Delay that moved from one direction to the other [still hid part of a stop](delay-changes-sides-hides-stop.md).
