# A dead relay stayed listed if all that watched it were cut off

**Found by** reading [the fix for one such watcher](cut-off-landmark-keeps-dead-relays.md).

**It showed** on virtual time, with two landmarks that answered challenges and reached no planner.

**Cause.** Surveyors share out the relays by the snapshot, which still listed both.

**Fix.** A planner answers each report with the anchors that have given it no timing for 30 s. The others rank themselves without those. Only seconds in which some timings arrived count, so a planner's own outage names nobody.

**Tests.** `a_dead_relay_is_dropped_although_none_of_its_watchers_reaches_a_planner`, `a_planner_that_hears_nobody_asks_nobody_to_stand_in`.

**Cost.** The reply to `planner.survey` changed.
