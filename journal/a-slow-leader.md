# A slow leader cost more than a dead one

## The problem

A leader hands over when it is unfit. One whose links take 300 to 600 ms more is fit, and keeps its majority. Every lease and every opening then pays that delay several times.

Two reporters sent a message every half second, on a network of namespaces with three replicas of each group. The leader's host got the fault for 25 s.
These are single runs of debug builds on three busy cores, so only the large differences mean anything.

| Leader | Fault | 0.8.0: median, longest wait, failed | With the change |
|---|---|---|---|
| Log | Dead | 0.4 s, 1.8 s, 0 | 0.4 s, 2.6 s, 0 |
| Log | 300 ms | 4.3 s, 17.1 s, 1 of 8 | 0.5 s, 1.7 s, 0 |
| Log | 600 ms | 0.5 s, 5.5 s, 0 | 0.4 s, 2.5 s, 0 |
| Directory | Dead | 0.5 s, 3.6 s, 0 | 0.5 s, 2.1 s, 0 |
| Directory | 300 ms | 10.8 s, all 25 s, 3 of 4 | 0.4 s, 5.2 s, 0 |
| Directory | 600 ms | 10.1 s, all 25 s, 4 of 5 | 0.5 s, 2.7 s, 0 |

## What was built

Every voter times a round trip to a majority five times a second, and its reads of the witnesses. The leader hands over once, twice running, another's sum is lower by 200 ms and by a third.

- A fixed limit was passed over. A group whose replicas are all 200 ms apart must keep its leader.
- An heir gives the slower of its last two times, and the leader takes its present one. So a network that slows down as a whole moves nothing.
- A leader that is slow from load passes that load on. So each further hand-over within two minutes needs twice as many soundings.
  At first the second one did too, and there was a pause between soundings. A host that was slowed twice then took 2.4 s to hand over, and sends waited 4.4 s.

It costs each replica ten small calls a second in a group of three.

## The same kind, at the witnesses

After `replace-witness`, those that stayed first looked for a rival set, which waits 2 s for the dead one. Nobody served meanwhile. They now try to join first.
A far witness was also left unsealed until the next announcement, since the calls still under way were dropped once a quorum had answered. Those now go on, and the command waits for every witness that answers.
The slowest message of such a replacement then took 0.6 s, against 0.4 s before it began.
