# A paused endpoint understated its lease's age

Case: `clocks/paused-endpoint-gives-stale-leases`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as messages that were Proved 40 s after the directory was cut off.

**Cause.** A renewal's age was the endpoint's word alone.

**Fix.** Her first lease from an endpoint is on a read that begins after she asks, which her own clock can date. Each later one says how much later its read began. That is subtracted, so a stop of the endpoint's clock only makes the lease older. The greater of the two ages counts.

**Tests.** `a_stop_of_the_endpoint_does_not_prolong_a_lease`.

**Cost.** One read of the directory whenever she turns to another instance. One that is cut off from the directory then gives her no lease on its older read.

**Left.** An endpoint that is paused while it is cut off from every replica serves a revoked reporter for 30 s of its own running, however long the pause. She gets no proof.
If it reaches even one, [that one's clock shows the pause](both-ends-stop.md) within about 2 s, and it stops: `one_replica_in_reach_keeps_a_paused_endpoint_from_serving_by_its_old_roster`.
Otherwise, after the pause its state is exactly what it would be with none, and nobody whom it trusts is in reach, so it cannot tell. It serves her for no longer in all than a cut alone allows, only later.
The one sound rule is to pass a request on only after a read of the directory that began after it came. Every request would then wait for the directory, and every election there would stop every bureau that is not steady. That was not built.
Her own clock is no witness, since she is the one who gains, and its wall clock is set right only if a time server is in reach.
The former test "a cut off endpoint whose clocks were stopped serves nobody a lease later" was expected to fail.

**Since then.** Only steady anchors carry payload, and `a_cut_off_endpoint_serves_nobody_a_lease_later_even_if_it_slept_meanwhile` passes. For one that is wrongly stated steady, `known_issue_a_cut_off_endpoint_serves_nobody_after_its_machine_was_paused_for_an_hour` is expected to fail.
