# An anchor that was still checking its place answered no later roll call

**Found by** a reading of [the roll call](old-disks-believed-until-told.md), and then shown on real processes.

**It showed** when a landmark had started while cut off from the bureau, and the whole directory then restarted. Nobody could send, although every anchor ran and reached the directory.

**Cause.** It answered once at its start, and next after the check, which can last for good.

**Fix.** It also speaks between the check's rounds. It writes no note then, since it has no times yet.

**Test.** `an_anchor_that_cannot_check_its_place_answers_each_roll_call`.

**Cost.** None. Its answer can take a round, which is 5 s.
