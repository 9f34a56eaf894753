# Two reporters could keep `status` failing

**Found by** the independent test of the alarm for stages that beat light.

**It showed** as `faster_than_light`, for an hour after each pair of false reports.

**Cause.** Only reporters timed a stage by way of its volunteers, so the planner counted their words.

**Fix.** A report now has the stage's landmark time that same way, for two minutes. It builds the start of a circuit, and the far anchor's refusal comes inside a handshake that no volunteer can answer.
An answer that is too soon stops the anchors as any other does, and that fails `status`. Reporters' word is only a note, however many they are.

Signed stamps would not have done. A reporter knows her own cell, so a colluding relay can hand it to the far anchor early.

**Tests.** `a_way_that_truly_beats_light_stops_both_ends_and_no_reporter_or_volunteer_can_feign_one`, and on real processes `reporters_word_that_a_stage_beat_light_fails_status_only_once_the_landmark_has_timed_it_so`.

**Cost.** A landmark sends up to two creates a second while a report stands. Their time includes a handshake at each hop, so an error of some tens of kilometres that reporters can just see stays a note. So does one whose volunteer has left.
