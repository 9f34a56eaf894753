# The steps for going back destroyed the witnesses that 0.7.0 needs

**Found by** the independent test of the upgrade from 0.7.0.

**It showed** as a restore that exited 1 for want of witnesses. Founding new ones would have failed every earlier audit.

**Cause.** The steps were written for a release that had no witnesses. They also had a reporter delete her `steady = false`, so 0.7.0 might have timed her by her own clock.

**Fix.** The manual says which steps are only for a release before 0.7.

**Test.** None in the suite, which has no old program. With the witnesses kept, the tester's run went back to 0.7.0 and sent.

**Cost.** None.
