# A standby went on through all the relays of a stopped circuit

Cases: `twice/standby-repeats-stopped-circuit`.

**Found by** the independent tests of 0.9.0.

**It showed** under never-twice: the standby was the stopped circuit with more volunteers in its middle, and took over with a count of zero.

**Cause.** Only the drawing of a route ruled such a circuit out. The prover matched exactly the same relays.

**Fix.** The prover refuses any circuit that contains a stopped one.
A capture had also shown more cued cells on some stopped circuits than their probes explain. From within, in 40 seeded runs under `echo` and never-twice, no payload cell left on a circuit that had passed its count.

**Tests.** `more_relays_beside_those_of_a_stopped_circuit_make_no_new_one` in the prover, and the engine's `tests/stops.rs`.

**Cost.** Once a session has stopped a circuit, each clearance looks up as many as 43 sums in place of one.

**It came back** once on a busy machine: at 1 stop of 9, the longer circuit carried the 32 round trips that followed the one which passed the count.
Their numbers adjoin it, so they left while it was still under way. By the code, its circuit was unfit, which held its own payload and let the standby take over, and its verdict came last. That run was not reproduced.

**The second fix.** No standby is drawn with all the relays of the circuit in use, since it could outlast neither a death nor a stop. And a circuit with all the relays of one in trouble
gets no clearance while that one's unfinished round trips could pass its count. That covers a swap of the two, and a rebuild.
The test is `a_circuit_with_all_the_relays_of_another_carries_nothing_while_that_ones_round_trips_may_yet_stop_it`. A client with only such routes has no standby now.
That test was not run without the fix, and the case was not run again.
