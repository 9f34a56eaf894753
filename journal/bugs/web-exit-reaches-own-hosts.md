# The web exit reached the cooperative's own hosts

Case: `outside/web-exit-reaches-own-ipv6-range`.

**Found by** the independent tests of 0.9.0. The other hosts were a stated limit.

**It showed** on a host that takes a whole IPv6 prefix by a local route. A name with an address in it gave a reporter the page that the host serves only to itself.

**Cause.** The exit took an address for another's if it could not bind it. It knew none of the cooperative's other addresses, nor its own behind NAT.

**Fix.** It asks the kernel for the route, and refuses whatever is not sent on to another host, or if it gets no answer. So `ip_nonlocal_bind` no longer matters.
It also refuses the addresses of the directory, the log, the witnesses, the planners, the listed anchors and its own services, and any IPv6 address that could be NAT64's form of one.

A list of further addresses was not added. It would be a setting that does what the host's firewall does, and only the operator knows them either way.

**Tests.** `a_prefix_with_a_local_route_is_the_hosts_own` and `the_bureaus_own_addresses_are_out_of_reach_too`.

**Cost.** A public site that shares an address with one of those hosts is out of the exit's reach. The endpoint needs netlink sockets, and looks up its services' names with each site's.
