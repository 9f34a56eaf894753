# Resurveying its neighbours let a moved bureau back in

Case: `proof/neighbours-survey-frees-moved-anchor`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** when a bureau was kept out of Tunis by Dublin and Edinburgh. Those two were resurveyed with another radius, and it was listed.

**Cause.** A survey deleted the other anchors' times to the surveyed one, unless its disc was the same and they were unlisted. A direction with no remembered time vouches for anything.

**Fix.** A survey at the same site deletes nothing of another anchor's. It marks that time as outdated: it still holds, and may be replaced once, by a time measured while the anchor's witnesses vouch for it.

A witness that is revoked or moves away has no time worth keeping. If the directory has its objection to an anchor, that anchor is suspended until its own survey.

**Tests.** `a_survey_deletes_no_time_of_another_anchor_and_lets_each_rise_once`, `an_objection_outlasts_the_witness_that_made_it`, `a_witness_s_survey_frees_no_moved_anchor_and_one_in_its_place_learns_the_new_time`.

**Cost.** An honest anchor that stopped because a witness moved, or its routes grew, needs its own `resurvey` too.
