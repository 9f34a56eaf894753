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
A smaller scale, at which the machine has room, would settle it. That was not run.

[Stopping at the count](bugs/tcp-sends-past-the-count.md) has its own cost, from the simulator.
