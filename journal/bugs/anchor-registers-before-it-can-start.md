# An anchor registered although it could not start

**Found by** `a_survey_outlasts_a_reboot_of_every_replica_and_a_lost_disk_but_lost_conflicts_need_a_person`, in 3 of 6 runs on a busy machine.

**It showed** as a landmark with a damaged file, which `status` said had "yet to check its place", for good, and never called down.

**Cause.** Its registration raced the thread that reads its files. Taking [the counter's rate](../the-counter-under-the-clock.md) made that thread lose more often.

**Fix.** An anchor registers only once its survey has started.

**Test.** `an_anchor_registers_only_once_its_survey_has_started`, and the one that found it, unchanged.

**Cost.** An anchor registers about 0.1 s later.
