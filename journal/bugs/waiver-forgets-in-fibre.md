# A waiver forgot that earlier pieces were Proved only in fibre

Case: `trust/waiver-forgets-in-fibre`. The independent tests of 0.9.0 found it.

**How it showed.** An upload began by round trips that held only in fibre, and ended under a waiver. Every command said "at any speed".

**Cause.** The earlier tags limited the count and the anchors, and three other places worked out the speed.

**Fix.** The one function that gives the verdict also gives the speed. It says "in fibre" whenever the log has not shown every round trip.

**Test.** `an_attempt_under_an_earlier_tag_limits_every_claim`, `a_released_verdict_stands_but_for_a_speed_that_forgot_an_earlier_tag`, and `a_file_whose_waiver_has_grown_is_one_upload_and_is_proved_for_the_rest_only_in_fibre`.

**Cost.** An upload that had to waive more is never "at any speed", even if all of it was.
