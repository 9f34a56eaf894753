# Storms

**Problem.** On 8 cores, `storms` at scale 0.1 needed 22 s to get over a freeze of 2 s, and 35 to 50 s after a burst of eight times the load.

## What held the rate down

A throwaway build counted each client's cells, refusals and states by the second. The machine carried about 8,000 cells a second, and the usual load was 3,300.

| In the second after the freeze | |
|---|---|
| Payload that had piled up, and left at once | 5,000 cells |
| Queries, probes and pings about it | 31,000 cells, and 6,000 creates |
| The queue | Over a second, for ten seconds |
| Live circuits taken for dead in the next six seconds, since a nearer hop answered first | 4,200, new ones included |

Clients then sat out up to 18 s of quiet after one late answer, and 26 s of back-off. In the burst, half of what was sent was Unproved, 200 to 400 circuits were stopped each second, and ten seconds of held
offers were still leaving after it had ended. Planners' penalties were a small part: about 30 clients of 3,000 stayed refused.

So the back-offs were a symptom. They follow the loss of a circuit, and the circuits were lost to traffic that nothing counted. The simulator cannot show any of this.

## Designs

Seed 641, in the development profile, one run each. The same machine's speed varied by a sixth from run to run, so only large differences mean anything. The usual rate is 2,570 a second.

| | Back after the freeze | Proved a second in the burst | Back after it |
|---|---|---|---|
| As before | Over 16 s | 1,800 to 4,300 | Over 16 s |
| A limit on messages alone, and new circuits sit out a queue too | Over 14 s | 1,400 | Over 14 s |
| One allowance for probes, claims, leases and set-up as well, from the first late answer | 2 s | 2,050 | Over 14 s |
| From the first overdue answer, with queries held and counted | | 5,040 | 5 s |
| Only for a client that has sped up, and rising slowly from 1.5 times her rate | 1 s | 5,490 | 1 s |
| With no notice taken of the program's own stall, in several builds | From 1 s to over 14 s | | |

- **Limiting messages alone** left the room to probes: 3,000 a second kept the machine full at two thirds of its usual payload.
- **Waiting for a late answer** is too late. At eight times the load the queue grows by 2 s a second, so no answer comes, and 25,000 cells asked after them.
- **Holding every client's messages** cost a lossy link its tail: the reply overhead's p99 in `fenwater-internet` went from 10 to 64 ms in the simulator. So messages wait only if she has sped up, or hears nothing.
- **Holding only clients that had sped up** collapsed on a fuller machine. The thousand slowest never show it in time, and each built a third circuit and dialled. So all else waits for anyone who meets a queue.
- **Starting at 1.5 times her rate** gave a flat 5,600 to 6,500 from the third second where the machine could carry that, and 3,400 to 4,000 at scale 0.14, where it could not. Starting at 1.2 and rising faster gave 6,500 there. That was chosen.
- **Slowing down when the log is slow**, or when a claim comes late, held the rate at its floor, and did not get the log its processor back.
- **Slower probes and a later third circuit** while nothing answers were built. The allowance does the same, and they lengthened the longest hold after a relay's death, so they were taken out.

- **Holding the excess for a second** cost a turn and a timer for each of 23,000 offers a second. The clients took a core more, the log got none for twelve seconds, and its catching up kept the machine full
  after the burst. Refusing the oldest as each new one comes took the return from over 14 s to 1 s.
- **Pacing on crowded routes** cost `surge` two points, and `surge-3x` two of its fifteen. Their relays shed for themselves, so those queues are now ignored.

## On seeds that nothing was tuned on

`bench/world.py storms --out DIR`, and then `bench/storms.py DIR`, on 8 cores in the development profile. Half the cores poll for the Earth. The other four, which run the ends, the log and the judge, fill first.

| Scale, seed | 0.08, 714 | 0.1, 711 | 0.1, 712 | 0.12, 713 |
|---|---|---|---|---|
| Busy: those four when calm, and all eight over the run | 56%, 43% | 68%, 54% | 66%, 52% | 66%, 51% |
| Back to 95% after the freeze | 1 s | 2 s | 1 s | 1 s |
| After the burst | 0 s | 1 s | 1 s | 4 s |
| After 45 s without the directory | 1 s | 1 s, and a 3 s dip 38 s later | 1 s | 1 s |
| Proved a second in the burst, over the usual rate | 2.2 | 1.7 | 1.4 | 1.1 |
| The burst's lowest second, of its highest so far | 100% | 82% | 100% | 97% |
| Of its highest at any time | 34% | 19% | 19% | 23% |

