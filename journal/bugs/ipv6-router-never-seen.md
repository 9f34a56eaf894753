# An IPv6 router was never looked at

Cases: `clocks/ipv6-router-never-seen`, `clocks/ipv6-router-never-seen+native`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as a position that held from one IPv6 network to another, under a tunnel or with the same prefix.

**Cause.** Routes and neighbours were read from files of `/proc` that hold IPv4 alone.

**Fix.** They are read by netlink, in both families and from every routing table.

**Tests.** `the_way_out_is_found_beneath_any_vpn_in_either_family`.

**Cost.** Two small crates. A look took 85 µs, and a command makes at most 20 a second while it sees its router.
