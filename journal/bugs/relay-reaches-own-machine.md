# A stranger could send through a relay to its own machine and home network

Case: `nodes/relay-reaches-own-machine`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** when a create named the relay's own public address, or a global IPv6 address on its home network, as the next hop. A kilobyte of the stranger's choosing arrived behind the firewall.

**Cause.** The relay went only by an address's range, and such addresses are public.

**Fix.** In a public network a relay takes no hop in a family that the directory does not use. An address is *near* if it is on one of the machine's links, or within a /24 or /48 of
one of its own or of the one at which the directory sees it, which is its router's. A create toward a near address is held, and the relay asks the directory whether it lists a node at
that address and port. The reply releases it, and it then passes or is refused. A relay holds the newest 64, each for a second. The directory tells only a node's neighbours, and [listed hosts](second-address-bars-listed-neighbour.md).

**Passed over.** Refusing every near address would part a landmark from the endpoint on its own host, and relays behind one NAT from each other. Challenging the address first would itself reach it.

**A wrong choice, undone in 0.7.0.** At first the create was dropped, lest one stranger's packet cause two, and its repeat passed. But a client makes only three attempts, or two,
and each new near hop used one up. So a circuit with three such hops always broke. Holding it amplifies nothing: the create causes one short inquiry, and the reply releases one create.

**Tests.** Those of `nodes/relay/src/neighbourhood.rs`. In `deployment`, relays behind one NAT share circuits.

**Cost.** The first circuit from a relay to each near node waits for one round trip to the directory, and the directory learns of that hop. A public network that is behind the
same firewall, but neither on a link nor within those prefixes, is still taken for the Internet: the former test "a public host behind its firewall is near beyond its links and its 24".

**One rule for every address** would end that, and what is left of the fault of [a router's new address](unheard-relay-reaches-its-router.md). Each form of it was weighed, and [the fourth was later built](relay-sends-to-any-far-address.md):

| Send only to an address | Why not |
|---|---|
| That the directory says it lists | The directory would learn nearly every hop of every circuit, no new pair of relays would work while it is down, and anyone could search the Internet for the relays. |
| In a list that each relay holds | Every volunteer would hold all the others' addresses, and follow each change. |
| That has spoken first | An exit is never spoken to by a bureau, nor one volunteer by another. |
| That has answered a challenge | The challenge itself passes the firewall, though the stranger chooses none of its bytes. And nearly every create would be dropped once at each of three hops, or held so that one packet causes two. |
| That the create shows to be listed, by the directory's signature | This would do. It changes the create, which relays of 0.5.0 must still read, and plans and invitations would have to carry the signatures. |

**Replaced in 0.7.0** by [one rule](../only-listed-addresses.md), which closed what this fix left open.

**Since then.** That test went with the rule of near addresses.
