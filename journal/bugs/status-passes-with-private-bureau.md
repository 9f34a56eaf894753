# `status` passed for a bureau at a private address

Case: `access/status-passes-with-private-bureau`.

**Found by** the independent test of 0.7.0's rules of access.

**It showed** as "All is well.", while no relay would send there.

**Cause.** Only relays applied the rule about addresses.

**Fix.** `status` applies it to each listed landmark and endpoint.

**Tests.** `an_anchor_that_answers_at_a_private_address_is_out_of_reach_only_in_a_public_network`.

**Cost.** None.
