# How long claims gather

**Problem.** A claim and its saved notice each cross all four links, so sent by themselves they double a round trip's packets. A reporter who sends
about once a second seldom has a data cell leaving just when a claim is ready. The aims pull apart: receipts saved within 600 ms, and 450 µs of CPU a round trip.

It showed when stages made a fifth more round trips prove. `fenwater` at scale 1 then needed more packets than the 32-core machine can carry, about 550,000 a second,
and once packets are late, circuits are rebuilt, which takes more. Both designs were built, and ran on seed 530 without link-time optimisation, one run each.

| Claims gather | Commit | Proved and saved a second | Packets a second | CPU a round trip | Reply overhead, p99 | Reply to saved, p99 |
|---|---|---|---|---|---|---|
| While they are still saved in 480 ms; 2 s on a crowded route | 5c5b5b6 | 15,463 | 524,000 | 1,049 µs | 11 s | 28 s |
| 2 s, unless somebody waits for the receipt | | 27,835 | 378,000 | 475 µs | 4.5 ms | 2.3 s |

The second was chosen, and is the one client everywhere. Nobody waits for the receipts that it delays: a lone `send`, a closing session, a caller who awaits
each receipt and an Unproved round trip all leave at once. A client that is killed loses up to 2 s of unsigned claims, where it lost half a second; its
session shows as unclosed either way. A dead shard is noticed later, so its patience fell from 3 s to 2.6, and the gather was then cut to 1.8 s, so that she moves within 4 s.

- **Not built: gather only after meeting a queue.** The network would then sit at the edge of overload, where tight proofs fail. And on lossy last miles the
  short gather missed 600 ms anyway (1.6 s at p99 in `fenwater-internet`), since over 1% of claims or notices are lost and sent again.
- **A wrong guess.** The collapse was first put down to the cold start, and dialling and time-outs were made gentler for it. That helped recovery, but packet
  counts over time showed a quiet start, and saturation from the first second of load.

## The curve, and a third design

In the simulator, `fenwater` at scale 0.05 on seed 7, one run each. The packets are all kinds on all links, for each round trip sent; payload is 8.3 of them.
In the third design the endpoint also lets every notice wait for a reply to ride on.

| Claims gather, in s | Notices wait | Packets | Reply to saved in ms, p50 | p99 |
|---|---|---|---|---|
| 0 | | 20.8 | 153 | 410 |
| 0.2 | | 17.8 | 297 | 594 |
| 0.3 | | 17.2 | 369 | 688 |
| 0.45 | | 16.6 | 481 | 827 |
| 0.9 | | 15.7 | 717 | 1,253 |
| 1.8 | | 14.9 | 1,106 | 2,130 |
| 3.6 | | 14.3 | 1,663 | 3,867 |
| 0.15 | 0.3 | 16.8 | 455 | 754 |
| 0.3 | 0.15 | 16.8 | 457 | 762 |
| 0.3 | 1.5 | 15.1 | 659 | 2,015 |
| 0.9 | 0.9 | 14.5 | 1,020 | 2,023 |

So 600 ms takes 19% more packets than 1.8 s of gathering, which has only 5 to 13% of the CPU to spare. At the same p99, a waiting notice gains 0.5 packets at 2 s, and next to nothing near 600 ms.
Since then, only the notices of busy clients wait.

**The cause is that most clients send seldom.** In that run's history, take a client who knew the future, rode on every data cell that left in time, and
covered as many claims as she could with each other cell. To be told within 600 ms she would still need 0.32 cells of her own each way for a round trip, or 2.6 packets, where the 0.2 s row
spends about 4 on claims and notices. So even that schedule would leave two fifths of the gap, and no real one comes near it.

## A fourth design: quick until packets are scarce

