# One forged byte made a volunteer send 400 to each directory replica

**Found by** reading the registration code against the promise that a relay amplifies no attack.

**It showed** in a test of the registrar: a datagram of one byte in a registry's name began a whole registration.

**Cause.** A restored directory's reminder had one byte, and can carry no secret, since the directory may have forgotten the relay.

**Fix.** A reminder is as long as a request, and brings a ticket. The relay answers it with its registration, to that replica alone, and does nothing else. The directory repeats its reminders instead of the relay its requests.

**Test.** `a_forged_reminder_draws_no_more_bytes_than_it_has`. `volunteers_return_at_once_after_a_restore_and_status_names_those_that_have_not` shows that true ones work.

**Cost.** 400 bytes for each reminder. The directory sends the old one beside it, for relays of 0.5.0, which keep the fault until they are upgraded.
