# A steady anchor that moved while its witnesses were down ignored them when they came back

**Found by** the independent test of the core. Case: `returning-witnesses-ignored`.

**It showed** when London's two landmarks behind were down and dropped, and the bureau was restarted in Tunis. They came back and answered 20 ms late, and messages were still Proved as never TN.

**Cause.** A steady anchor keeps its place once it has confirmed it with no witness silent. One that is dropped does not count as silent, so the place was settled for the whole run with nobody to see the move.

**Fix.** A site that is away when the place is settled is *missed* until it has once answered in its time. While a missed site answers late, and too few in some direction have ever been prompt in this run, being steady excuses nothing.
A handover names the missed, so a restart of the process does not silence them.

**Tests.** `witnesses_that_were_away_at_a_steady_anchors_start_have_their_say_when_they_return`, `a_handover_does_not_silence_a_witness_that_was_away_when_the_anchor_moved`.

**Cost.** A steady anchor stops if a witness that it needs was down at its start and returns on longer routes. That looks just like the move. While those witnesses are down, the move is in a direction with no anchor behind it, and is not seen.
