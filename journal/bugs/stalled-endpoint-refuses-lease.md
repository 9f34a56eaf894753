# An endpoint that had only stalled refused a lease, and her connection was reset

**Found by** the project's own test `a_connection_outlasts_a_silence_of_both_instances_but_not_the_death_of_its_own`, which failed in 3 of 27 runs on a busy machine.

**It showed** as a reset after two stalls of both instances, of 3 s and 4 s, with under a second between them.

**Cause.** An endpoint whose last read of the directory was over 7 s old refused a new one at once, taking the directory to be out of reach. Its own stalls age a read too. She then left it for the other instance.

**Fix.** It tries the read for 250 ms first.

**Tests.** That test, which shows it only now and then. With the fix it passed 40 runs of 40.

**Cost.** A client hears up to 300 ms later that an instance is cut off.
