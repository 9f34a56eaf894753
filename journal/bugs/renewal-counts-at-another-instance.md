# A paused instance's renewal made an old lease count at another

**Found by** reading [the check of both ends' clocks](both-ends-stop.md).

**How it showed.** On the client's rig, a message was Proved on a snapshot that had been replaced 40 s before. She and one instance had been paused for that long, and her new circuit ended at an instance that had run. It was not tried on real processes.

**Cause.** A renewal needs no new read of the directory. On another instance's circuit its age was the time since she asked, plus the age that its giver stated. Third clocks check only the endpoint that carries the round trip, so nothing checked that word.
Until the giver found its stop, it stated a few seconds.

**Fix.** A lease counts at another endpoint's clock only if its read began after she asked. That clock then dates it alone. While payload takes such a circuit, she asks for a new read each time.
A renewal is also reckoned only from a read that the same clock dated, and not merely the same key.

**Test.** `a_renewal_by_an_instance_that_was_paused_with_her_does_not_make_an_old_lease_count_at_another`.

**Cost.** One read of the directory when she moves to another instance while the first still answers. If neither can read the directory, she can no longer take the rest of her lease with her.

| Passed over | Why |
|---|---|
| Holding each renewal until third clocks have checked its giver | Every renewal would wait, and one that reaches no majority would still answer unchecked. |
| Dating a renewal from the earlier read's date on the other circuit | It is sound, but that circuit is nearly always newer than the earlier read. |
