# A suspend of the directory ended every survey

**Found by** the independent test of [the new rule for surveys](../a-vouched-stretch.md), before its release.

**It showed** when the directory's machines slept for 12 s while every anchor ran on. Each anchor then needed `resurvey`.

**Cause.** A replica told its raw clock, which stops in any suspend. A clock that has lost time vouches for nobody.

**Fix.** A replica adds the time asleep that its kernel has counted. That is safer too: one that slept along with an anchor now shows the sleep, if its own clock battery works.

**Test.** `a_suspend_of_the_directory_ends_no_survey_and_an_anchors_counter_shows_a_sleep_that_every_replica_shared`.

**What is left.** A sleep of most replicas that their kernels did not count, which is what that tester staged, still ends every survey (`known_issue_an_uncounted_sleep_of_the_directory_ends_sound_surveys`).
Taking such a clock for a new one would keep them. It would also keep those of anchors that all slept along for a shorter time, which now end.
