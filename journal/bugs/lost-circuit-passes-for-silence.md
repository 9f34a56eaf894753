# One lost circuit was reported as the silence of every volunteer

**Found by** the independent check of clients' records against the promises.

**It showed** once, as "none of the volunteers' relays that you know answers" while they ran. With `--via-landmark`, that refusal shows a landmark her address.
On virtual time it repeats if she waits for the log, and loses her circuit shortly before she gives up.

**Cause.** With no circuit open, the refusal asked whether any volunteer had answered the roll call, although that had not begun. The bureau could be called silent as early, after one failed circuit.

**Fix.** Neither is said until 2 s after the roll call's first challenge, when all have been called. Until then an offer waits, or is refused with "no circuit has passed its probes yet".

Counting three calls would do too, but a client that is kept from running calls so seldom that it might never be told of the landmark.

**Test.** `a_circuit_that_is_lost_just_before_she_gives_up_is_no_reason_to_ask_a_landmark`.

**Cost.** Those two refusals come no sooner than about 3 s after she begins to dial.
