# A landmark or endpoint on the wrong host did not say so

**Found by** [the work on NAT](../deployment.md).

**It showed** as a node that starts, and only seems unreachable.

**Cause.** A node whose address is on none of its interfaces listens on them all, as it must behind 1:1 NAT. The warning came from the port for calls, and these bind none at their address.

**Fix.** Relays and endpoints give the same warning for their own sockets. A planner gives it once the directory has told it its address.

**Passed over.** Refusing to start: a lone node behind a NAT that turns no packets around sees just the same.

**Test.** `every_node_says_that_its_address_is_not_this_hosts`, for all five kinds of node.

**Cost.** One line in the log of a relay whose `--listen` names its NAT's address. `alibi status` still says only that such a node is down.
