# What earlier versions measured

The first sections are of 0.2.0 and 0.3.0. Those runs were not repeated for 0.4.0, whose client, proof and log differ. They were then the only evidence about an hour's run, many machines,
planning's cost and the commands' times. The lab's clients then batched their writes, which no reporter's did. "Wire" is the simulated Earth, and
`--herding` has since been removed. On seeds 431 to 433, 0.3.0 proved and saved about 23,900 a second in `fenwater`; `69f82d8` did 1,332 to 1,889 on seeds 311 to 313.

## For an hour

`fenwater-hour` (seed 91) ran with release 0.2.0, on 32 cores of a later generation, which had more room: the nodes used 8 cores, not 12. It proved and saved 23,297 a second, 90.4% of the ceiling, with an overhead of 3.1 ms and a wait to be
saved of 2.34 s at p99. Of 85 million round trips, none was falsely Proved and no receipt was lost. The rate went from 23,700 in the first minute to 23,200 in the last, as remote clients used up their few circuits.

Halfway, both leaders and 5% of the relays died at once. The rate was 89% of its usual value for one second, 96% in the next, and then 99%; the aim is 95% within 10 s. Saving paused for 1.2 s, and replies never did.

Memory rose by 3% from the tenth minute to the last, and by **up to 10%** for one role. In MiB, for all processes of a role:

| Minute | 10 | 29 | 32 | 55 | 60 |
|---|---|---|---|---|---|
| Relays | 6,013 | 6,039 | 6,059 | 6,086 | 6,086 |
| Clients | 806 | 827 | 841 | 871 | 872 |
| Endpoints | 419 | 428 | 454 | 460 | 461 |
| Log | 455 | 456 | 452 | 495 | 493 |
| Planners | 243 | 247 | 251 | 254 | 255 |
| Directory | 101 | 88 | 91 | 101 | 100 |

On a nearly full machine, a stall of the whole network for 0.4 s costs 2 s. One of 2 s has clients give up their circuits for dead, and the rate is [still a sixth short 25 s later](lulls.md).

## On many machines

