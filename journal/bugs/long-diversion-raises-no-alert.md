# Under `echo`, a long diversion raised no alert

**Found by** tracing one alert that the test of 0.7.0's newsroom had missed, and by the independent test of the clients.

**It showed** on a wired link. All 14 diversions of 800 ms or more were missed, and 6 of 20 of 300 ms. Paused desks that seemed to miss one were probably this too:
desks that slept for 20 to 80 s raised a signed shift within a second of waking, and in a round with no alert the desk that stayed awake had none either.

**Cause.** A probe under `echo` leaves only on a cue that comes in time. So a circuit that had turned very slow gave no timing, and was soon closed as dead.

**Fix.** Such a circuit gets a *look*: a probe that waits for no cue, and is timed by her own clock. No proof rests on one. It gets more only while their times agree.
One that is taken for dead ends its payload as before, and stays open for its looks, each of which waited 5 s, and [now 30 s](very-long-delay-raises-no-alert.md).

**Tests.** `a_delay_that_is_longer_than_a_circuit_waits_for_its_cues_reaches_the_log`, `so_does_one_for_which_the_circuit_is_taken_for_dead`. On real processes, all eight diversions of 300 to 2,000 ms raised alerts.

**Cost.** Looks feed an overload. On a nearly full simulated machine with every client under `echo`, the share Proved fell from 0.34 of its usual value to 0.25, as a mean of six seeds. That was measured while looks still moved the circuit's timers.
Looks at every slow circuit under `own` too were tried, and failed the tests of overload. [A later mend](uneven-diversion-raises-no-alert.md) covers most of what that left.
