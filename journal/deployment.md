# Hosts behind NAT, and reporters with only IPv6

## NAT

A node bound the address that was listed for it, so behind 1:1 NAT it died with "Cannot assign requested address".

- *Always bind every address.* Rejected: a node is listed at the address that its registration comes from, so on a host with
  several it would be listed at the wrong one. And the lab runs many nodes on one port of different addresses.
- *A second, local address in the layout.* Rejected: every cloud operator would have to find an option.
- *Bind the listed address, and every address if the host lacks it.* Chosen. It costs one safeguard: a home that is copied
  to the wrong host now starts, and shows as a node that `alibi status` cannot reach. [Its log says](bugs/home-on-wrong-host.md) that the address is not the host's.
  It cannot refuse: a lone node behind a NAT that turns no packets around sees just the same.

Nodes of one host call each other by the public address, so the NAT must turn such packets around. A short cut over loopback was
rejected, since the directory would list the loopback address.

Nodes' names are looked up once, by the operator's command: the roster and `network.toml` hold addresses, and a node should not
stop with the DNS. A service's name is looked up at the endpoint, since it may mean something only there.

## IPv6

Only the link from a client to her entry needs it, and an entry is always a volunteer. So a volunteer's entry may have a second
address, anchors' entries and receipts are unchanged, and no proof depends on it.

- *The relay registers over both families*, which would show that the second address is its own. Rejected for now: every directory
  replica would need IPv6, and `network.toml` a second address for each.
- *The relay states it.* Chosen. The directory drops one that is not public, so a relay cannot aim a reporter at her own network. It can still
  name a stranger, [unless the replica has IPv6](bugs/strangers-ipv6-address.md), who then gets a few set-up packets, or an address that its firewall blocks, which costs her a try.

Lists of contacts keep their encoding by naming a relay twice. The planner keeps its search, with the least delay of each place taken
over the relays that she can reach; its plans are checked against brute force for such clients too.

A running client [changes family](bugs/running-client-keeps-its-family.md) when she gives her position again, or once the other has been her only one for 30 s.
