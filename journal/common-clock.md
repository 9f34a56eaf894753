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

Seed 7, single runs without link-time optimisation, on 8-core virtual machines with 2-core ones for the replicas. No host was destroyed. The first row is already six points
above the 78% of the earlier run, probably because these hosts lost no time to other tenants. So the clock's own gain at scale 1 is about three.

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
Their cause was not found. The one run with the old wire had none that showed, and it sent fewer datagrams, so the two may be linked. [A later search](ten-times.md#the-stalls-between-hosts) found two causes.

## On a new seed

`bench/split.py --seed 211`, one run each. Replica hosts had 4 cores, and the others kept the run to six of their eight. No host lost over 0.1% of its time.
A replica host was destroyed halfway. At scales 3 and 10 it led the directory and a shard, and at scale 1 it seems to have led no shard. Its CPU time is
missing from the sums, which flatters scale 1 by about 3%. Every promise held, and no Proved round trip beat light.

| Scale | Proved and saved a second | Of the ceiling | Overhead p50, p99 | Packets over 1 ms late | Nodes' cores |
|---|---|---|---|---|---|
| 1 | 22,829 | 88.2% | 1.0, 16 ms | 0.6% | 7.6 |
| 3 | 68,922 | 89.4% | 1.2, 36 | 0.7% | 25.2 |
| 10 | 211,074 | 81.3% | 1.9, 635 | 4.4% | 95.9 |

Ten times the machines prove 9.2 times as much. But the nodes keep 12.6 times as many cores busy, or 13.6 times for ten times the proofs, so by that measure the aim of 12 is
still missed. The guess that the lab's lateness was all of the miss was wrong.

### Where the cores go

Two more runs on ten hosts, each at the load of scale 1, took the parts of scale 10 one at a time.

| Cores | Clients | Relays | Endpoints | Planners | Log | Of the ceiling |
|---|---|---|---|---|---|---|
| Scale 1 | 2.19 | 2.81 | 1.65 | 0.52 | 0.38, for two replicas | 88.2% |
| With 18,184 relays | 2.26 | 3.45 | 1.85 | 0.94 | 0.45 | 87.4% |
| With 30 planners and 10 instances of each endpoint | 2.29 | 3.20 | 3.83 | 1.69 | 0.82 | 87.5% |
| A tenth of scale 10 | 2.32 | 2.60 | 2.41 | 1.35 | 0.89 | 81.3% |

Clients and relays grow in step with the load. Endpoints, planners and the log grow 15, 26 and about 16 times, and take 46 cores where 27 would be in step.

- Every instance of an endpoint sends to every shard, so the batches shrink as both grow in number. Ten instances nearly doubled the log's cost at one load.
- Every planner takes all timings and feedback, and follows every relay.
- Every instance of an endpoint holds the whole roster. It had 27 MiB at scale 1 and 132 at scale 10.

The first two grow with the square of the scale, and would cap the next tenfold. Shards that belong to groups of instances, and feedback that is summed before it is passed on, are the
likely remedies. See [below](#instances-and-shards) for the first.

### Where the share goes

Neither run above lost a point, so it is not the number of relays, planners or instances alone. No host was full: each had over a core of its lanes spare.

The wire was later on a hundred hosts. The median host delivered 3% of its packets over 1 ms late, and two hosts over 20%. The median overhead rose by 0.9 ms, which by
[the usual rule](share.md) is three of the seven points.

The rest is not explained. `ProbesFail` refused 11.3% of all offers, against 2.0% at scale 3, evenly on all hosts, and landmarks carried 8.9% of hops, against 11.5%.
`NoWayAround` fell from 6.1% to 0.9%, although it was 6.0% for the first 30,000 of the same clients on ten hosts. So planners probably offered circuits to clients
who have none. One suspect is a link's time taken from the difference of two pings, which a stall on the nearer makes too short. [That guess was wrong](ten-times.md#the-11-of-probesfail).

### Instances and shards

A client's shard and her instance of a bureau were drawn independently, so every instance sent to every shard. Now both are the same fraction of her key, scaled to each count.
Ten instances and sixteen shards then make 24 pairs where they made 160, for every bureau, with no new message or setting. Her second choice is still drawn at random, so a dead instance's
clients spread over all the others. Having each instance offer its own few shards in its leases would have ended a session at each change of bureau. The pairs are counted in a unit test;
in a running network [this was not enough](ten-times.md#what-grew-with-the-square).
