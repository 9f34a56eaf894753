# The uneven world at full size

## The problem

`fenwater` has 15 bureaus and about 200 region sets, so it hides every cost that grows with either. `fenwater-uneven` has 100 and over 2,000.

## Runs

All are at scale 1, on 32 quiet cores. docs/performance.md has the six that alternated with 0.6.0.

| Build | Warm-up | Proved and saved a second | Refused `NoPlanner`, in % |
|---|---|---|---|
| With long circuits, before [riding claims](riding.md) and [the quick start](three-round-trips.md); no LTO | 30 s | 4,946; 6,255 | about 29 |
| 0.6.0 | 50 s | 4,213; 8,900; 10,537 | 8.4; 2.6; 2.7 |
| `6dbd99fb` | 50 s | 10,017; 18,980; 19,530 | 0.7; under 0.3; under 0.3 |

The first row looked like a regression. It had a shorter warm-up and no 0.6.0 beside it, so it shows nothing of the kind, and does not show what the two later changes gained either.
The first run of each program was about half as fast as its others. There was no untimed run before them, and the cause was not looked for.

## What is left, in the best run

| Role | Cores |
|---|---|
| Earth | 12.6 |
| Relays | 5.6 |
| Endpoints | 4.3 |
| Clients | 4.2 |
| Planners | 1.2 |
| Log | 1.0 |

The slow replies are offers that were held before they left: 5.7 s of the 5.8 s at p99. `Busy` refused 9.5% of offers, and 9% of those sent were not Proved and saved.
An endpoint still costs about 200 µs a round trip, against 33 when it is busy alone. [An Earth that lends its cores](lending-cores.md) was too late to use.
[Giving the Earth fewer cores](earth-share.md) came next.

## An earlier comparison, on the even world

`bench/world.py fenwater --scale 0.3 --seed 9301 --duration-s 15 --warmup-s 25`, on real processes and 32 quiet cores, three runs of each in turn. About 9,980 round trips a second are offered.

| | 0.6.0 | This version, at `15cfcd70` |
|---|---|---|
| Proved and saved a second | 7,827; 7,794; 7,824 | 7,672; 7,670; 7,693 |
| Of offers, in % | 78.5; 78.1; 78.4 | 76.8; 76.9; 77.0 |
| CPU a round trip, in µs | 922; 919; 844 | 755; 749; 665 |
| Reply overhead in ms at p99 | 106; 86; 89 | 4.1; 3.5; 2.8 |
| Reply to saved in s at p99 | 2.1 in each | 2.2 in each |
