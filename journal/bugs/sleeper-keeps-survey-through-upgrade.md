# An anchor that slept under 0.9.0 kept its survey through the upgrade

**Found by** the independent test of [the quick upgrade's mend](quick-upgrade-ends-survey.md).

**It showed** as a false proof. A bureau on 0.9.0 slept for 40 s with no clock counting, and woke in Boston just after the replicas were upgraded. It was upgraded 3 or 22 s later, and proved three sends under `--never US`.

**Cause.** After 3 s, its last call stood for a reading, but a call bounds only the time after it. That was new with the mend.
After 22 s, 0.9.0 had itself read the new replicas and missed the sleep. The upgrade inherited that, as it does for any sleep that 0.9.0 has missed in that boot.

**Fix.** An upgraded anchor ends its survey if its processor's counter began after its clock did. That needs no earlier reading, so it covers the whole boot. With no counter, a call stands for nothing.

**Tests.** `a_counter_shows_the_sleep_that_the_earlier_release_missed_and_no_call_counts_without_one`, in the model, fails without it.
The finder's script was not run again, and would still show the proof. Its staged sleep holds the clock back and leaves the counter running, which looks like slow firmware. So the fix is not shown on real processes, and no real machine was hibernated.

**Cost.** Any suspend since the boot that restarted the counter ends the survey at the upgrade, even a counted one. With no counter, a quick upgrade can again end a sound survey.

**Open.** With no counter, or one that runs on through the sleep, the upgrade still inherits what 0.9.0 missed: `known_issue_a_sleep_that_the_earlier_release_missed_shows_with_no_counter`. A counter that runs on also lets the last call count, so the new route stays open there; taking the last calls out would close it, and bring the quick upgrade's outage back. The rate's allowance hides a sleep in the first thousandth of the boot.
Only ending every survey at the upgrade would close that, and 0.9.0 promised a roll with no stop.
