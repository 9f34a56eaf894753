# After a lapse, a passing short cut became the standard

**Found by** the independent test of the fix for [slow first times](slow-first-times-excuse-move.md). Case: `lapse-reopens-settling`.

**It showed** when an honest bureau, past its first ten minutes, had 12 s of queue. Its routes were later short for 10 s, and it was then out for good.

**Cause.** An anchor in doubt forgets what it has measured. It also forgot when it began, so it had ten more minutes in which any shorter time was remembered.

**Fix.** It keeps when it began, and compares later times with the remembered one. Only a witness that has no time since its survey settles afresh.

**Test.** `a_lapse_lets_no_passing_short_cut_become_the_standard_but_a_lasting_one_still_does`.

**Cost.** Time spent in doubt counts toward the ten minutes. Each restart still opens ten new ones.
