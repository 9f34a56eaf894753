# Delay in an anchor's first ten minutes excused a later move

**Found by** the independent test of the core. Case: `slow-first-times-excuse-move`.

**It showed** with 25 ms added to a bureau for 630 s after its survey. The delay ended, and a minute later the bureau was restarted in Tunis, and listed.

**Cause.** Remembered times fell only in a run's first 600 s, so that a passing short cut could not become the standard. Witnesses that were held in reserve were never timed again at all.

**Fix.** Later, a time falls if ones from nearer, which is 3 ms and 5% sooner, keep coming for 30 s. The first draft asked for three spells of 10 s, which a short cut of 15 s could touch. It then settles afresh. Each site in reserve is timed every 10 s.

**Test.** `first_times_that_were_delayed_fall_however_long_that_lasted_but_not_for_a_passing_short_cut`.

**Cost.** A few more challenges. A short cut that lasts half a minute now becomes the standard at any time, and its end counts as longer routes. An anchor that is delayed from its survey until it is moved has never shown its true times, so its first start is still taken on trust.
