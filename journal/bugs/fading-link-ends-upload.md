# A link that faded ended an upload after two minutes

Case: `clients/fading-link-ends-upload`. The independent test of 0.7.0's clients found it.

**How it showed.** 14 uploads of 16 gave up, and blamed slow relays while none answered.

**Cause.** One answer since the last open circuit ruled out being offline, however old it was.

**Fix.** After eight calls with no answer, earlier answers no longer count. A planner's silence is not blamed then either.

**Test.** `a_link_that_was_slow_before_it_went_away_is_told_as_gone`, in `apps/client/src/engine/tests/entries.rs`.

**Cost.** None.
