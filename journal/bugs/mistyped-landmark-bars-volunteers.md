# Putting a mistyped landmark right freed none of the volunteers that it had barred

Case: `nodes/mistyped-landmark-bars-volunteers`.

**Found by** the independent test of the fixes to the survey.

**It showed** with a landmark in New York surveyed ten degrees west, which no other anchor was near enough to contradict.

**Cause.** A conviction lasted for the relay's whole run, whatever became of its accuser.

**Fix.** Any survey or revocation of an anchor ends every volunteer's conviction, and each is listed when it next registers, within half a minute. Recording the accuser would spare liars this chance, but a restart gives them the same.

**Test.** `a_pardon_lets_a_volunteer_back_in_without_a_restart_and_no_anchor`.

**Cost.** A liar is listed again until it is timed.
