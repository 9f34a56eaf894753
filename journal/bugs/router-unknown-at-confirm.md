# A router that was unknown at `confirm` could change unseen

Cases: `proof/router-unknown-at-confirm`, `client/router-never-noted`.

**Found by** the independent tests of 0.5.0's proofs and of its client.

**It showed** as a position that held behind another router which handed out the same address.

**Cause.** The kernel knows a router only once a packet has passed it, and `confirm` sent none. Each later command took the first router that it saw for the right one.

**Fix.** If the router is unknown, `confirm` sends an empty packet toward a volunteer with a hop limit of one, and waits for the kernel to learn it. If it stays unknown, any router that shows later is another network.

Storing the first router seen was the other way, but by then she may have moved.

**Tests.** `a_network_that_cannot_be_recognised_is_another`. The packet needs a network namespace, so only the first case shows it. The second case's router never answers and then appears, which is now a change, so its script lets her confirm again.

**Cost.** `confirm` waits up to 1.5 s for a router that does not answer. A position that an earlier release stored with no router expires once.
