# Whoever slowed a running proxy made it waive more

**Found by** the promise check of an earlier release, and listed as a known issue.

**It showed** in the engine's simulator: a client that was proving waived all of her policy once her link was slowed, and then sent through the detour.

**Cause.** A detour and a slow link look alike, and three refusals in a row were believed.

**Fix.** A client waives no more than it did for its first Proved round trip, until she confirms a move or changes her policy. Her consent also never covers a country that she adds while it runs.

**Tests.** `whoever_slows_a_client_that_has_proved_makes_it_waive_no_more_until_she_confirms_a_move`. What is left has `known_issue_whoever_slows_her_link_before_she_has_proved_makes_her_waive_nothing`: a new command, or an item's next session, has nothing to compare with. Only countries that may never be waived would mend that, and they are a new feature.

**Cost.** A proxy whose link really has become slower is refused until `alibi confirm`.
