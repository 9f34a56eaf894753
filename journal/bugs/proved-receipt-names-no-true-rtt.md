# A staged receipt named an RTT of 72 minutes

Case: `clocks/proved-receipt-names-no-true-rtt`.

**Found by** the second independent test of [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses).

**It showed** after a pause of the endpoint, in receipts that were rightly Proved by their stages.

**Cause.** A pair that the endpoint's stopped clock cannot time counts as endless, and a staged verdict does not look at the whole RTT.

**Fix.** A staged round trip then keeps her own figure.

**Tests.** `a_stopped_endpoint_bars_a_whole_rtt_and_leaves_a_staged_one_as_measured`.

**Cost.** None.
