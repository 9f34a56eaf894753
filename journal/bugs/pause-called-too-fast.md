# A pause of her clocks was logged as a wrong position

**Found by** the independent check of clients' records against the promises.

**It showed** twice, as the reason `too_fast` where the manual says `suspended`. Both are Unproved, and an audit calls both doubtful.

**Cause.** A hold that was longer than the span around it was called `too_fast`, unless the endpoint's clock showed her stop. With a steady landmark, a stop that outlasts the first stage
but not the whole round trip does the one and not the other.

**Fix.** No position can cause that flaw, and a stopped clock can, so its reason is always `suspended`. So it is too if the clock that stopped was a landmark's.

**Test.** `a_stop_within_the_first_stage_or_beyond_it_is_not_called_a_wrong_position`.

**Cost.** None.
