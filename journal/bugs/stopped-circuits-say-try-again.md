# With every circuit stopped for good, she is told to try again

**Found by** the independent test of 0.6.0's last changes to the client. Case: `stopped-circuits-say-try-again`.

**How it showed.** A network had three volunteers, which were paused four times for 6 s under a proxy's traffic. The proxy then stayed refused, with "try again shortly", while a new `send` worked.

**Cause,** by reading. Each order of the three had passed its count of Unproved round trips, and a session never uses such a circuit again. That refusal is right, but `chooser/mod.rs` calls it `ProbesFail`, or passes on a planner's `Busy`.

**Not tried.** A cause of its own, which says to start the command again.

**Test.** `she_is_not_told_to_try_again_when_every_circuit_is_stopped_for_good`.

**Since then.** That is mended, and its test passes.
