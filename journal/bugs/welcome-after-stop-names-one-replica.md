# After a stop, a welcome named only the replica that answered first

**Found by** the independent test of [the limit on leads](outvoted-clock-hides-pause.md), on real processes. No release had it.

**How it showed.** The near replica was paused alone for 70 s after she confirmed. Later she and the bureau were, and the far two answered 0.5 s late. Her new circuit's receipts had discs of 45 to 55 km, where 57 km was due.

**Cause.** A stop made the endpoint forget each replica that had not yet shown it. Its next welcome named the near one alone, and the others then came back as if they were new.

**Fix.** Those replicas are set aside. Welcomes wait for them for up to 2 s, and one that comes back later is held to its old limit, so it ends the circuits that opened without it. After a start or a suspend, welcomes wait for a majority.

**Tests.** `after_a_stop_welcomes_wait_for_every_replica_and_no_circuit_outlasts_the_return_of_one_that_they_left_out` and `a_first_welcome_waits_for_a_majority_unless_none_is_in_reach`.

**Cost.** After a stop, no circuit opens until the slowest replica has answered, or for up to 2 s if one has just died.
