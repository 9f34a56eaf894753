# Withdrawing `steady` surveyed a moved bureau at its old place

Case: `anchors/withdrawing-steady-surveys-old-place`.

**Found by** the independent test of 0.7.0's anchors.

**It showed** when a bureau was restarted in Boston, and the operator only withdrew its steadiness. The warning about its place went. Once she stated it steady again, messages were Proved as never US.

**Cause.** Every `resurvey` named the running boot, whatever she had come to say.

**Fix.** `--steady` alone gives no boot a place that it lacked, and lifts no stop. A withdrawal also ends the survey, since the machine may have moved, and needs no answer from the machine.

**Tests.** `a_proved_disc_falls_when_its_root_is_no_longer_stated_steady` and `a_word_on_steadiness_gives_no_place_and_lifts_no_stop`.

**Cost.** To state both at once she must give `LAT,LON`, and `--all` takes two commands.
