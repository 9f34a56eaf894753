# A steady anchor that moved while its witnesses were down ignored them when they came back

**Found by** the independent test of the core. Case: `returning-witnesses-ignored`.

**It showed** when London's two landmarks behind were down and dropped, and the bureau was restarted in Tunis. They came back and answered 20 ms late, and messages were still Proved as never TN.

**Cause.** A steady anchor keeps its place once it has confirmed it with no witness silent. One that is dropped does not count as silent, so the place was settled for the whole run with nobody to see the move.

**Fix.** A site that is away when the place is settled is *missed* until it has once answered in its time. While a missed site answers late, and too few in some direction have ever been prompt in this run, being steady excuses nothing.
A handover names the missed, so a restart of the process does not silence them.

That left it proving until they came back. So an anchor that starts, or has lapsed, now also stays out while every site behind some direction is down and no other that it asks lies on that side (`weigh_without_the_gone`). That they are dropped no longer frees it.

**Tests.** `witnesses_that_were_away_at_a_steady_anchors_start_have_their_say_when_they_return`, `a_handover_does_not_silence_a_witness_that_was_away_when_the_anchor_moved`, `an_anchor_does_not_start_while_all_who_would_see_a_move_are_down_unless_they_are_revoked`.
`an_objection_outlasts_both_the_objector_and_the_run_that_heard_it` ended by showing that such an anchor gets in with no objection on record. It now has two stand-ins, so that it still shows that the objection is what keeps it out.

**Cost.** A steady anchor stops if a witness that it needs was down at its start and returns on longer routes. That looks just like the move. An anchor whose only neighbours on one side are dead cannot restart until one is back, they are revoked, or it is resurveyed.
