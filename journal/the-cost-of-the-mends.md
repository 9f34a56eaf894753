# What the mends after 0.7.0 cost

`bench/world.py fenwater-uneven --seed 10417 --duration-s 10 --warmup-s 50`, on real processes and 32 AMD EPYC cores, in release builds without link-time optimisation.
0.7.0 (`9e5ee1d3`) and `725b5535` ran in turn, three times each, with no untimed run first. Each wrote its own world, and ran in its own lab. About 33,300 round trips a second were offered.
No run had a false proof, a lost receipt or another broken promise. The newer judge is stricter about P6.

| Run | Proved and saved a second | Of offers, in % | Of those sent, in % | CPU a round trip, in µs | Reply overhead at p99, in ms | CPU-seconds waited for the host |
|---|---|---|---|---|---|---|
| 0.7.0 | 22,327 | 67.0 | 95.0 | 793 | 496 | 6 |
| Mended | 14,929 | 44.8 | 81.8 | 1,109 | 3,899 | 1 |
| 0.7.0 | 11,957 | 36.0 | 79.3 | 1,339 | 2,245 | 42 |
| Mended | 20,686 | 62.0 | 91.7 | 888 | 766 | 10 |
| 0.7.0 | 16,225 | 48.7 | 84.1 | 1,020 | 2,294 | 43 |
| Mended | 15,128 | 45.4 | 82.9 | 1,154 | 4,162 | 16 |

The medians are 16,225 and 15,128, a ratio of 0.93. That is well inside 0.7.0's own range, since the machine is full and runs differ by almost twofold.

These runs do not show that the mends are free. The host took more time from 0.7.0's two slow runs than from any other, and of the two quietest runs, the mended one proved a third less.

## With room on the machine

The same, with `--scale 0.4 --seed 10531 --duration-s 20`, and `12987923` as the mended program. About 13,300 round trips a second were offered. No run broke a promise.

| Run | Proved and saved a second | Of offers, in % | Of those sent, in % | CPU a round trip, in µs | Reply overhead at p99, in ms | CPU-seconds waited for the host |
|---|---|---|---|---|---|---|
| 0.7.0 | 9,923 | 74.7 | 99.5 | 827 | 92 | 2 |
| Mended | 9,925 | 74.7 | 99.5 | 834 | 96 | 4 |
| 0.7.0 | 9,953 | 74.8 | 99.5 | 807 | 90 | 1 |
| Mended | 10,024 | 75.4 | 99.5 | 787 | 90 | 0 |
| 0.7.0 | 9,972 | 75.0 | 99.4 | 816 | 90 | 1 |
| Mended | 9,910 | 74.6 | 99.6 | 836 | 86 | 2 |

The medians are 9,953 and 9,925, and the CPU's are 816 and 834 µs. So below overload the mends cost nothing that these runs can tell from noise, except under `echo`.
There, over the whole runs, 99.5 to 99.6% of the round trips sent were Proved before, and 99.2 to 99.5% after. The cost in overload is still not known.

The same again, with `daac84eb` as the mended program, whose clients send UDP unbatched. No run broke a promise.

| Run | Proved and saved a second | Of offers, in % | Of those sent, in % | CPU a round trip, in µs | Reply overhead at p99, in ms | CPU-seconds waited for the host |
|---|---|---|---|---|---|---|
| 0.7.0 | 9,761 | 73.4 | 99.4 | 912 | 99 | 76 |
| Mended | 9,917 | 74.7 | 99.5 | 891 | 92 | 29 |
| 0.7.0 | 9,955 | 74.9 | 99.5 | 779 | 88 | 3 |
| Mended | 9,989 | 75.2 | 99.5 | 864 | 95 | 1 |
| 0.7.0 | 9,924 | 74.7 | 99.5 | 793 | 87 | 0 |
| Mended | 9,933 | 74.7 | 99.5 | 792 | 91 | 0 |

The medians are 9,924 and 9,933, and the CPU's are 793 and 864 µs, which is inside 0.7.0's range. The mended program sent 20 to 45 requests again in a run, and 0.7.0 sent 5 to 8.

[Stopping at the count](bugs/tcp-sends-past-the-count.md) has its own cost, from the simulator.

## The release

0.7.0 and 0.8.0 (`c5a96d20`) ran in turn, three times each, with no untimed run first. Each turn ran scale 0.4 and then the full size, on new seeds.
[The earlier figures](earlier-figures.md#080-against-070) have the commands and the headline figures of all twelve runs. None broke a promise.

| Turn | Proved and saved a second, at 0.4 | At full size | Held in ms at p99, at full size | Offers refused there as `Busy` | As `ProbesFail` | As `NoCircuit` | CPU-seconds of the whole turn | Waited for the host |
|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 10,259 | 26,089 | 81 | 845 | Under 1,000 | Under 1,000 | 6,064 | 8 |
| 0.8.0 | 10,295 | 7,058 | 6,652 | 64,723 | 29,025 | 21,553 | 6,206 | 7 |
| 0.7.0 | 10,294 | 26,158 | 108 | 650 | Under 1,000 | Under 1,000 | 5,875 | 1 |
| 0.8.0 | 10,288 | 20,476 | 1,581 | 18,053 | 6,759 | 2,827 | 6,178 | 2 |
| 0.7.0 | 10,282 | 26,390 | 92 | 192 | Under 1,000 | Under 1,000 | 5,912 | 1 |
| 0.8.0 | 10,271 | 21,368 | 1,270 | 16,709 | 5,787 | 3,415 | 6,174 | 2 |

**At full size 0.8.0 is slower.** The medians are 26,158 and 20,476, a ratio of 0.78, and its best run is 18% below 0.7.0's worst.
The wait for the host was short and alike in each pair, so it does not explain this. The two quietest runs on seed 10417, above, pointed the same way.

At scale 0.4 the medians are 10,282 and 10,288, and the CPU's are 818 and 788 µs. Reply overhead at p99 was higher in each run of 0.8.0, at 83 to 110 ms against 76 to 81.
The earlier runs at that scale showed no such gap, and three runs are too few to settle it.

These runs do not show:

- Which change costs the speed. Nothing was profiled or bisected, and each release ran in its own lab, so the lab's own changes count too.
- Whether 0.8.0 needs more CPU at this size, or recovers worse from a stall. Only 10 s were scored, after 50 s of warm-up, on one seed.
- Where between the two sizes the loss begins, or whether it appears with link-time optimisation, or on many machines.
