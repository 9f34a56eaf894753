# What 0.2.0 and 0.3.0 measured

These runs were not repeated for 0.4.0, whose client, proof and log differ. They are the only evidence so far about an hour's run, many machines,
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

`bench/split.py --scale N --seed 211` [splits](../docs/lab.md#a-run-on-several-hosts) `fenwater` for 40 s of warm-up and 40 s; these runs were of release 0.2.0. Each unit of scale has three 4-core hosts for replicas, seven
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
[could not confirm its place](../docs/operators.md#landmarks-and-endpoints) during a hijack, and carried nothing for about 10 s.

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
