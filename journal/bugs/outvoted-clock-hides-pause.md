# The one clock that had run was outvoted

**Found by** the independent test of [the vote on gains](fast-replica-ends-all-circuits.md). No release had it.

**How it showed.** Her proxy, the bureau and two of three replicas were paused for 100 s. Her later messages were Proved from a disc of 25 km, where 44 km was due.

**Cause.** The third replica's gain was dropped, and the circuit lived on with the leads of its welcome.

**Fix.** No circuit outlives its welcome's leads. Each replica's lead has a limit, 10 s above its lowest bracket, which rises only by drift. Every welcome tells at least the limit, and an answer above it is a stop. Many short pauses add up as one long one does.

**Tests.** `no_circuit_outlives_its_welcomes_leads_though_a_majority_stopped_with_it` and `a_clock_that_stays_fast_ends_circuits_ever_more_seldom_and_one_leap_costs_nothing_lasting`.

**Cost.** At an unsteady bureau with three or more replicas, a position counts as up to 10 s older. A clock that stays 5% fast ends that bureau's circuits after 3, 10, 23 and 50 minutes, and the 10 s double each time.

**Left.** A verdict waits only for a majority, so one that is given before the running replica's answer has the old disc. Waiting for all would let one dead replica stop every proof.

**Passed over.** Sending the gain to her would end no circuit, but it must come with the word of the check, which is in every cell.
