# Whether the Earth should sleep and lend its cores

**Problem.** In `fenwater` at scale 0.3 the Earth was charged 175 CPU-seconds, and all nodes together 80. At scale 1, `fenwater-uneven` does not fit on 32 cores, of which the Earth and the relays hold 18.

**Decision.** The workers still poll. Sleeping made packets later, and with the same number of workers it proved no more. Only the count of lateness in steps was kept. The losing design is commit `6d0a56b9`.

## The roofline

A polling worker is charged its whole core, less what its relays use. Thirteen workers for 15 s are 195 CPU-seconds whatever the load, which explains the 175. The report's `spare_s` is the part with nothing to do.

| One packet at scale 1 | µs |
|---|---|
| The Earth, less its spare time | 17 to 19 |
| All relays, with the landmarks' surveys, for each packet delivered to anybody | 20 to 22 |
| [A C program's hop](polling-lanes.md#what-a-hop-must-cost), both sides, on another machine | 18 to 24 |

So a hop is within about twice its floor. A profile of a sleeping worker was 80% kernel: about 25% switching tasks, and 15% releasing the locks under which it wakes a process or sets a timer. The largest look-up, of a link, was 2%.
The workers' 18 cores carried 350,000 packets a second with five to spare, so they would be full at about 480,000. That is 14 for each of 33,300 offers.

## What was tried

A worker slept until shortly before its next packet was due, and was woken only for a packet that it would have slept through. Workers and relays took real-time priority, so that other nodes could use the gaps on their cores.

`fenwater` at scale 0.05 on four cores of a machine that was busy with compilers, in the development profile:

| | The Earth's cores | Late at p50, p99, in µs |
|---|---|---|
| Polling, at real-time priority | 1.74, of which 1.37 spare | 1, 64 |
| Waking 8 µs early | 0.66 | 23, 128 |
| Waking 20 µs early, twice | 0.65; 0.75 | 8, 91; 23, 181 |

At scale 0.1, which overloads four cores, lending proved 1,749 a second against 749. I took that for what scale 1 would do, and was wrong.

`bench/world.py fenwater-uneven --scale 1 --seed 9417 --duration-s 10 --warmup-s 30` on 32 quiet cores, in a release build without link-time optimisation. Every run kept every promise.

| Workers | Who else may use their cores | Proved and saved a second | The Earth's cores | Late at p50, in µs | At p99 |
|---|---|---|---|---|---|
| 18 that poll | Nobody | 4,946; 6,255 | 10.9; 11.5 | 11; 6 | 2,896; 1,448 |
| 18 that sleep | Replicas, planners, surveys and the judge | 5,713; 5,466 | 8.3; 8.4 | 23; 23 | 2,048; 512 |
| 18 that sleep | Everybody | 2,128; 3,609 | 7.7; 7.9 | 23; 16 | 1,448; 362 |
| 12 that poll | Nobody | 0 | 5.6 | Over 32,000 | |
| 13 that sleep | As in the second row | 13,385 | 6.3 | 64 | 32,768 |

Sleeping costs 6 µs a packet, so it freed three of the five spare cores. Both runs of the second row also had a gap of 17 s or more in saving, which was not explained.

The last row is one run, with an Earth that was 1.4 ms late on average, so it was not adopted. It does show where the loss is. In the first three rows 87% or more of the packets were not payload, and a sixth to a third
of all offers were refused for want of a planner. In the last, 65% were not payload, and 0.7% were so refused. The likely reading is that only that run got through the clients' start. A longer warm-up was not tried.
