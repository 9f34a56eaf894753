# With the network on her own machine, a position expired when another program used the router

**Found by** running the tests of restores over and over on a busy machine.

**It showed** as "this machine is on another network", at random, in any test with a reporter. A trial network on loopback could meet it too.

**Cause.** [A router that shows only after `confirm` is another network](router-unknown-at-confirm.md), so `confirm` has the kernel ask for it. With the relays on loopback it asked for none, and the rule still applied.
The kernel forgets an idle router once it has 128 neighbours, counted over all network namespaces, and learns it again with any program's next packet.

**Fix.** With the relays on this machine, a router that was unknown at `confirm` is passed over, and one that is forgotten is not asked for. A known router that changes is still a move.

**Test.** `with_the_relays_on_this_machine_a_router_that_shows_late_is_no_move`, in `apps/client/src/link.rs`.

**Cost.** None.

**Passed over.** Asking for the router on loopback too would have a network on one machine send packets out of it.
