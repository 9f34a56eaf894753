# A withheld ack or trailer let more payload leave

**Found by** the second promise check of 0.5.0.

**It showed** by reading: such a round trip was counted up to 1 s late, and about 10 more left meanwhile.

**Cause.** A round trip counts only once it has ended, and it waits long for its timings, since they are mostly just late.

**Fix.** Once its timings are one time-out overdue, it is held against the count. No round trip starts while those could pass it. The cells of one that has begun, and resends, wait while the circuit is unfit or she has no lease.

**Tests.** `payload_waits_while_a_withheld_ack_may_yet_pass_the_count`, `the_rest_of_a_request_waits_while_its_circuit_is_unfit` and `the_rest_of_a_request_waits_once_the_lease_has_run_out`.

**Cost.** Offers wait for as long as that lasts.
