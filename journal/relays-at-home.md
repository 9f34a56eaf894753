# Relays at home

**Problem.** A relay was listed at the port at which it listened, so one whose router lent it another number was never reached. Every volunteer had to set her router up by hand. One with only IPv6 was told to check a sound firewall.

**The outside port** needed no change on the wire: the descriptor's port is now the stated one. A descriptor has one port for both families, and no router translates IPv6's, so such a relay lists no IPv6 address.

| Asking the router | Outcome |
|---|---|
| `igd-next`, UPnP only, blocking | Taken. It adds four small crates, and one thread to relays that ask. |
| A library that has PCP and NAT-PMP too | Not tried. Those that were considered are asynchronous, and a volunteer's relay has no runtime. |
| On by default | Passed over. It opens a firewall, and multicasts on a network that may be an employer's. The verdict of a relay that nobody reaches names the option instead. |
| Any free port that the router picks | Passed over. The port could change under a running relay, and the firewall's rule with it. A clash is reported, with `--outside-port` as the remedy. |
| Leases without end | Passed over, since a killed relay would leave the port open for good. |

It has been tried only against a mock router.

**Only IPv6.** Such a relay is still not used. Any relay, landmark or endpoint may be its neighbour, and surveyors must reach it, so the planner would need a graph for each family and the snapshot an entry with no IPv4 address.
The relay now asks its kernel for a route to each registry while the directory is silent, and names the family that it lacks.
