# What 0.4.0 measured

That release brought [stages](stages.md). These are its figures, with the comparisons that later releases did not repeat.

All figures are from virtual machines with AMD EPYC cores, shared with other tenants. Unless runs are counted, each is one run. Figures in bold miss their aim.
A *ceiling* is the share of offers that [could prove at all](../docs/internals/report.md#the-ceilings) under the stage rule. Refusals stay in every denominator.

## Round trips Proved and saved

```sh
bench/world.py fenwater-internet --pings DIR --seed N --duration-s 20 --warmup-s 50    # also --any-bureau, --not-fixed, --not-steady
bench/world.py fenwater --seed N --duration-s 20 --warmup-s 30
```

One 32-core machine runs 6,064 relay processes and 30,000 clients, who offer 33,334 round trips a second, and also the simulated Earth and the judge.
Nothing was tuned on these seeds, but the landmarks' sites were chosen on the same set of pings. No run had a false proof or a lost receipt.

### On measured pings, with last miles and loss

The reference is `cd07d3f`: this [world](../docs/internals/worlds.md), with one RTT for the whole circuit. Its runs alternated with the others.

| `fenwater-internet` | Aim | Seed 601 | Seed 602 | Seed 603 |
|---|---|---|---|---|
| Proved and saved a second | | 11,850 | 11,661 | 11,701 |
| The reference | | 7,682, on a disturbed host | 8,044 | 8,059 |
| Never-once: share, ceiling and reference, in % | | 34.0, 36.3, 18.9 | 33.3, 36.9, 19.9 | 34.6, 36.8, 20.7 |
| Times the reference | 1.5 | 1.79 | 1.68 | 1.67 |
| Never-twice, likewise | | 48.0, 55.8, 43.6 | 48.7, 56.7, 45.8 | 43.5, 51.5, 42.3 |
| Reply overhead in ms at p99, with no cell lost | 20 | **32** | **21.6** | 13.2 |
| Refused as `Busy` | 0.3% | 0.17% | 0.16% | **0.42%** |
| With any bureau: Proved and saved a second | | 19,966 | 19,607 | |
| Never-once, and times the reference | 2.2 | 52.6%, 2.78 | 51.1%, 2.58 | |
| Never-twice | | 95.8% | 97.4% | |
| Reply overhead, as above | 20 | **37.9** | 18.4 | |

Of those sent to a named bureau, 97.6% to 97.8% proved. Counting round trips that lost a cell, the overhead is 125 to 354 ms at p99, and the reference's 0.9 to 1.2 s.
A round trip costs 754 to 808 µs of CPU over all nodes, and the reference's 1,244 to 1,392. Stages [do nothing for never-twice](stages.md).

| Seed 601, with 30 s of warm-up | A second | Never-once | Never-twice |
|---|---|---|---|
| Positions not fixed, and just confirmed; a compiler ran beside it | 11,736 | 34.0% | 46.8% |
| No steady landmark | 8,397 | 20.8% | 47.4% |

A position that is not fixed grows, so that row is a best case.

### On clean links

| World | Seed | A second | Of offers | Aim | Ceiling | Overhead at p99 | CPU a round trip (aim 450 µs in `fenwater`) |
|---|---|---|---|---|---|---|---|
| `fenwater` | 611 | 27,535 | 82.7% | 80% | 87.0% | 3.4 ms | 430 µs |
| | 615 | 27,748 | 83.2% | 80% | 88.4% | 3.9 ms | 399 µs |
| With no steady landmark | 611 | 22,806 | 68.4% | | 73.4% | 3.4 ms | 456 µs |
| With release 0.3.0 | 611 | 23,903 | 71.8% | | | 4.8 ms | 428 µs |
| `fenwater-pings` | 612 | 13,863 | 41.5% | 37% | 44.1% | 3.7 ms | 646 µs |
| `fenwater-meetable`, 35,000 offered | 614 | 34,897 | 99.8% | 2 million a minute | 100% | 4.7 ms | 393 µs |

In `fenwater` the gain is all never-once: never-twice proves 74.3% on seed 611, and 78.7% with 0.3.0. In every world a receipt is saved **2.1 to 2.3 s** after its reply at p99,
against an aim of 0.6. Claims [gather](claims.md) unless somebody waits for the receipt, since sending them sooner overloads this machine.

### Files on a lossy link

`tools/bench-transfer` on 8 cores, seed 31: 50 MB over a 40 ms circuit with 13 ms of slack.

| Loss each way | MB/s | Aim | Bytes Unproved | Aim |
|---|---|---|---|---|
| 0.5% | 3.0 | 2 | 1.9% | 4% |
| 2% | 1.6 | 1 | 4.4% | 12% |

## When machines fail

`bench/world.py deaths --seed 613 --warmup-s 45` scores 120 s at scale 1; a compiler ran beside part of it. It proved and saved 27,695 a second, and no request ran twice.
**0.094%** of requests went unanswered, against an aim of 0.02%; at scale 0.02, two runs left **0.05% and 0.35%**. Offers were held 3.3 ms at p99, and saving paused for 1.2 s at most.

| Offer to saved, in s, for the clients that it hit | p99 | p99.9 |
|---|---|---|
| The largest twentieth of the relays die | 4.5 | 8.7 |
| Two landmarks | 5.0 | 7.0 |
| A hosting site | 9.6 | 14.9 |
| A bureau's instance | 6.5 | 8.5 |
| Both leaders | 3.4 | 4.3 |

| Outage, at scale 0.02 to 0.03; the aim is 3 s, or 5 s where a leader must change | Cost |
|---|---|
| The log's leader is cut off from the endpoints; from the directory | Saving pauses 0.63 s; 0.43 s |
| One replica of five is dead, and two others restart in turn | 0.42 s |
| On real hosts: one-way and partial partitions; power lost in turn | 1.2 s; 0.9 s |
| A bureau's routes get 2 ms longer | **3.9 s** at p99.9 |
| A whole shard is down | Sessions move, but receipts sent before the move wait for it: **11.9 s** at p99 |

| `storms`, at scale 0.1 on 8 cores, seed 641 | Aim | |
|---|---|---|
| Back to 95% after 45 s without the directory | 5 s | 1 to 2 s |
| After a freeze of 2 s | 5 s | **22 s**, and about 80% within 3 s |
| After a burst of 8 times the load | 5 s | **35 to 50 s** |
| The burst's lowest goodput, of its peak | 85% | **79%** |

The log's return from an outage can also stall proofs, once for 2.5 s. The cause is unknown.

`bench/surge.py surge-3x --seed 421`, on 8 cores, proves 3,648 a second, and its worst 10 s are 88% of its best.

## Against Tor

`bench/relay.sh --tor DIR --rates 20000,0` on 8 cores: three relays, 1,000 circuits and 400 bytes each way, with Tor 0.4.9.11 at its best setting for each row.
Receipts' traffic is included, at 2.7 claims a signature, like the shipped client's under load. There were two sittings.

| | Aim | Alibi | Tor | Ratio |
|---|---|---|---|---|
| Round trips for each relay CPU-second, saturated | 3 | 59,519 and 55,814 | 19,760 and 18,544 | 3.0 in both |
| The same at 20,000 a second | | 12,300 to 12,800 | 10,600 to 11,100 | |
| p99 at 20,000 a second, in ms | | 0.84 to 0.89 | 2.9 to 3.0 | |
| Resident MiB | | 8 to 11 | 45 to 74 | |

That leaves no margin. If every round trip sends its own claim, the ratio is **2.0 to 2.3**. Below saturation, both mostly pay for being woken.

## Against etcd

`bench/log.sh ETCD --mixes fenwater --seed N` on 8 cores, which also ran the load: three replicas with fsync, and etcd 3.4.23. Seeds 651 and 652 ran three times each, at 2.9 claims a signature.

| | Aim | Alibi | etcd | Ratio |
|---|---|---|---|---|
| Saved for each CPU-second, against single puts | 10 | 91,000 to 114,000 | 5,400 to 6,300 | 14.7 to 21.4 |
| Against transactions of 128 puts | | | | 5.7 to 8.6 |

One shard saves 386,000 to 506,000 a second, and a receipt takes 40 to 46 bytes. Checking signatures is the largest cost, and these figures need AVX-512, which a build inside the
checkout enables. For `cargo install --git`, set `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'`.

## A large log

On 4 cores with a warm cache, in the development profile, an audit of 10,000 receipts takes 0.45 to 0.49 s in a log of 10 million, and 0.58 to 0.64 s in one of 100 million.
[The journal](large-log.md) has the method. An empty replica copied 1,061 MB in 5.5 s. At that rate a full shard of 250 GB would take 22 minutes.

## Faults

| Check | Size | Found |
|---|---|---|
| [The search](../docs/internals/lab.md#the-search-for-false-proofs), in the simulator, where pauses are simulated too | 2,155 worlds; 223 million staged round trips, 18 million of them truly detoured | No false proof. Five alarms were [the judge's faults](promise-check.md#five-alarms-in-the-long-search). |
| [The promise check](../tools/promise-check/README.md), on real processes | 829,261 round trips, 13,833 truly detoured; 108,651 Proved receipts rechecked by a second program | No broken promise |
| Of those, on six hosts | 10 real power losses and 6 partitions; 217,012 saved receipts | None lost |
| Real commands, under replica faults and 8 restores | 9,891 commands | No objection |
| Anchors moved by 500, 700, 1,000 and 2,000 km, and restarted | 536 at each distance | 24, 5, 1 and 0 went unseen |
