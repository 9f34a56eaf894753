# A bureau that had not yet found its pause made her position young

**Found by** the independent test of [the rule with no dates](slow-date-hides-pause.md). No release had it.

**How it showed.** Her machine and the bureau's were paused for 100 s between two commands, and the bureau's link to the directory came back 1.5 s late. Her next message was Proved from a disc that had not grown.

**Cause.** The welcome's leads were from before the pause, and a circuit keeps them.

**Fix.** An endpoint that [finds a stop](both-ends-stop.md) ends its circuits. It also gives a lease on a new read only once a replica has answered a call for its clock that left after the request, so the stop is found first.

**Tests.** `a_bureau_whose_clocks_were_stopped_ends_its_circuits_and_a_proof_waits_for_the_check` has the first part. No test forces a read to overtake the call.

**Cost.** Such a lease can take up to 20 ms longer.
