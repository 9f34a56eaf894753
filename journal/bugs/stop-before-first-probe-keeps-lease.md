# A pause before her first probe left the lease standing

Case: `clocks/stop-before-first-probe-keeps-lease`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as a proof on a snapshot that had been replaced 44 s before, with a stated age of 0.5 s.

**Cause.** The lease aged by her clocks alone, unless a stop had been seen, and none could be before two timed pairs.

**Fix.** A lease also has an age by the clock of the payload circuit's endpoint, and the greater counts. If another endpoint gave it, it must have been asked for after that circuit opened.

**Tests.** `a_stop_at_any_moment_before_her_first_message_does_not_prolong_her_lease`.

**Cost.** One more request for a lease for each circuit to another instance than the lease's.

**What failed.** Asking again for every new circuit was simpler, but delayed recovery from dead relays past two fault tests' limits.
