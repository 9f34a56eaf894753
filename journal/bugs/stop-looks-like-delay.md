# A stop as long as the detour was not seen

Case: `clocks/known-05-stop-looks-like-delay`.

**Found by** 0.5.0's own documents, and shown on real processes by the independent test of its clocks.

**It showed** as a round trip of 140 ms, with 106 allowed, that was Proved.

**Cause.** A stop was inferred from one way seeming slower and the other quicker. A lasting detour cancels that.

**Fix.** [The rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses). It infers nothing, so this stop, one as short as jitter, and one whose command reaches no endpoint afterwards all count.

**Tests.** `no_stop_of_either_end_hides_a_detour_at_any_moment_whichever_way_it_goes_and_however_long_it_lasts`, `a_stop_that_is_too_short_to_hide_a_detour_counts_in_full_in_the_signed_time`, and the simulator's `no_stop_of_a_clients_clocks_hides_a_detour`.

**Cost.** It shares [the rule's cost](../stopped-clocks.md#what-the-rule-costs).

**Still open.** [Both ends' clocks stopping](both-ends-stop.md) around one round trip.
