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
