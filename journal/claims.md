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