**The burst's goodput is not steady**, in either design. Its first second is lost: what leaves before anybody can know of the queue is Unproved. It then rises, and its last second is inflated by offers that are served afterwards.
The flat design's lowest second was 37% of its highest. The 79% before came of serving early offers up to 10 s late. **A burst also proves less than it did**, where the machine has room: the released program proved 2.7 times
its usual rate in one, and lost about 40% of that gain afterwards.

**A fuller machine still misses.** At scale 0.14, with those four cores 73% busy, the return took 13 s. The offers alone fill them, the lab runs replicas at the lowest priority, and the log then has ten seconds to catch up.
Whenever they are full, a quarter of round trips are 50 to 250 ms late although the Earth has cores to spare. The guess is that a worker waits for a lock that a starved thread holds; it was not tested.

From cold at scale 0.2, about 80% busy, the first seconds proved 45% to 75% of the full rate, which came after 15 to 20 s, on two seeds. The old client in the same profile fell to 14%, and had not recovered after 30 s.
Its released build, which is faster, had the full rate at once.

## What each part is worth

In the simulator, one run each, as the story's share in `surge` and `surge-3x` at scale 0.5 on seed 14. Runs differ by a point or two in `surge`, and half a point in `surge-3x`.

| Removed | `surge` | `surge-3x` | |
|---|---|---|---|
| Nothing | 80.8% | 14.5% | |
| The least wait between tries in a crowd | 72.4% | 13.6% | Kept |
| Avoiding a full relay for 3 s | 78.5% | 13.2% | Kept |
| Tolerant circuits | 79.5% | 11.8% | Kept |
| Weights for kinds of failure, in the debt | 79.2% | 13.3% | Kept |
| Letting an old circuit's backlog out more slowly | 80.7% | 13.3% | Kept |
| Telling a queue from other lateness on a new circuit | 80.2% | 14.2% | Kept: on a full machine it spares relays the blame |
| The allowance, as it then was | 82.0% | 14.3% | As it is now, the shares are 84.0% and 15.4%; before it, 76.5% and 13.7% with an older planner |

The allowance replaced the long quiet after a late answer. A dial's wait of 20 s went too: its three creates already span 8 s, so a client is back within 4 s of her bureau, for 4 packets a second.

So there are more mechanisms than before, and not fewer: all but one of those that were tried without cost something measurable. The client and the planner have 336 named constants, against 296 in 0.4.0 and 216 in 0.3.0.

## Release builds side by side

On two 8-core machines, 0.4.0 was back from the freeze after 34 s at scale 0.1 (seed 7021), and not at all at 0.14 (seed 7024), nor from either burst. This design took 1 s and 22 s, and was back from the first burst in 1 s.
In those bursts 0.4.0 proved 4,619 and 5,383 a second, and this 3,571 and 2,210. At scale 0.16 (seed 7023) this design had only 30% of offers proved before the first storm.
`fenwater` at scale 0.2 (seed 7051) overloads such a machine in mid-run: 0.4.0 fell to nothing for over 20 s, and this to a half and to two thirds in two runs, and recovered by itself.

A 32-core machine of the generation before is overloaded by `deaths` (seed 7014) and `fenwater-meetable` (7015) at scale 1, which at first looked like a regression. Side by side there, 0.4.0 proved and saved
1,855 and 12,123 a second, and this design 23,837 and 17,190.

## An allowance that follows the queue

**Problem.** The allowance above grew by the clock, whatever had cut it. So a lone batch that met a hiccup was paced for half a minute and refused, and a burst left most of a machine's room unused.

Now a queue cuts the rate by its length, and adds to a *caution*: the time in which answers that meet no queue raise the rate e times. Each such answer takes a twentieth off the caution.
Messages are refused only after a second queue. In the client's own test, 50 messages a second that meet a hiccup of 40, 100 or 300 ms are never refused, and wait no more after 1, 2 and 4 s.

