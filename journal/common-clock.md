# A common clock for a run on several hosts

## The problem

Split over 10, 30 and 100 hosts, `fenwater` proved 78%, 67% and 60% of the ceiling, against 91% on one machine. A reply's median overhead was
4.9 to 8.4 ms against 1, though the wire was hardly late. A host knew another's clock only from the least transit time that it had seen, and never
delivered early, so every hop between hosts gained that time, however long the hop was. Planners measured the slower links, and refused.

## The options

| Option | Verdict |
|---|---|
| Each pair of hosts halves its round trip, as NTP does | Exact between two hosts, but errors add up around a circuit's five, in either direction |
| One offset for each host, to a reference host | Errors cancel around every cycle. But the reference can be destroyed, and a new one means a step. |
| Steps, with deliveries held back meanwhile | A step shortens any exchange that spans it, and an endpoint's hold can be of any length |
| **One offset for each host, which only slews, toward the latest time heard** | Built. It needs no reference and no messages but the bundles. |
| A late hop made up on the cell's next long one | Not built. Only hops between relays could repay, since the ends time their own legs, and probes would need it too. |
| One city's nodes on one host | Not built. Paris alone fills ten hosts at scale 10, so it would flatter the small runs. |

What makes it safe does not depend on the hosts agreeing. A host's reading runs at between 1 and 1.0004 times its raw clock, and every delay is stretched by
1.0004. A cycle is then at least its delays on the raw clock of the host that times it. A hold at the far end can be credited 400 ppm too much, which is just what a client
takes off for drift. The seeded test of this has hosts 0.1 s apart and drifting by 1,000 ppm, and fails without the stretch.

The only step comes before a host carries its first packet: for 0.4 s it asks the others, and takes the oldest clock. Taking the latest would let a
restarted host with a fast wall clock pull all the others after it, for minutes.

## What it gave

Seed 7, single runs without link-time optimisation, on 8-core virtual machines with 2-core ones for the replicas. No host was destroyed. These hosts were quieter than
those of the figures above, which is worth six points by itself.

| Scale | Wire | Of the ceiling | Overhead p50, p99 |
|---|---|---|---|
| 1 | Each pair's least transit time | 84.6% | 3.1, 9 ms |
| 1 | The common clock, with half the warm-up | 87.0% | 1.2, 44 |
| 3 | The common clock | 85.6% | 1.3, 344 |
| 3 | The same, kept off the two cores that take the virtual network's interrupts | 87.1% | 1.2, 66 |
| 3 | The same, gathering for half the delay up to 20 ms, not a third up to 4 | 86.8% | 1.2, 297 |

Longer gathering gained no share. It took about a twentieth off the network's CPU, and was kept for runs on more hosts, where fewer packets share a datagram.

A fifth of the payload's hops between hosts have a delay under 0.5 ms, and those arrived 0.2 to 0.5 ms late. Hops of over 1 ms were mostly under 0.05 ms late. So about
0.5 ms of a round trip is still the lab's. The p99 comes with stalls of 30 ms to 1 s between a bundle's leaving and its being read, which a host saw every few seconds.
Their cause was not found. The one run with the old wire had none that showed, and it sent fewer datagrams, so the two may be linked.
