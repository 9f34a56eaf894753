# A short cut of 15 s became an anchor's standard

**Found by** the independent test of [the fix that caused it](slow-first-times-excuse-move.md). Case: `brief-short-cut-becomes-standard`.

**It showed** once, as an honest bureau being unlisted when the short cut ended.

**Cause.** Three spells of 10 s were asked for, and a part of one counted as a whole.

**Fix.** The sooner times must keep coming for 30 s.

**Test.** `first_times_that_were_delayed_fall_however_long_that_lasted_but_not_for_a_passing_short_cut`.
