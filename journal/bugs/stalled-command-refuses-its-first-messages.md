# A stall made a new command refuse its first messages

**Found by** the suite, once [the rule for stale offers](stale-offers-pile-up.md) met [the slower second dial](../a-start-in-one-instant.md). Neither was released.

**It showed** when relays or a bureau stalled for 1.5 s as a command began. Of ten messages that came within 0.1 s, the first were refused as `Congested` or `NoCircuit`.

**Cause.** A message that had waited 3 s gave way to any that had waited less, even by a millisecond. My first guess was that the stall passed for a rush, but switching each part of that off did not mend both tests.

**Fix.** It gives way only to one that came at least a second later.

**Tests.** `a_new_command_is_not_refused_although_every_volunteer_stalls` and `a_new_command_is_served_although_the_only_instance_that_has_the_directory_stalls`, both unchanged.

**Cost.** Messages that come together may again wait 10 s. Such a command still waits about 3 s for a stall of 1.5 s.
