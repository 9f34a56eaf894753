# A paused endpoint understated its lease's age

Case: `clocks/paused-endpoint-gives-stale-leases`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as messages that were Proved 40 s after the directory was cut off.

**Cause.** A renewal's age was the endpoint's word alone.

**Fix.** Her first lease from an endpoint is on a read that begins after she asks, which her own clock can date. Each later one says how much later its read began. That is subtracted, so a stop of the endpoint's clock only makes the lease older. The greater of the two ages counts.

**Tests.** `a_stop_of_the_endpoint_does_not_prolong_a_lease`.

**Cost.** One read of the directory whenever she turns to another instance. One that is cut off from the directory then gives her no lease on its older read.

**Left.** An endpoint that is paused while it is cut off serves a revoked reporter for 30 s of its own running, however long the pause. She gets no proof.