It was tuned with `lab sim --packets-per-s`, which puts every packet through one machine and does show the collapse. `storms` at scale 0.04 sends 14,900 packets a second when calm, and proves 1,000.
Each row is one run, with the changes above it. Figures are hundreds proved in each second of the burst, and in the three after it.

| On a machine of 40,000 packets a second | The burst | After | |
|---|---|---|---|
| As before | 2 5 11 11 14 16 17 19 19 31 | 8 10 10 | |
| Cut and growth by the queue | 3 7 12 15 20 19 18 20 20 37 | 8 9 9 | At 25,000 it stayed at half its rate after the burst |
| Fewer first cells for one who is ahead, and a floor under her usual rate | 9 11 13 18 19 19 23 26 21 30 | 7 9 9 | Kept, but for a lower threshold of speeding up |
| The excess is refused for a second after she slows, and no longer | 7 11 16 22 22 24 27 26 28 39 | 8 10 9 | Kept. The backlog had kept the machine full, and then slow clients were refused |

Against that last row, these made no difference that one run could show, and were left out: a debt for each late answer, pacing until the backlog is empty, a usual rate that is frozen while the allowance is in force, and a
threshold of speeding up that falls with caution. Taking 2.5 ms for a queue and not 6 gave a tenth more, but was not kept, since any busy host would then slow a lone client. With debts of 2 s, and growth only for clients that had sped up, lossy links lost their
probes, and the reply overhead's p99 in a small `fenwater-internet` went from 16 to 102 ms.

**The roofline.** That machine has room for about 3,500 round trips a second, at eleven packets each, and the burst settles at 2,400 to 2,900.

**The first second cannot be had.** In the burst's first 0.4 s, before any answer is overdue, 1,200 clients sent 1,600 messages: under two each. No client can tell two messages from chance, so a bound on her rise would either
let them through or hold a tenth of a calm day's messages. It was not built. Those messages, and one query and one probe for most of them, are the queue of 1 to 2 s.

**The lock was a wrong guess.** With every wait for the Earth's logbook timed, a run whose other cores were full for half a minute had three waits of over 2 ms at a worker, and the longest was 23 ms. The workers are themselves full at those times.

**Cutting for a slow log** was tried again at scale 0.17, and the log still went 12 s without saving, since the lab runs it behind everything else.

Real processes on 8 cores, seed 641, with the freeze and the burst close together. At scale 0.13 the four cores without a worker are about 70% busy when calm. At 0.17 they are 95% busy since claims became quick.

| Scale 0.13, one run each | Back after the freeze | Proved a second in the burst, over the usual | Its lowest second, of its highest | Back after it | Longest gap in saving |
|---|---|---|---|---|---|
| As before | 2 s | 1.7 | 13% | 1 s | 2.6 s |
| Following the queue | 3 s | 3.2 | 22% | 0 s | 7.6 s |

The whole `storms` world on a new seed (7101), with the final build and those cores 70% to 80% busy, was back 0 s after the freeze, 3 s after the burst and 1 s after the directory's return. The burst proved 1.9 times the usual rate.
Its lowest second was 21% of its highest, and 91% of its highest so far. The price of the higher rate is the log's: it went 20 s without saving, on cores that were full.

## A machine that stays full

A 32-core machine whose host was busy ran these at scale 1, in release builds, one run each. Its Earth's cores were three quarters full before any fault.

| Proved and saved a second | d844382, before the allowance followed the queue | With that, the quicker failover and quick claims | The same without quick claims |
|---|---|---|---|
| `deaths`, seed 8114 | 21,489 | 15,581 | 6,682 |
| Reply to saved at p99 | 30 s | 123 s | 132 s |
| `fenwater-meetable`, seed 8115 | 34,862 | 21,497 | 28,039 |
| `fenwater-meetable`, seed 8117 | 29,244 | | 16,531 |

All three were overloaded by `deaths`, but only the first got over it between faults. The last was worse than the first in all three pairs. **So this is a regression, and it is not mended.** The runs were not bisected, and the machine's speed varied.
The guess is that an allowance which finds all the room leaves none for a log that runs last. A third of the last run's offers were sent and still unsaved at its end, and two thirds of its packets were not payload.
Overdue notices make circuits seem silent, which brings probes. The shorter time-outs after a death are the other suspect. `lab sim --packets-per-s` could tell the two apart, but it has no log that starves.
