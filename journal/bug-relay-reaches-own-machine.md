# A stranger could send through a relay to its own machine and home network

Case: `nodes/relay-reaches-own-machine`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** when a create named the relay's own public address, or a global IPv6 address on its home network, as the next hop. A kilobyte of the stranger's choosing arrived behind the firewall.

**Cause.** The relay went only by an address's range, and such addresses are public.

**Fix.** In a public network a relay takes no hop in a family that the directory does not use. An address is *near* if it is on one of the machine's links, or within a /24 or /48 of
one of its own or of the one at which the directory sees it, which is its router's. A create toward a near address is dropped, and the relay asks the directory whether it lists a node at
that address and port. The create's repeat then passes or is refused. The directory tells only a node's neighbours.

**Passed over.** Refusing every near address would part a landmark from the endpoint on its own host, and relays behind one NAT from each other. Challenging the address first would itself reach it.
Holding the create for the answer would make one stranger's packet cause two.

**Tests.** Those of `nodes/relay/src/neighbourhood.rs`. In `deployment`, relays behind one NAT share circuits.

**Cost.** The first circuit from a relay to each near node waits for one repeat of its create, and the directory learns of that hop. A public network that is behind the
same firewall, but neither on a link nor within those prefixes, is still taken for the Internet.