`bench/split.py --scale N --seed 211` [splits](../docs/internals/lab.md#a-run-on-several-hosts) `fenwater` for 40 s of warm-up and 40 s; these runs were of release 0.2.0. Each unit of scale has three 4-core hosts for replicas, seven
8-core hosts for the rest (under `taskset -c 0-5`), three planners and one instance of each endpoint. A replica host was destroyed in the middle of each run, and every promise held.

| Scale | Hosts | Clients, relays | Proved and saved a second | Of the ceiling | Overhead p50, p99 | Cores busy: nodes, lab | Saving paused |
|---|---|---|---|---|---|---|---|
| 1 | 10 | 30,000, 6,064 | 22,829 | 88.2% | 1.0, 16 ms | 7.6, 7.7 | 0.3 s |
| 3 | 30 | 90,000, 10,230 | 68,922 | 89.4% | 1.2, 36 ms | 25, 26 | 1.1 s |
| 10 | 100 | 300,000, 18,184 | 211,074 | 81.3% | 1.9, 635 ms | 96, 91 | 1.2 s |

Ten times the load ran on ten times the hosts, and proved 9.2 times as much. It kept **12.6 times** as many of the nodes' cores busy, against an aim of 12. Clients and relays grow in step with the load. What does not
would cap the next tenfold: each endpoint instance sends to every shard, so batches shrink; each planner takes all timings and feedback; and each instance holds the whole roster.
Of the seven points lost at scale 10, the lab's lateness explains about three. [The rest](common-clock.md#where-the-share-goes), and the stalls between hosts that make the p99, are unexplained.

## The Proved share

| World | Scale, scored time | Aim | Of the ceiling | The ceiling, of offered |
|---|---|---|---|---|
| `fenwater`, seeds 401 to 406, 408 and 431 to 433 | 1, 30 s | 92% | 92.5% on average: 92.2% to 93.1%, and once **90.2%** | 77% to 78% |
| Seed 407, with the world's own 30 s of warm-up | 1, 120 s | 92% | 92.1%; and **91.9%** with another program running | 77% |
| Seeds 411 to 414 | 0.1, 40 s | 92% | 93.7%, 94.2%, 94.2%, 93.0% | 73% to 78% |
| `fenwater-stretched`, 411 to 413 | 0.1, 40 s | 80% | 86.9%, 90.0%, 86.6% | 45%, 42%, 40% |
| `fenwater-pings`, 411 to 413 | 0.1, 40 s | 80% | 90.6%, 91.3%, 88.3% | 33%, 32%, 32% |
| `fenwater-no-landmarks`, 411 and 412 | 0.1, 40 s | | 73.3%, 73.6% | 71%, 72% |

Scale 0.1 ran on 8 cores. Of those sent, from 98.4% to 99.2% proved. At scale 1 the ceiling is a sample, which moves a run's share by up to half a point. In the run of 90.2%, a bureau
[could not confirm its place](../docs/reference/anchors.md) during a hijack, and carried nothing for about 10 s.

The ceiling trusts every relay's true place, with no radii and bare outlines, which a sound proof cannot. Most of what a better planner could add is for clients with under 1 ms of slack. Jitter spoils a tenth to a half of
their round trips, and the remote ones use up their few circuits, so a long run proves less than a short one. [The journal](share.md) has the account.

`bench/surge.py WORLD --seed N --duration-s 60` keeps the whole story of 13,333 a second, with 600 other clients. `surge` ran on 32 cores, and `surge-3x` on 8.

| | Aim | Seed 421 | Seed 422 | Seed 423 |
|---|---|---|---|---|
| `surge`: the story's share Proved | | 89.9% | 93.3% | 90.3% |
| Its worst 10 s, of what the relays could carry | 80% | 87.1% | 90.9% | 89.4% |
| Points that other clients lose | 2 | 0.8 | 0.8 | 0.8 |
| `surge-3x`: Proved a second, at 1, 2, 3 and 5 times the relays' bare capacity (`--factor` 1.333 to 6.667) | | 1,554, 1,612, 1,616, 1,640 | 1,505, 1,547, 1,573, 1,644 | 1,507, 1,554, 1,648, 1,697 |
| At 3 times, of the most at any load | 90% | 98.5% | 95.7% | 97.1% |
| At 3 times, the worst 10 s of the best 10 s | 90% | **87.4%** | **81.0%** | 90.1% |
| Points that other clients lose | | 1.1 | 0.3 | none |

So goodput does not fall with load, but it dips in time: for some seconds after the story breaks, and when the largest relay takes 6% to 11% of the capacity with it. It is about a third of the bare capacity, since six queues
must fit in the slack. [Slowing circuits down](shedding.md#slowing-down) raises it by a seventh, at other costs. In `surge` at scale 0.5 on seed 33, release 0.2.0 proved 3.6 times as much of the story as with
`--herding fastest`. [The journal](herding.md) compares all the designs.

With a tenth of the relays hostile, 0.3% to 1.0% of circuits had a hostile entry and exit at scale 1, which in each run was less than the 0.7% to 1.5% that capacity predicts.

| Planning (`planning -- costs`, seeds 401 and 402, on 8 cores of a busy machine, without link-time optimisation) | Aim | |
|---|---|---|
| All 30,000 plans from cold | 60 CPU-s | 40, 47 |
| One new key, p99 | 20 ms | 5.8, 6.9 |
| Four planners against one, as threads | 3.5 times | 3.7, 4.2 |
| One relay's change, at 6,000 and 60,000 relays | No dearer than twice | 5.4 to 6.2 µs, 0.8 to 1.0 µs |
| Each batch of changes, likewise | | 0.35 to 0.47 ms, 0.35 to 0.55 ms |

## Against Tor

`bench/relay.sh --tor DIR --runs 5 --seconds 2 --rates 20000,0` on 8 cores: three relays, 1,000 circuits, 400 bytes each way, with
receipts' traffic. Tor 0.4.9 has its best setting for each row. These are the medians of three sittings, which shared a 32-core machine.

| | Aim | Alibi | Tor | |
|---|---|---|---|---|
| Round trips for each relay CPU-second, saturated | 3 times | 156,000 to 162,000 | 31,200 to 33,100 | 4.8 to 5.2 times |
| The same at 20,000 a second | | 16,300 to 16,700 | 16,400 to 17,100, with a p99 of 44 ms | About equal |
| p99 at 20,000 a second, in ms | Half | 0.44, 0.44, 0.42 | 0.90, 0.88, 0.87 | 0.48 to 0.50 |
| Resident MiB at a relay's usual load | 8 | 5.4, of which 1 is private | | |
| The same at 20,000 a second; saturated | | 8.1; 8.9 | 45 to 74 | |

Below saturation, both mostly pay for being woken. On older and noisier machines the first ratio was 3.4 to 3.9, and the p99 met its aim in two sittings of five. There `--variants` showed that an address for each
circuit costs a third of the throughput, and never-twice half. A relay that was probably a landmark had 14 MiB.

## Against etcd

`bench/log.sh ETCD --mixes fenwater --seed N` on 8 cores, which also ran the load: three replicas with fsync, and etcd 3.5.16 in the same run. The last column has `--receipts 45000000 --repeats 1`, a shard's hour.

| `fenwater`'s mix, 1.5 claims a signature | Aim | Seed 71 | Seed 72 | Seed 73 | Seed 74 |
|---|---|---|---|---|---|
| Saved for each CPU-second | | 80,147 | 86,503 | 90,745 | 89,448 |
| etcd's single puts | | 7,029 | 6,645 | 7,878 | 7,853 |
| Ratio | 10 | 11.4 | 13.0 | 11.5 | 11.4 |
| Saved a second on one shard | 200,000 | 325,000 | 360,000 | 368,000 | 359,000 |
| Audited for each CPU-second | 100,000 | 145,000 | 154,000 | 161,000 | 166,000 |

A receipt takes 62.5 bytes, where the aim is 96. The margin is thin: etcd once reached 9,560 on the same machine. Checking signatures is the largest cost, so with one claim for each the ratio is 7 to 8, and against etcd's transactions of
128 puts it is 2.4 to 2.7. These need AVX-512, which a build inside the checkout enables. For `cargo install --git`, set `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'`, or a signature takes 10.2 µs and not 7.3.

## Faults

| Check | Size | Found |
|---|---|---|
| The seven worlds of `tools/soak.py`, at `--scale 0.015 --load 20 --duration-s 200`, 32 seeds, 14 with added hijacks | 32.5 million round trips, 494,000 truly detoured; release 0.2.0 had 108.9 million | No false proof, no lost receipt |
| Real power losses under load ([the promise check](../tools/promise-check/README.md)) | 49, 23 of them of all replicas at once, and 3 partitions; 1.04 million saved receipts | None lost, no older snapshot |
| Replica faults in the `replicas` world, in groups of three and five | 578; 1.14 million saved receipts | None lost, no older snapshot |
| The black box and revoked keys, under 348 replica faults | 34,225 commands; 836 audits and 240 messages by the revoked | No objection, and the revoked were all refused |
| The wall clock really stepped, under hijacks | 21,000 steps; 979,000 round trips | No false proof |
| `surge` and `surge-3x` at scale 0.4, mostly with faults | 605,000 round trips, 8,100 detoured | No false proof, no lost receipt |
| The log's leader killed, at 8,000 offered a second | 21 times, 10 of them with the directory's leader | Saving again in 1.1 s at the median and 1.24 s at most. Replies paused for 13 ms at most. |
| The same in the `replicas` world | 11 times | At most 1.16 s. Release 0.2.0 once took **2.07 s**, with three labs on four cores. |

## Commands

`bench/commands.py` on 8 cores. Medians, in seconds.

| Command | Small | Large |
|---|---|---|
| `explain`: one country; GeoJSON of 500,000 corners | 0.013 | 0.29 |
| `send` on loopback: 1 byte; 65 kB | 0.017 | 0.032 |
| `audit`: 10 receipts; 300,000 | 0.036 | 0.13 |
| with `--page`, `--export`, `--bundle` | 0.16, 0.042, 0.038 | 0.28, 3.2, 2.5 |
| `verify`: an export, a bundle | 0.005, 0.008 | 1.8, 2.6 |
| `init`: 13 nodes; 507 | 0.052 | 0.93 |
| `admin backup`, `admin restore`: 300,000 receipts | | 0.037, 0.049 |
| `lab world fenwater`: scale 1; scale 10 | 0.28 | 2.4 |

| To Paris on the demo's network | Circuit RTT | Cold start to saved | Message leaving to saved, with the log's 11 ms | `send-file` (`tools/bench-transfer`) | Proxy, 400 bytes |
|---|---|---|---|---|---|
| From Madrid, never RU | 14 ms | 0.12 s | 41 ms | 200 MB in 79 s and 75 s, with 556 and 327 kB Unproved | 18 ms |
| From Sydney, never CN | 240 ms | 1.35 s | 0.50 s | 20 MB in 10.3 s, all Proved | 243 ms |

From Madrid the proof leaves 7 ms to spare, so any longer stall of the host spoils the pieces in flight.

## 0.7.0 against 0.6.0

`bench/world.py fenwater-uneven --seed N --duration-s 10 --warmup-s 50`, in release builds, in turn on seeds 9911, 9912 and 9913. Nothing was tuned on those seeds.
0.7.0 wrote the world for both (`--written-by`). One 32-core machine runs 6,064 relay processes, the other nodes, the clients and the simulated Earth.
About 33,400 round trips a second are offered. No run had a false proof, a lost receipt or another broken promise. Figures in bold missed their aim.

| | Aim | 0.6.0 | 0.7.0, at `efe2a4f7` |
|---|---|---|---|
| Proved and saved a second | About 24,000 | 4,594; 9,996; 12,893 | **19,485**; 25,991; 26,289 |
| Of offers, in % | | 13.8; 30.0; 38.6 | 58.4; 78.0; 78.7 |
| Ceiling, in % | | 85.0; 84.5; 84.3 | 86.0; 85.2; 85.6 |
| Of those sent, in % | | 72.4; 76.1; 77.9 | 87.0; 99.2; 99.2 |
| CPU for each Proved round trip, in µs | A third of 0.6.0's | 3,189; 1,285; 1,137 | 804; **614; 585** |
| Packets of all kinds for each | 12 | 78.8; 37.5; 32.2 | **20.6; 13.1; 13.4** |
| Reply overhead in ms at p50 | | 1,475; 1,278; 487 | 2.9; 1.5; 1.3 |
| At p99 | 20 | 9,896; 9,830; 8,978 | **2,933; 113; 92** |
| Reply to saved in s at p99 | | 8.3; 7.3; 6.9 | 6.0; 2.1; 2.1 |
| CPU-seconds that the machine waited for its host | | 74; 5; 2 | 24; 3; 1 |

The host took time from both runs of the first seed. On the other two, 0.7.0 proves 2.6 and 2.0 times as much, for half the CPU each.
Each release runs in its own lab, so part of the gain is that 0.7.0 gives [fewer cores to the simulated Earth](earth-share.md). [The journal](uneven-world.md) has more.

## What 0.5.0 and early builds of 0.7.0 measured

The next section, bulk beside TCP, the archive and posting are of early builds of 0.7.0. The rest is 0.5.0's, where a † marks an earlier build of that release.
The proof, the wire and the witnesses have changed since. Figures in bold missed their aim.

### An early build against 0.6.0

`bench/world.py fenwater-uneven --seed 9671 --duration-s 10 --warmup-s 50`, on real processes and 32 cores, three runs of each in turn. 0.7.0 wrote the world
for both (`--written-by`). About 33,400 round trips a second are offered. No run had a false proof or a lost receipt.

| | Aim | 0.6.0 | 0.7.0, at `ab58a609` |
|---|---|---|---|
| Proved and saved a second | about 24,000 | 3,311; 1,853; 11,936 | **20,777**; 26,566; 24,166 |
| Of offers, in % | | 9.9; 5.6; 35.8 | 62.3; 79.6; 72.4 |
| CPU a round trip, in µs | a third of 0.6.0's | 3,791; misread; 1,137 | **765; 577; 680** |
| Reply overhead in s at p99 | 0.02 | 10.5; 15.6; 9.5 | **2.5; 0.085; 0.24** |
| Reply to saved in s at p99 | | 10.0; 27.0; 8.1 | 4.2; 2.1; 3.4 |
| CPU-seconds that the machine waited for its host | | 219; 69; 1 | 75; 1; 113 |

Each program's best run is the one in which the host left the machine alone. Those two differ by 2.2 times in proofs, and by half in CPU.
Each release runs in its own lab, so part of the gain is that this one gives [fewer cores to the simulated Earth](earth-share.md). [The journal](uneven-world.md) has more of each run.

With 128 landmarks, `alibi lab sim` proves 37.5% to the named bureau, of a ceiling of 42.0%. That is one run at scale 1 and half load, on seed 41.
At scale 0.1, two simulated seeds prove 22.4% and 28.1% to the named bureau, against 22.3% and 26.8% with 0.6.0. [The journal](stage-graph.md) has the runs.

`bench/commands.py distances` times a [new command](../docs/internals/circuits.md#a-new-command). From Sydney to Paris, at an RTT of 0.26 s, `alibi send` takes 0.85 s, and 0.6.0's takes 1.76 s.
Each is the median of 21, in development builds. `bench/smoke` runs every benchmark at a tiny size, to show that each works.

### Round trips Proved and saved

```sh
bench/world.py fenwater-unthrottled --pings DIR --seed N --duration-s 20 --warmup-s 50    # also --any-bureau
bench/world.py fenwater --seed N --duration-s 20 --warmup-s 30
```

One 32-core machine runs 6,064 relay processes and 30,000 clients, who offer 33,334 round trips a second, and also the simulated Earth and the judge.
Nothing was tuned on these seeds, but the landmarks' sites were chosen on the same set of pings. No run had a false proof or a lost receipt.

#### On measured pings, with last miles and loss

| `fenwater-unthrottled` | Aim | Seed 8111 | Seed 8112 | 7011, any bureau † |
|---|---|---|---|---|
| Proved and saved a second | | 11,462 | 11,937 | 19,864 |
| Never-once: share and ceiling, in % | | 33.2, 36.7 | 34.5, 36.8 | 52.3, 57.7 |
| Never-twice, likewise | | 45.8, 55.7 | 48.0, 54.0 | 98.0, 100 |
| Reply overhead in ms at p99, with no cell lost | 20 | 12.4 | 11.4 | 16.8 |
| With lost cells too | | 111 | 117 | 65 |
| Refused as `Busy`, in % | 0.3 | **0.35** | 0.04 | 0.02 |
| CPU a round trip over all nodes, in µs | | 819 | 820 | 636 |

Of those sent, 97.5% proved. What [is left of the tail](slowest-replies.md) comes from regions with one entry relay, which is full or hostile.

#### On clean links

On seeds 8101 and 8102, `fenwater` proved and saved 27,720 and 27,586 a second, for **489 and 500 µs** of CPU each. That machine was slow: 0.3.0 took 513 µs for 23,666 a second there.
A round trip is [1.8 times its floor](roofline.md). On a faster one, three programs ran in turn on seeds 7041 to 7043. `69f82d8` is the first that worked, and overloads this machine.

| | Aim | 0.5.0 † | 0.3.0 | `69f82d8` |
|---|---|---|---|---|
| Proved and saved a second | | 27,880; 28,066; 27,682 | 24,029; 22,452; 24,080 | 2,303; 3,475; 3,405 |
| CPU a round trip, in µs | 450 | 418; 394; 414 | 411; 460; 415 | Over 3,100 |
| Reply overhead in ms at p99 | | 3.3; 3.0; 3.3 | 4.7; 322; 4.8 | Over 5,500 |
| Reply to saved in s at p99 | 0.6 | **2.2** | 2.3 to 2.4 | 3.4 to 4.6 |

That is 83% to 84% of offers. Never-twice proves 77% to 78%, and 76% to 81% with 0.3.0, whose entry may be a landmark.
Claims [gather](claims.md) unless somebody waits for the receipt: saving within 0.6 s takes a seventh more packets at the least, and costs proofs.

`fenwater-meetable` offers 35,000 a second, against an aim of 2 million a minute. An earlier build proved and saved 34,894 on a faster machine. On the slow one, which that load fills, it gave 34,862 and **29,244** on two seeds,
and this build [only](storms.md#a-machine-that-stays-full) **28,039** and **16,531**.

#### Bulk beside TCP

`bench/links.py` sends a file and fetches one through the proxy, beside TCP with BBR over the same link, with 15 ms of slack. Each row is one run of a
development build on four cores of a busy machine. The aims are 75% of TCP's goodput, 70% with 0.5% loss, and 60% with 2%.

| Timing | Mbit/s | RTT, ms | Buffer, ms | Loss | Up, of TCP | Unproved | Down, of TCP | Unproved |
|---|---|---|---|---|---|---|---|---|
| `own` | 0.8 | 110 | 250 | | 75% | 0.1% | 82% | 0% |
| `own` | 5 | 170 | 100 | | 86% | 0% | 86% | 0% |
| `own` | 35 | 22 | 60 | | 76% | 0% | **71%** | 0% |
| `own` | 130 | 80 | 100 | | **66%** | **0.7%** | 76% | 0.2% |
| `own` | 12 | 60 | 150 | 0.5% | 75% | **1.6%** | 77% | 1.4% |
| `own` | 12 | 60 | 150 | 2% | **57%** | 4.2% | 62% | 4.2% |
| `echo` | 5 | 70 | 100 | | **73%** | **1.5%** | **45%** | **13%** |
| `echo` | 20 | 40 | 100 | | 76% | 0.4% | **59%** | **0.7%** |

#### Files on a lossy link

`tools/bench-transfer` on 8 cores, seed 7061 †: 50 MB over a 40 ms circuit with 14 ms of slack.

| Loss each way | MB/s | Aim | Bytes Unproved | Aim |
|---|---|---|---|---|
| 0.5% | 3.1 | 2 | 1.7% | 4% |
| 2% | 1.7 | 1 | 4.3% | 12% |

### When machines fail

`bench/world.py deaths --scale 0.7 --seed 8116 --warmup-s 35` scores 120 s. It proved and saved 19,217 a second, no request ran twice, and offers were held 1 ms at p99.
0.0196% of requests went unanswered, against an aim of 0.02%. Most had left for a dead instance before [the warning](warnings.md) came.

| Offer to saved, in s, for the clients that it hit | p99 | p99.9 |
|---|---|---|
| The largest twentieth of the relays die | 4.3 | 6.9 |
| Two landmarks | 5.3 | 11.9 |
| A hosting site | 4.1 | 5.9 |
| A bureau's instance | 3.1 | 4.1 |
| Both leaders | 2.9 | 6.1 |

That needs a machine with room. At scale 1, before [overload was mended](bugs/full-machine-collapses.md), the slow one was [overloaded and did not recover](storms.md#a-machine-that-stays-full): it gave **6,682** a second, left **0.38%** unanswered, and receipts waited **132 s** at p99. No promise broke.

On eleven machines, with 24 reporters who each ran one `alibi send` after another †, `status` named the cause of every outage. [The journal](promise-check.md#the-second-check-of-050) has them all.

| The longest that any reporter waited; the aim is 3 s, or 5 s where a leader must change | |
|---|---|
| The log's leader is cut off from the bureau, the directory or its group, both ways or one | 0.4 to 2.2 s |
| One replica of five is dead, and two others restart in turn | 2.3 s |
| A whole shard is down | 1.6 s |
| A bureau's instance is dead, or restarts while a landmark is dead | 1.1 s |
| An instance is cut off from the directory | 2.0 s |
| The leader's host loses power; every host does | Under 1.5 s; 5.1 s |

In the simulator's larger worlds, single clients are held longer: up to **3.8 s** after an instance's death, and **8 s** after a hijack or the largest relays' deaths.

#### Storms

`bench/world.py storms --out DIR`, and then `bench/storms.py DIR`. The rate is back once no later 3 s fall short of 95%.

| Scale 0.13 on 8 cores that are 70% to 80% busy, seed 7101, in the development profile † | Aim | |
|---|---|---|
| Back after 45 s without the directory | 5 s | 1 s |
| After a freeze of 2 s | 5 s | 0 s |
| After a burst | 5 s | 3 s |
| Proved in the burst, in times the usual rate | | 1.9 |
| Its lowest second, of its highest | 85% | **21%** |
| The longest gap in saving, at scale 0.14 on seed 3 with [four times the load for 30 s](bugs/full-machine-collapses.md) | | 1.1 s |

The burst is 8 times the load. Its first second is lost, since that payload leaves before anybody can see a queue, and [three designs](storms.md) all miss.

| `bench/surge.py WORLD --scale 0.5` on 32 cores, in the development profile: the story's share | 0.5.0 | 0.3.0, which is the aim |
|---|---|---|
| `surge`, seeds 8131 and 8132 | 92.5%, 95.6% | 90.0%, 85.7% |
| `surge-3x`, seed 8133 | 22.2% | 10.7% |

### An hour of 0.5.0

An hour at scale 1 on 13 hosts † sent 95 million round trips, and every promise held. [Memory](memory.md) changed so from its second ten minutes to its last, against an aim of 3%:

| Relays | Endpoints | Directory | Clients | Log | Planners |
|---|---|---|---|---|---|
| +0.4% | −3.2% | −12% | **+4.8%** | **+8.1%** | **+5.2%** |

A shard changed its leader in the 12th minute, which raised the earlier figure for clients, endpoints and the log, and so flatters them.

### 0.5.0 against Tor

`bench/relay.sh --tor DIR --rates 20000,0` on 8 cores †: three relays, 1,000 circuits and 400 bytes each way, with Tor 0.4.9.11 at its best setting for each row.
Receipts' traffic is included, at 2.7 claims a signature, like the shipped client's under load. Each figure is one sitting's median of five runs.

| | Aim | Alibi | Tor | Ratio |
|---|---|---|---|---|
| Round trips for each relay CPU-second, saturated | 3 | 121,819; 75,425; 74,240 | 31,262; 18,224; 19,469 | 3.9; 4.1; 3.8 |
| The same at 20,000 a second | | 13,300; 14,400 | 11,800; 13,600 | 1.1 |
| p99 at 20,000 a second, in ms | | 0.74; 0.47 | 2.79; 1.40 | |
| Resident MiB | | 7 to 10 | 45 to 74 | |

Below saturation, both mostly pay for being woken. A client that awaits each receipt sends more cells for a round trip, which lowers the ratio.

### 0.5.0 against etcd

`bench/log.sh ETCD --mixes fenwater --seed 721` on 8 cores, which also ran the load †: three replicas with fsync, and etcd 3.4.23. It ran three times, at 2.9 claims a signature.

| | Aim | Alibi | etcd | Ratio |
|---|---|---|---|---|
| Saved for each CPU-second, against single puts | 10 | 99,000 to 107,000 | 6,000 to 6,900 | 15.4 to 16.4 |
| Against transactions of 128 puts | | | | 5.8 to 6.2 |

One shard saves 450,000 to 484,000 a second, and a receipt takes 40 to 47 bytes. Checking signatures is the largest cost, and these figures need AVX-512, which a build inside the
checkout enables. For `cargo install --git`, set `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'`.

### A large log

`alibi audit` of 10,000 receipts on 8 cores, five times each with and without dates †. [The journal](large-log.md) has the method. The aims are 1 s, and twice the smaller log's time.

| Receipts in the log | Cold | Warm |
|---|---|---|
| 20 million | 0.56 to 0.65 s | 0.46 to 0.53 s |
| 200 million | 0.70 to 0.85 s | 0.45 to 0.56 s |

| Filling a replica with 8 GB from another machine | Taking the full load | A full shard of 150 GB would take | Closed |
|---|---|---|---|
| Side by side | 108 MB/s | 23 minutes | 110 MB/s |
| 100 ms apart | 46 MB/s | 54 minutes | 60 MB/s |

Without an [archive](../docs/reference/stores.md#the-archive), the operator must add a shard every 31 hours at full load to keep within that.
With one, a replica that was set to keep 0.5 GB held 0.43 GB of a log of 70 million receipts. On four shared cores and a development build, that audit took 2.1 to 2.4 s. [The journal](archive.md) has the rest.

### Faults in 0.5.0

| Check | Size | Found |
|---|---|---|
| [The search](../docs/internals/lab.md#the-search-for-false-proofs), in the simulator, where pauses are simulated too | 19 worlds; 1.9 million round trips; 171,729 truly detoured | No false proof, and no other broken promise |
| [The promise check](../tools/promise-check/README.md), with real processes and 7 real power losses | 1.4 million receipts saved; 1,181 round trips truly detoured; 125,974 rechecked by a second program | No broken promise |
| Real commands on eleven machines † | 112,409 sends, through 20 outages and real power losses | No broken promise |
| Real commands, under 114 faults of replicas and 9 restores † | 17,095 sends | No objection |

[The journal](figures-of-stages.md) has what stages gain, and worlds that were not run again for this release.

### Posting by command, in an early build of 0.7.0

These are from one run of `tools/bench-newsroom 1000 1`, with a development build and the demo's whole network on four cores. Its circuit carried 4.8 MB/s. No command took over 47 MB of memory.

| Command | A note | 100 MB | 1 GB in one file | 1 GB in 10,000 files |
|---|---|---|---|---|
| `send-file` | | | 206 s | |
| `post` | 0.8 s | | 210 s | 208 s |
| `desk fetch` | 0.3 s | | 10 s | 12 s |
| `desk reply` | 0.2 s | 6.3 s | | |
| `replies` | 0.2 s | 21 s | | |

### Posting through the page, in an early build of 0.7.0

Where `send-file` took 18 s for 1 GB, posting it through the page took 23 s as one file, and 25 s as 10,000. The program used about 100 MB of memory.
The browser must first hand over every byte, so on a link of over about 30 MB/s, use `alibi post`. These figures are from one run of a development build, on four busy cores.

## The peak hour, before endpoints advised

**A cold start and a lost site no longer stop the network. A burst, or twice the load, still costs two thirds of the rate for a while.**

```sh
bench/peak.py calm --seed 9271 --relays tor-relays.csv --duration-s 20
bench/peak.py cold --seed 9271 --relays tor-relays.csv --pings DIR --duration-s 50
```

Each offers about 33,300 round trips a second in [a `peak` world](../docs/internals/worlds.md#built-in-worlds), with Tor's sites and bandwidths. The figures are of offers that were Proved and saved within 4 s.
For 0.8.0 (`20c77ad1`), add `--alibi OLD --written-by NEW`. It lacks that count, so the script estimates it for both from 3% of the clients.
All runs are of early builds of 0.9.0, on 32 cores and without link-time optimisation, with seeds that nothing was tuned on. None broke a promise.

On a calm day `27a68fba` and 0.8.0 ran in turn. The scored time begins 30 s after the load, when 0.8.0 had not yet got over the clients' start. The host took some CPU from its first run.

| A calm day | 0.8.0 | Early 0.9.0 |
|---|---|---|
| In time a second | 420; 6,392; 16,902 | 22,569; 22,712; 22,613 |
| In the worst 5 s | 85; 4,985; 11,480 | 22,157; 22,250; 22,144 |
| Of those sent, in % | 63.5; 78.5; 94.9 | 99.1; 99.2; 99.0 |
| Reply overhead in s at p99 | 20.3; 12.1; 6.6 | **2.5; 2.2; 1.3** |
| Reply to saved in s at p99 | 13.7; 15.3; 3.8 | 2.0; 2.0; 2.0 |
| CPU for each round trip sent, in µs | 16,945; 2,194; 1,013 | **729; 705; 760** |

Three more calm runs of `79e53009`, on that seed, had **5,003**, 22,843 and 23,199. The host withheld about two cores during the first.
Each build ran in its own lab. That of 0.9.0 also reads each role's waits, and its judge knows [rests](../docs/internals/circuits.md#spoiled-pieces), which these worlds do not have.

In a cold start the clients start over 19 s, and the load begins at most 20 s later. `--at-once` leaves out both waits, and was not run.
These are three runs of `79e53009`, which did not alternate with 0.8.0. On [another seed and day](cold-start.md#what-is-left), 0.8.0 had 8, 3 and 4 a second in time.

| A cold start | Aim | Three runs |
|---|---|---|
| In time a second | | 13,967; 15,789; 15,062 |
| From 25 to 30 s | 90% of the steady rate | 15,773; 16,828; 16,509 |
| In the last 20 s | **About 20,500**, as in the simulator | **17,194; 17,551; 17,388** |
| Reply to saved in s at p99 | | 3.2; 3.1; 3.2 |

The other rows are one run each of that build, with seed 9313 and no run of 0.8.0. A calm day there had 23,928 a second.

| Row | Aim | In time a second | In the worst 5 s | Held at p99, in s |
|---|---|---|---|---|
| `site` | 90% of the rate before | 24,309 before | 22,406 | 1.3 |
| `echo` | As on a calm day | **20,653** | **18,573** | 4.4 |
| `burst` | 90% of the rate before | 24,567 before | **8,163** | 9.7 |
| `double` | 46,000, and steady | **34,943** in the best 5 s | **9,457** | 7.8 |
| `deaths`, at a tenth of the size | Held for 0.3 s | 2,186 before | 2,087 | **0.4** |

On that calm day a Proved round trip took **615 µs** of the product's CPU, against an aim of 350, and 12.8 packets. The cooperative's nodes took 2.7 cores for each 10,000 a second.
[The journal](where-the-time-goes.md) says where the time goes.

## The peak hour, once endpoints advised

**A cold start has 90% of its steady rate within 20 s. A burst, or twice the load, still costs much of the rate for its first seconds.**

```sh
bench/peak.py cold --seed 9437 --relays tor-relays.csv --pings DIR --duration-s 45
bench/peak.py ROW --seed 9437 --relays tor-relays.csv
```

Each offers about 33,300 round trips a second in [a `peak` world](../docs/internals/worlds.md#built-in-worlds), with Tor's sites and bandwidths. The figures are of offers that were Proved and saved within 4 s.
For 0.8.0 (`20c77ad1`), add `--alibi OLD --written-by NEW`. It lacks that count, so the script estimates it for both from 3% of the clients.
All runs are of an early build of 0.9.0, on 32 cores and without link-time optimisation, with a seed that nothing was tuned on. None broke a promise.

In a cold start the clients start over 19 s, and the load begins at most 20 s later. `--at-once` leaves out both waits, and was not run. The two builds ran in turn, each in its own lab.
That of 0.9.0 also reads each role's waits, and its judge knows [rests](../docs/internals/circuits.md#spoiled-pieces) and [waivers](../docs/reporters.md#sending-anyway), which these worlds do not have.

| A cold start | Aim | 0.8.0 | Early 0.9.0 |
|---|---|---|---|
| In time a second | | 0; 2; 2 | 16,712; 17,501; 18,317 |
| In the last 20 s | | 0; 5; 5 | 18,964; 19,145; 19,413 |
| Seconds until 90% of that | 30 | | 20; 17; 13 |
| Reply to saved in s at p99 | | 33; 35; 33 | 3.2; 3.2; 2.5 |

The other rows are one run each, of 20 to 45 s, with no run of 0.8.0.

| Row | Aim | In time a second | In the worst 5 s | Held at p99, in s | Reply to saved at p99, in s |
|---|---|---|---|---|---|
| `calm` | Saved within 2.1 s | 23,591 | 23,229 | **0.6** | **3.2** |
| `burst` | 90% of the rate before | 24,520 before | **6,490** | 3.9 | 3.2 |
| `double` | 46,000, and steady | 25,070 before; **28,549 to 34,257** after its first 5 s | **14,269** | 2.6 | 3.2 |

On that calm day a Proved round trip took **711 µs** of the product's CPU, against an aim of 350, and **12.6** packets. The cooperative's nodes took 2.8 cores for each 10,000 a second.
`site`, `echo` and `deaths` have only [earlier figures](#the-peak-hour-before-endpoints-advised). [The journal](where-the-time-goes.md) says where the time goes.

## 0.8.0 against 0.7.0

**On a nearly full machine, 0.8.0 proves a fifth less than 0.7.0 at the median, and 73% less in its worst run.** With room to spare, it proves as much. The cause is not known.

0.7.0 (`9e5ee1d3`) and 0.8.0 (`c5a96d20`) ran in turn, three times each, in release builds without link-time optimisation. Each wrote its own world and ran in its own lab.
One 32-core machine runs the relay processes, the other nodes, the clients and the simulated Earth. No run had a false proof, a lost receipt or another broken promise.

At full size, `bench/world.py fenwater-uneven --seed 10644 --duration-s 10 --warmup-s 50` offers about 33,300 round trips a second.

| | Aim | 0.7.0 | 0.8.0 |
|---|---|---|---|
| Proved and saved a second | About 24,000 | 26,089; 26,158; 26,390 | **7,058; 20,476; 21,368** |
| Of offers, in % | | 78.5; 78.6; 79.3 | 21.2; 61.5; 64.3 |
| Ceiling, in % | | 85.1; 85.2; 85.2 | 85.2; 84.8; 85.4 |
| Of those sent, in % | | 99.1; 98.7; 98.9 | 68.5; 87.9; 91.6 |
| Refused as `Busy`, in % | | 0.25; 0.20; 0.06 | 19.5; 5.4; 5.0 |
| CPU for each Proved round trip, in µs | | 627; 651; 653 | 2,189; 843; 805 |
| Reply overhead in ms at p99 | 20 | **90; 117; 100** | **7,438; 1,770; 1,450** |
| Reply to saved in s at p99 | | 2.1; 2.1; 2.1 | 8.0; 3.9; 3.9 |

With room, `bench/world.py fenwater-uneven --scale 0.4 --seed 10643 --duration-s 20 --warmup-s 50` offers about 13,300.

| | Aim | 0.7.0 | 0.8.0 |
|---|---|---|---|
| Proved and saved a second | | 10,259; 10,294; 10,282 | 10,295; 10,288; 10,271 |
| Of offers, in % | | 77.0; 77.3; 77.3 | 77.3; 77.3; 77.2 |
| Of those sent, in % | | 99.5; 99.5; 99.4 | 99.4; 99.5; 99.5 |
| CPU for each Proved round trip, in µs | | 822; 745; 818 | 802; 788; 775 |
| Reply overhead in ms at p99 | 20 | **81; 76; 81** | **110; 95; 83** |

[The journal](the-cost-of-the-mends.md#the-release) has more of these runs, and [0.7.0 against 0.6.0](#070-against-060), where it missed its aims for CPU and packets.

## What later builds of 0.7.0 measured

### The share that proves on measured pings

`bench/world.py fenwater-unthrottled --pings DIR --seed N --duration-s 10 --warmup-s 50`, on real processes and 32 cores, with 64 landmarks. The landmarks' sites were chosen on the same pings.
These figures are of `ab58a609`, an earlier build of 0.7.0. It ran in turn with 0.6.0, whose figures are in brackets, once for each column.
Both were built without link-time optimisation. No run had a false proof or a lost receipt.

| | Aim | To the named bureau, seed 9683 | Seed 9684 | With `--any-bureau`, seed 9683 |
|---|---|---|---|---|
| Offers Proved and saved, in % | 34 to the named, 60 to any | **32.5** (29.9) | **33.7** (30.8) | **57.9** (54.4) |
| Ceiling, in % | | 36.6 | 36.7 | 64.4 |
| Of those sent, in % | 98 | 98.1 (97.5) | 98.2 (97.7) | 98.4 (97.7) |
| CPU a round trip, in µs | | 906 (1,206) | 869 (1,146) | 642 (875) |
| Packets that are payload, in % | | 66 (43) | 67 (43) | 69 (39) |
| Reply overhead in ms at p99, with no cell lost | 20 | **30** (259) | **32** (152) | **30** (1,045) |
| With lost cells too | | 68 (377) | 57 (253) | 62 (1,417) |

[The journal](stage-graph.md) has simulated runs with 128 landmarks.

### A new command

`bench/commands.py distances` times a [new](../docs/internals/circuits.md#a-new-command) `alibi send` from its start to its exit, 21 times. This is a release build of `8ae3249e`, an earlier build of 0.7.0, on 8 cores of a busy machine.
The aim is three RTTs plus the time of the commits. Under `echo`, it is two first-stage RTTs more.

| From | RTT, s | Median, s | Worst, s | Her first ever, s |
|---|---|---|---|---|
| Sydney | 0.262 | 0.86 | 1.11 | 1.55 |
| Madrid | 0.029 | 0.16 | 0.18 | 0.28 |
| Madrid, under `echo` | 0.016 | 0.15 | 0.16 | 0.24 |

### Bulk on slow links

`bench/links.py` sends a file and fetches one through the proxy, beside TCP with BBR over the same link, with 15 ms of slack and no loss.
Each row is one run of a release build of `8ae3249e`, an earlier build of 0.7.0, under `own`, on four cores of a busy machine. The aim is 75% of TCP's goodput.

| Mbit/s | RTT, ms | Buffer, ms | Up, of TCP | Unproved | Down, of TCP | Unproved |
|---|---|---|---|---|---|---|
| 1 | 90 | 200 | **74%** | 0.47% | 82% | 0% |
| 6 | 150 | 120 | 87% | 0% | 87% | 0% |

A still earlier build [missed the aims](#bulk-beside-tcp) on fast links, with 2% loss, and under `echo`. Its worst was a download under `echo`, at **45%**.

### Up to ten times the load

`bench/split.py --seed 7411 --warmup-s 50 --duration-s 30`, one run each, with a development build of `97c8dae5`, an earlier build of 0.7.0. Every promise held.

| | Aim | Scale 1, on 13 hosts | The same, with 3 ms more transit | Scale 3, on 39 | Scale 10, on 130 |
|---|---|---|---|---|---|
| The wire's mean lateness | | 0.23 ms | 0.98 ms | 0.76 ms | 0.92 ms |
| Proved and saved a second | | 25,417 | 22,971 | 72,099 | 229,042 |
| Of offers | Within 2 points | 76.1% | 68.8% | 72.0% | **68.7%** |
| Reply overhead at p99 | 20 ms | **53 ms** | **289 ms** | **2,294 ms** | **1,942 ms** |
| The nodes' cores | 10.5 times | 14.7 | 14.2 | 45.4 | 150.2 |

No two runs had an equal wire. Scale 10 is 0.7 points below scale 1 at the same mean lateness, and up to 4.4 points below it by [other measures of the wire](power-and-hosts.md#no-wire-was-equal).
No role was full at scale 10.

## First runs of 0.9.0

These rows of `bench/peak.py` ran once each on `fcad5b72`, with seed 8101, on 32 cores that the host left alone. None broke a promise. Reply to saved was 3.2 s or more at p99 in every row of full size, which [was then mended](after-the-crowd.md).

| Row and seconds | In time a second, in each 5 s | Held at p99, in s | Refused as `Busy`, in % |
|---|---|---|---|
| `site`, 40 | 25,098; 21,958; 19,814; 23,473; 24,300; 24,844; 24,932; 24,837 | 0.7 | 3.8 |
| `echo`, 20 | 23,824; 23,607; 19,903; 22,726 | 1.1 | 5.6 |
| `cold --at-once --pings DIR`, 75 with the lab's start | 1; 0; 0; 1; 14; 36; 613; 2,539; 5,464; 8,831; 12,015 | 7.1 | 16.6 |
| `steal`, 20 | 14,350; 14,412; 14,712; 15,148 | 3.4 | 22.6 |
| `exodus`, 32 | 23,476; 19,049; 6,907; 15,640; 21,172; 23,128 | 3.2 | 13.5 |
| `return`, 32, after 60 offline | 24,032; 21,129; 20,830; 24,005; 24,890; 25,218 | 1.1 | 3.7 |
| `deaths`, 40, at a tenth of the size | 2,069 before, and 1,957 at the worst | 2.2 | 6.8 |

In that cold start, 39% of offers were refused for want of a planner. Planners had only 1.7 cores, while 14 of their threads waited for one. Endpoints and relays took 4.7 cores each.

### A host that takes a third of the cores

Four rows of a trial build ([the variants](after-the-crowd.md)) met a host that took 5 to 10 of the 32 cores. They compare nothing, but show what such a host costs. No promise broke.
A calm day had 2,678 a second, with 52% refused as `Busy`. `steal` had 756, `double` 2,345 and `burst` 9,365.
Later benchmarks first read the stolen time in `/proc/stat` during their build, and were to stop at 1.5 cores. None stopped, and one still lost ten cores later, for some minutes.

### Beside the release's figures

- In `double`, the release's first second after the onset had 4,948, 11,089 and 11,168 in time. Single seconds later fell to 17,305. In `burst` the first second had 2,539, 3,889 and 3,269, and the rate dipped to about 15,000 once more as the burst ended.
- In `echo`, the release proved 57% of the offers of clients under `echo` and 65% of the others', 55% of heavy senders' and 67% of light ones'. 0.8.0 proved 45%, 56%, 48% and 54%. They took 19.0 and 27.9 packets for each.
  The release's rate fell through its 15 s, from 22,837 to 18,301 in 5 s, so a longer run may be worse.
- The report of the cold start counts 18,486 a second in time, where the script's sample gives 17,644. In the other rows the two agree within 1%.
- The lab of `69f82d8` reported "a Proved round trip lacks its true routes" once in each of two runs, of four. That is of the first version alone, and was not traced.
- `bench/relay.sh`'s program, with Tor 0.4.9.11 on 8 cores and `--rates 20000,0 --seconds 2`, ended with "unexpected end of file" from a SOCKS stream before its first row. The cause was not traced.
- The comparison with etcd was to run three rounds, and was stopped at 200 s with one printed.
- On a quiet machine, `9900bd89` stored 30 MB over lossy Wi-Fi in 8.6 s, and over 4G in 63.6 s with 24% Unproved. Behind a policer 10.2% of 4 MB was Unproved. All three miss their aims.
  A video over Wi-Fi had 71% of TCP's goodput, and the desk 79%. 200 short items were stored in 18.5 s, and fetched in 7.8 s.

## 0.9.0 against 0.8.0

These are rows of `bench/peak.py` as 0.9.0 had it, with Tor's relays, on 32 cores.
For 0.8.0 (`20c77ad1`), add `--alibi OLD --written-by NEW`. It lacks that count, so the script estimates it for both from 3% of the clients. The two ran in turn on the same worlds, each in its own lab.

### A calm day

Row `calm`, for 15 s, with seeds 9600, 9603 and 9606. 0.9.0 is `c54442b1`. About 85% of the offers [could prove at all](../docs/internals/report.md#the-ceilings).

| | Aim | 0.8.0 | 0.9.0 |
|---|---|---|---|
| Rate | No less | 24,477; 24,517; 24,108 | 24,909; 25,404; 24,503 |
| Proved of those sent, in % | | 99.2; 99.1; 99.0 | 99.2; 99.3; 99.0 |
| The product's CPU for each, in µs | 350 | 660; 676; 668 | **613; 598; 610** |
| Packets for each | 10.5 | 13.4; 13.4; 13.7 | **12.6; 12.5; 13.0** |
| Reply overhead at p99, in ms | 20 | 1,983; 243; 950 | **508; 128; 1,868** |
| Reply to saved at p99, in s | 2.1 | 2.36; 2.11; 2.15 | 2.03; 2.03; 2.05 |

Most of that overhead passes before an offer leaves. The cooperative's nodes take 2.5 cores for each 10,000 round trips a second.

### Trouble

It begins a quarter of the way in. `burst` and `site` ran on `c54442b1`, and the other rows on `9900bd89`.

| Row, seconds and seeds | Rate | Aim | 0.8.0 | 0.9.0 |
|---|---|---|---|---|
| `burst`: four times the load for 10 s. 40 s; 9601, 9604, 9607 | Before | | 23,476; 23,181; 24,057 | 24,633; 24,701; 25,332 |
| | Worst 5 s | 90% of that | 1,018; 177; 1,223 | **9,521; 14,039; 12,826** |
| `site`: Frankfurt is lost. 32 s; 9602, 9605, 9608 | Before | | 17,856; 24,738; 24,275 | 25,074; 25,602; 25,466 |
| | Worst 5 s | 90% of that | 6,072; 24,308; 23,953 | 23,058; 24,954; **21,465** |
| `double`: twice the load. 32 s; 9700, 9704, 9705 | Best 5 s | 46,000 | 20,393; 11,576; 15,735 | **33,744; 33,919; 34,253** |
| | Worst 5 s | 90% of that | 7,125; 5,152; 3,001 | **15,589; 21,263; 20,279** |
| `echo`: half the clients are virtual. 15 s; 9701 | Mean | A calm day's | 13,520 | **20,257** |
| `cold`, with `--pings DIR`. 45 s; 9702 | Last 20 s | | 12 | 18,523 |

In a burst, or at twice the load, receipts wait up to 3.2 s at p99, and in 0.8.0 for 7.6 to 13.6 s.

That cold start had 90% of its steady rate in 11 s, against an aim of 30. Its clients start over 19 s, and the load begins at most 20 s later.
With `--at-once`, which leaves out both waits, **almost nothing proved for 30 s** in [one run](earlier-figures.md#first-runs-of-090) of `fcad5b72`.

In one run of `deaths`, at a tenth of the size (40 s, seed 9703), offers were held for **1.7 s** at p99. The aim is 0.3 s.
