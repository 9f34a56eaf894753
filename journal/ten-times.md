# Ten times the load

## The problem

[An earlier run](common-clock.md#on-a-new-seed) of ten times the load lost seven points of share, had a p99 of 635 ms, and took 12.6 times the cores. It left
three questions: what grows with the square, why `ProbesFail` refused 11% of offers, and what stalls the link between hosts. The aims are to stay within
2 points, on 10.5 times the cores, with a p99 under 20 ms.

## What grew with the square

The network of scale 10 ran on 13 hosts with a thirtieth of its clients, so that little but standing costs was left. Its planners kept 9.5 cores busy and its endpoints 7.8,
against 1.3 and 3.9 for all of scale 1. A profile showed that the feedback, which had been blamed, was a small part.

| Term | Found by | Now |
|---|---|---|
| Planners times timings times places. A timing rewrote every pair of places in two areas, and a fit that moved by microseconds rewrote all. | Profile: most of a planner's time | A link is rewritten once a second, unless it moves notably. |
| Instances times relays. Each instance hashed and sorted all relays at every snapshot. | Profile: a third of an idle instance | It does so when an answer names a changed relay, or after a millisecond for each relay. |
| Instances times planners, in connections | Reading | A bureau's instances divide the planners. Each calls three. |
| Instances times shards. Picking both by her key had not mended this, since clients change instance. | The census: 16 shards of 20 | An instance saves such a client's runs to its own two. |
| Leases times nodes. Each lease scanned the roster for the open shards. | Profile | The roster keeps an index. |
| Planners times feedback | Reading | Past 1,500 a second, planners hear a sample. |

Two terms remain, on purpose.

- **Every planner follows every relay.** Giving each a slice would tell a relay which tenth of the reporters it serves, and would thin out the rare places that tight circuits need.
  The directory's cap on relays bounds it.
- **Every instance and log replica holds the whole roster.** Looking clients up on demand would put the directory on the path of every failover, and of saving, which now goes on without it.
  It costs memory and not time: an instance has 115 MiB at scale 10, and 36 at scale 1.

Keeping feedback within each group of planners was not built. Each group would have to find every spoiler for itself.

## What would cap a hundred times

`bench/growth.py` simulates each whole network with 6,000 of its clients. The figures are for one node, and the last column is drawn on from the two before it.

| Scale | 1 | 3 | 10 | 20 | 100 | Limit |
|---|---|---|---|---|---|---|
| A client's contacts, kB | 2.3 | 4.0 | 10 | 19 | 79 | **One control message, at about scale 37** |
| The roster at an instance or log replica, MB | 2.2 | 6.7 | 23 | 48 | 267 | **One reply, at about 52** |
| Cells a second at the busiest landmark | 1,837 | 7,540 | 22,315 | 29,455 | Too noisy to draw on | **Its capacity, at roughly 65** |
| Timings a second at a planner | 4,028 | 5,085 | 7,309 | 10,933 | 27,848 | |
| A snapshot, MB | 0.9 | 1.5 | 2.7 | 3.8 | 8.3 | |
| Calls a second at the directory | 75 | 109 | 214 | 364 | 1,250 | |
| Its news, kB a second | 9 | 22 | 48 | 92 | 426 | |

An instance's cells, planners and shards, a shard's receipts and a planner's requests stay flat. Only the first limit has been lifted:
an instance now sends a client about 256 instances in all, at even steps through each bureau's, so that her own is still in her slot. That is under 20 kB for any number of instances. It is checked in a unit test, since no world goes past scale 20.

The roster's limit stands, and by arithmetic a far instance meets another first: a call carries 2 MiB for each RTT and has 10 s, which at 300 ms is 70 MB, or scale 30. A higher limit would mend neither that
nor each instance's memory. Pages would have to be reconciled with the events between them, in the code that leases rest on, and were not built.

## The 11% of `ProbesFail`

The suspect was a link's time taken from two pings, which a stall on the nearer makes too short. It was wrong. The sign to look for was that `NoWayAround`, which is pure geometry,
had nearly vanished. Jitter of up to 3 ms did not move it in the simulator, nor did taking up to 10 ms off a quarter of those samples. Using their median changed no share by more than 0.6
points in a dozen pairs of runs, and was dropped.

Then two runs at scale 10 that differed in their keys gave 0.01% and 0.70% of `NoWayAround`. A planner's table holds 2,048 places, and 18,000 relays have about 2,100. Whoever was listed last joined the
nearest place, however far off, and keys decide the order. When that was a landmark, its links were predicted from one spot and its limits from another. So planners offered circuits that could never
prove, in place of real ones. The earlier run with 18,184 relays on ten hosts was probably just lucky in its order.

Now landmarks always get their own place, and volunteers share one from farther off as the table fills.

In the simulator, on the network of scale 10 with 12,000 clients, that gained 0.1 to 0.3 points on each of four seeds. `NoWayAround` rose on two of them, from 0.27% to 0.78% on one.
On real hosts it is now 0.9% at scale 1 and 0.8% at scale 10, and `ProbesFail` is 0.9% and 1.4%. The run that had 11% was not repeated, so this fault fits its signs, but is not shown to be all of its cause.

## The stalls between hosts

Each worker of the Earth logged its longest turn, and each bundle's time in transit. The stalls of up to 11 s were single turns. A worker emptied its own socket before it read the other hosts', and
its relays refill that socket as fast as it delivers. It now reads both in every turn.

What is left is the real network. These virtual machines reach each other through tunnels over TCP, which took over a core on each host. A bundle's transit averaged 1 to 2 ms on 13 hosts, and 2 to 7 on 130, with
spikes of tens. A fifth of all hops are shorter than that. In the simulator, 1 ms of jitter on each link costs 13 points, and 2 ms cost 25.

| Scale 1, one run each | Proved | Overhead at p99 |
|---|---|---|
| Seven hosts of 8 cores, before the mend. The Earth's cores were full. | 51% | 9.9 s |
| Ten, gathering for half the delay past 1 ms, three runs | 70%, 78%, 78% | 2.5 s, 205 ms, 47 ms |
| Sending sooner: past 4 ms | 72% | 5.4 s |
| Not gathering | 68% | 1.8 s |
| **Gathering for half the whole delay, in smaller bundles**, two runs | 80%, 79% | 17 ms, 73 ms |
| Twenty hosts of 5 cores | 77% | 803 ms |
| Those, each holding one region of the world | 75% | 7.7 s |

Runs of one setting differ by as much as neighbouring settings do, but more datagrams were always worse. Regions halved the median overhead. But where planners put the load is hard to foresee,
and one host got over twice its share.

As a diagnosis only, a changed program dated each packet that the real network had made late back to when it was due, at ends and at relays. That moves the stamps that proofs rest on, for the lab alone,
so it is no part of the product, and its shares are not the product's figures.

| Before places were mended; release build, seed 31 | Proved | Overhead p50, p99 | Nodes' cores |
|---|---|---|---|
| Scale 1 | 78.9% | 2.5, 73 ms | 15.7 |
| Scale 10, with the directory leader's host destroyed | 57.4% | 9.9, 2,867 | 161.8 |
| Diagnosis, scale 1 | 82.8% | 1.7, 24 | |
| Diagnosis, scale 10 | 73.9% | 16.5, 881 | 151.7 |

So lateness cost about four points at scale 1, and sixteen at scale 10. The diagnosis cannot excuse all of it, since never-twice waits for real exchanges with the ends.

Both runs at scale 10 also broke P3, with millions of receipts unread. A hundred editors read the log at once, and up to nine replicas deadlocked: a read held a lock while it waited for the threads
that wanted it. Another trial, with twenty shards on three hosts, showed every instance walking on to every shard when all were slow. Both were mended.

## On a new seed

`bench/split.py --seed 907 --warmup-s 50 --duration-s 40`, one run each, on one release build. Replica hosts had 4 cores and the others 8. The directory leader's host was destroyed
18, 29 and 19 s into the scored time, and its CPU time is missing from the sums. The last column came first, and had too few hosts by mistake.

| | Scale 1 | Scale 10 | Scale 10, crowded |
|---|---|---|---|
| Hosts | 13 | 130 | 100 |
| Proved and saved, of offered | 76.4% | 55.9% | 39.1% |
| A second | 25,512 | 186,522 | 130,377 |
| Overhead p50, p99 | 3.0, 877 ms | 11.0, 1,843 ms | 20.0, 3,342 ms |
| Nodes' cores | 16.1 | 164.9 | 158.3 |
| Of those, planners | 0.7 | 17.7 | 19.6 |
| CPU a round trip | 602 µs | 793 µs | 1,011 µs |
| The wire's mean lateness | 0.7 ms | 1.7 ms | 3.1 ms |
| Longest gap in saving | 176 ms | 168 ms | 198 ms |
| Promises | All held | All held | All held |

The share and the p99 miss their aims widely, and the share falls by far more than the earlier run's seven points. The cores are 10.3 times those of scale 1,
but for 7.3 times the proofs, so that aim is not shown to be met either. Planners took 27 times the cores. Clients switched circuits 18 times as often, which may be why.

The share follows the wire's lateness, and not the fault: it was as low before the host was destroyed. Other tenants took 1.1% of the median host's time at scale 10, and 20% of the worst.
[The simulator accounts for that](late-wire.md), and [the planners' cost](planner-cost.md) has since been cut.