It is in commit 6d28842, and [was taken out again](#why-it-was-taken-out). The curve above gave every client one gathering time, so the farthest set the p99 and the nearest paid for it. Counting each cell's reason in the simulator showed what is paid, for each cell of payload:

| Cells of their own | Gathering 1.8 s | By each client's own deadline |
|---|---|---|
| Claims | 0.18 | 0.41 |
| Saved notices | 0.24 | 0.52 |
| Never-twice trailers | 0.17 | 0.17 |
| Leases, pings, probes and plans | 0.13 | 0.13 |
| Claims for each signature | 3.1 | 1.9 |

In this design a run leaves when the client's own measured time to save would make it late. `fenwater` at scale 0.05 on seed 7, one run each; the packets are control packets for each round trip, of about 14 in all:

| Aim in ms | Rides on a data cell after | Notices wait | Packets | p99 in ms |
|---|---|---|---|---|
| As before | Two thirds | 0.5 s | 3.09 | 2,195 |
| 570 | At once | | 5.98 | 573 |
| 570 | A third of the time | | 5.36 | 573 |
| **570** | **Two thirds** | | 5.16 | 573 |
| 570 | 85% | | 5.21 | 573 |
| 570 | Two thirds | 0.1 s | 5.17 | 573 |
| 570 | Half | 0.2 s | 5.18 | 594 |

So the deadline costs 2.1 packets where one time for all cost 2.9, and the client who knew the future would still need about 1 more than before. Riding early is a loss, since that request's own claim then needs another
run. Waiting notices gained nothing at this pace. On four worlds at scale 0.3 the share moved by 0.0 to +0.2 points, and the p99 was 561 ms in each.

Claims still gathered for 1.8 s where those packets would cost proofs. Each cause was tried by itself:

| Cause of thrift | What it gains | What it costs | |
|---|---|---|---|
| The plan says that the route is crowded | `surge` at scale 0.3, simulated: 80.3% with it, 78.5% and 79.0% without, and 81.3% before | In a world where over 1% of receipts pass such a relay, the p99 is 1.4 to 1.7 s. Two of six simulated worlds were so. | Kept: proofs come first |
| One queue of 12 ms, or the allowance being in force | Nothing measurable | On a busy host 0.9% of receipts were late for that alone, and the p99 was 0.59 to 1.2 s | Dropped |
| A queue or slow log that comes back, for a spell that doubles | On an overloaded machine nearly all clients turn thrifty, and in one run that ended the overload | 4 ms of p99, simulated | Kept |
| The first 8 to 24 s of every client | 20,293 and 25,338 a second on the machine below, against 19,525 and 19,154. Too few runs to tell. | Every short session's receipts | Dropped |

**The price.** The log checks 1.7 times as many signatures, and a receipt takes 56 to 63 bytes in place of 40 to 47. And a machine that could only just carry the lab's whole network no longer can. A 32-core one, two generations old,
ran `fenwater` at scale 1 in the development profile. Always gathering for 1.8 s, it proved 27,213, 27,384, 20,646 and 9,575 a second in four runs. With quick claims it proved 23,493, 19,525, 19,154 and 9,641. The lowest of each had a host that withheld time.
There the clients, endpoints and log share 14 cores, and the log gets none when they are full. Thrift comes only after the queue, and the back-offs that the queue has caused outlast it.
It was first chosen all the same, on the guess that newer machines had the room. In a crowd it was then helped by [two more messages](shedding.md#the-shed-had-the-rest-shed).

Three tests failed on the way, and each showed an older fault that the new timing had only uncovered. Two runs that were late for one cause counted as two stalls. The standby took over after the other circuit's time-out, which the
queue itself had lengthened. And a queue at the endpoint was charged to the budget once for each circuit, so that she refused offers for 26 s after it had gone.
Those mends stay.

### Why it was taken out

With real processes it met 600 ms once: 586 ms at scale 0.15. At scale 1 it never did, since some queue always came back, and it cost proofs. These are release builds.

| | Quick | Gathering for 1.8 s |
|---|---|---|
| `fenwater` on one 32-core machine, seed 8101: Proved and saved a second | 26,141 | 27,720 |
| Reply to saved at p99 | 2,146 ms | 2,212 ms |
| CPU a round trip | 546 µs | 489 µs |
| `fenwater-meetable` there, seed 8115 | 21,497 | 28,039 |
| `fenwater-internet` there, seed 8111: reply to saved at p99 | 2,130 ms | 2,376 ms |
| An hour of `fenwater` on 13 hosts: reply to saved at p50 and p99 | 541 and 1,925 ms | |
| The log against etcd; the quick figures are in the development profile | 9.7 and 10.8 times | 15.4 to 16.4 |

That machine's speed was the wrong guess. It took 8 µs for a relay's packet when the design was chosen, and 15 to 17 two hours later, with the same code. So the median was halved and the p99 was not, for a seventh more packets.
The lab runs the log and the planners behind everything else. At ordinary priority, three runs on the older machine proved 25,186, 27,471 and 19,511, against 19,366, 21,771 and 27,073: no clear gain, although receipts no longer waited half a minute. That was left as it is.
