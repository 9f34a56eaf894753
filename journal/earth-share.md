# How much of the machine the Earth gets

**Problem.** At scale 1, `fenwater-uneven` proved 19,000 a second at best, and often 6,000. The Earth was charged 12.6 cores, and held 18 of 32 with the relays. The aim was 6.

**Decision.** The workers still poll, and have no tick. A world with many endpoints gives them fewer cores, and a relay no longer takes its worker's core by waking.
The Earth is now charged 8.0 to 8.6 cores, of which 6.1 to 6.3 are work, so the aim is missed. The run proves 22,700 to 24,100 a second.

## The floor

The guess was 30 µs a packet, most of it switching tasks. But five of the 12.6 cores were polling with nothing to do, and a packet took 17 µs.
A worker that was always behind, and so moved 32 packets a turn, still took 15.5 µs. Batches therefore have a tenth to give.

This is a profile of one worker with a tick of 200 µs, in `fenwater` at scale 0.05, on a busy machine. It has 1,685 samples.

| Part | Share |
|---|---|
| Releasing the locks under which the kernel wakes a receiver or sets a timer | 27% |
| Finding a link or a trail in its table | 4% |
| Reading frames | 3% |
| Switching tasks; 8% or so with no tick | 3% |
| Finding nodes by address; the queue by due time | 2% each |

The rest is flat, and mostly the kernel's loopback UDP. The Earth's own code is about a fifth, so the floor is about 13 µs for as long as packets pass real sockets.
That is 4.6 to 5.3 cores for 350,000 to 410,000 packets a second. A core must also be partly idle to be punctual: with 2.6 cores spare p99 was 0.4 ms late, and with 1.8 it was 33 ms.
Only a seam in shared memory could go much lower. It would also take the nodes' own system calls away, and so flatter every figure of theirs.

## Ticks, sleeping and lending

`bench/world.py fenwater-uneven --seed 9417 --duration-s 10 --warmup-s 50` on 32 quiet Zen 3 cores, in a release build without link-time optimisation. Each row is one run of commit `5034bd9f`, which has all these designs.
After the first row, relays run under `SCHED_BATCH`. In the two that lend, workers and relays have the highest ordinary priority, which needs root.

| Workers | Tick, µs | Cores lent to | Proved and saved a second | The Earth's cores | Its work, µs a packet | Late at p50, p99, in µs |
|---|---|---|---|---|---|---|
| 18 that poll | | | 5,999 | 11.2 | 17.1 | 8; 5,793 |
| **14 that poll** | | | 19,310 | 7.6 | 17.7 | 32; 1,448 |
| 14 that sleep | 200 | | 18,603 | 6.3 | 16.3 | 181; over 32,000 |
| 14 that sleep | 100 | Replicas, planners and the judge | 17,516 | 6.3 | 16.2 | 181; 16,384 |
| 14 that sleep | 200 | Clients and endpoints too | 16,794 | 5.5 | 19.8 | 128; 4,096 |
| 12 that sleep | 200 | | 35 | 5.8 | 15.5 | 0.8 s on average |

A tick comes near the aim of 6 cores, and proves less, so it was dropped. The first row shows the real fault: the other 14 cores were full while the Earth's had five to spare.
A hundred endpoints take 5.6 cores, and the split had been settled on a world with fifteen.

In the last row nothing proved for 68 s after the load began, and most offers were refused for want of a lease or a planner. The cooperative's calls were waiting in one queue with the relays' cells, as in life they would not. A worker now delivers calls first.

## What was kept

The same command on seed 9533, which nothing was tuned on. `75e73ad0` and `86e3f311` ran in turn. Every run here and above kept every promise.

| | Proved and saved a second | `Busy`, in % | The Earth's cores | Spare | Late at p99, in ms |
|---|---|---|---|---|---|
| Before | 5,617; 6,565; 6,250 | 18; 20; 19 | 10.8; 11.4; 12.0 | 4.7; 5.6; 6.1 | 2.0; 2.9; 0.7 |
| 14 workers, calls first, and three threads for all echo services | 19,659 | 4.6 | 7.7 | 1.5 | Over 32 |
| And relays under `SCHED_BATCH` | 22,745; 24,066 | 0.6; 0.8 | 8.0; 8.6 | 1.8; 2.6 | 33; 0.4 |

The split gives most of the gain. That of `SCHED_BATCH` rests on one run against two.
The echo services had 13 threads, each of which polled all its sockets at every turn. With three threads and epoll the runner takes 1.2 to 1.5 cores, where it took 1.5 to 1.8 in the other sitting.
Delivering calls first was not measured alone. Worlds with under 16 endpoint instances keep their 18 workers, and were not run again.

## The slow first run

The guess was that a new virtual machine pays for touching its memory for the first time. It does: touching 96 GiB beside a build took 16 processes 33 s.
But the first run was still slow after that, and in the second sitting all three runs with 18 workers were. So the slow runs are a state, in which about 85% of packets are not payload and the ends' cores stay full.
A first run may only be likelier to tip into it. No run with 14 workers did, but none of those was a machine's first.

## The relays' standing costs

The Earth and the relays together were charged 0.3 cores more than the 14 that they hold. That bounds all relay threads that run elsewhere: 6,064 that reread `network.toml`, and 64 landmarks' surveys. It is 1% of the machine, so they were left.
Reading that file in the packet loop would let a hung disk stop cells.
A surveyor cannot sleep through its answers and go by the kernel's stamps, since a fifth of each wait is added to the RTT in case the wall clock slews.

## What is left

Replies are still 5 to 7 s late at p99, nearly all of it before the offer leaves. In the best run the median was 4.6 ms, and the ends' 18 cores were 85% busy.

## Moving cores to the fuller side

In a cold start the Earth polled for nothing on 3 to 4 cores while the ends' threads queued. So a build moved whole cores between the two sides, one a second at most, to even out their spare shares.
A worker that lost its core sent its relays to the others and slept. It is the commit "Move whole cores between the Earth and the other nodes, to the fuller side".

`bench/peak.py cold --seed 4127 --duration-s 40 --pings DIR` at full size, one run each, in one sitting:

| The Earth's cores | In time a second | Late on average, in µs | At p99 |
|---|---|---|---|
| **14** | 8,864 | 121 | 1,024 |
| From 9 to 14, as the load went | 8,839 | 1,749 | Over 32,000 |

It was dropped. The load swings within seconds, so a core that had just gone was soon missed, and the Earth was full for a second or more each time.
The guess that the ends lacked cores was also partly wrong: 2 to 4 of theirs were idle even while dozens of their threads waited.

The Earth's own code is under a third of its 16 µs a packet, and no function has over 3%. So fewer packets are what will make it cheaper.
