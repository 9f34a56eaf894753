# A moved anchor that was caught got in while its witness was down

Case: `proof/witness-reboot-admits-moved-anchor`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** when a bureau restarted in Tunis and waited, since Rome answered it too soon. Rome was down for a minute, and the bureau was listed.

**Cause.** A starting anchor with one conflict told nobody, and asked again among those that were listed at that moment.

**Fix.** What the first check finds goes into [the stored charges](two-instances-outvote-their-witness.md), though the anchor has never registered.

The check of its place had the same mistake: a witness's late answers counted only within one run, so its death and a restart cleared them. The directory keeps these objections too.

**Tests.** `a_witness_that_never_got_listed_has_an_anchor_suspended_and_its_death_and_survey_clear_only_itself` in `outages`, and `an_objection_outlasts_both_the_objector_and_the_run_that_heard_it`. For what an anchor could not yet report, `an_answer_that_came_too_soon_while_the_directory_was_down_outlasts_every_anchors_restart` in `restore`.

**Cost.** A lone witness is suspended with the anchor, since nothing says which of them is wrong.
