# The uneven world at full size

## The problem

`fenwater` has 15 bureaus and about 200 region sets, so it hides every cost that grows with either. `fenwater-uneven` has 100 and over 2,000.

## Runs

All are at scale 1, on 32 quiet cores. The last two rows ran in turn, on seed 9417.

| Build | Warm-up | Proved and saved a second | Refused `NoPlanner`, in % |
|---|---|---|---|
| With long circuits, before [riding claims](riding.md) and [the quick start](three-round-trips.md); no LTO | 30 s | 4,946; 6,255 | about 29 |
| 0.6.0 | 50 s | 4,213; 8,900; 10,537 | 8.4; 2.6; 2.7 |
| `6dbd99fb` | 50 s | 10,017; 18,980; 19,530 | 0.7; under 0.3; under 0.3 |

The first row looked like a regression. It had a shorter warm-up and no 0.6.0 beside it, so it shows nothing of the kind, and does not show what the two later changes gained either.
The first run of each program was about half as fast as its others. There was no untimed run before them, and the cause was not looked for.

| Seed 9417 | 0.6.0 | `6dbd99fb` |
|---|---|---|
| CPU a round trip, in µs | 3,068; 1,644; 1,317 | 1,531; 826; 773 |
| Packets that are payload, in % | 13; 22; 29 | 24; 54; 56 |
| Reply overhead in s at p99 | 14.6; 10.0; 9.3 | 10.1; 6.2; 5.8 |

## What was left, in the best of those runs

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

## After the Earth's new share and the door

The question was whether [refusing at the door](the-door.md) had cost proofs, as it does in a simulated burst. 0.6.0 and `ab58a609` ran in turn on seed 9671, which nothing was tuned on.
[earlier-figures.md](earlier-figures.md#an-early-build-against-060) has the command and the headline figures. The median of 24,166 is level with the 22,745 and 24,066 from before the door, so the door was not run alone.
Those two had another seed and no link-time optimisation, so a small loss could hide in that. Replies were 5 to 7 s late at p99 then.

| `ab58a609` | First run | Second | Third |
|---|---|---|---|
| Proved and saved a second | 20,777 | 26,566 | 24,166 |
| CPU-seconds that the machine waited for its host, in about 135 s | 75 | 1 | 113 |
| Of those sent, in % | 90.0 | 99.2 | 96.8 |
| `Busy`, in % | 7.7 | 0.08 | 2.8 |
| Reply overhead in ms at p50 and p99 | 3.6; 2,474 | 1.3; 85 | 2.6; 239 |
| Held in ms at p99 | 2,146 | 78 | 145 |
| Circuit switches a minute | 37,542 | 5,880 | 13,542 |
| Cores of the Earth; of relays | 8.3; 5.9 | 9.5; 4.7 | 8.8; 5.5 |
| Of endpoints; clients; planners; the log | 5.0; 4.4; 0.9; 1.1 | 4.8; 4.1; 0.5; 1.0 | 4.8; 4.4; 0.8; 1.0 |

The second run was not overloaded, and proved 92.5% of its ceiling. The other two lost time to the host. That is the likely cause, but the run that lost most was not the worst, and it is not known when the waits fell.
The share of packets that are payload was not kept for these runs.

0.6.0's second run reported 585 µs a round trip. Its meters gave the clients 2 CPU-seconds and the runner none, against about 34 and 10 in its other runs, while the whole machine used as much CPU as in those.
That figure is therefore left out as misread. The cause was not looked for.

## For the release

0.6.0 and `efe2a4f7` ran in turn on three new seeds. [earlier-figures.md](earlier-figures.md#070-against-060) has the command and the headline figures of all six runs.

| `efe2a4f7`, with 0.6.0 in brackets | Seed 9911 | 9912 | 9913 |
|---|---|---|---|
| `Busy`, in % | 9.7 (31.4) | 0.09 (24.3) | 0.13 (18.3) |
| Held in ms at p99 | 1,704 (9,241) | 103 (9,568) | 83 (8,716) |
| Never-twice Proved and saved, in % | 49.4 (8.6) | 66.3 (17.6) | 66.4 (21.0) |
| The Earth's mean lateness, in µs | 7,639 (291) | 22 (46) | 17 (200) |
| Round trips truly detoured | 680 (69) | 305 (140) | 360 (230) |

In the worst run the Earth itself fell behind, by far more than 0.6.0's did under a longer wait for the host. Its smaller share of the cores may leave it too little room. That was not tested.

The measured pings and `fenwater` were to follow, but the build took 12 minutes and left no time. `deaths` and etcd were not started.
Four benchmarks of `8ae3249e` began on another machine, at a load average of 64 to 156, with a time limit of 94 s. Only `distances` finished.
`bench/links.py` finished two links of six, and the relay against Tor printed no row. `tools/bench-newsroom 1000 3` did not reach its comparison:
a note took 0.15 s by `send` and 0.39 s by `post`, and a reply of 100 MB took 7.7 s to leave and 23 s to fetch, with 15 of 3,326 round trips Unproved.

## An earlier comparison, on the even world

`bench/world.py fenwater --scale 0.3 --seed 9301 --duration-s 15 --warmup-s 25`, on real processes and 32 quiet cores, three runs of each in turn. About 9,980 round trips a second are offered.

| | 0.6.0 | This version, at `15cfcd70` |
|---|---|---|
| Proved and saved a second | 7,827; 7,794; 7,824 | 7,672; 7,670; 7,693 |
| Of offers, in % | 78.5; 78.1; 78.4 | 76.8; 76.9; 77.0 |
| CPU a round trip, in µs | 922; 919; 844 | 755; 749; 665 |
| Reply overhead in ms at p99 | 106; 86; 89 | 4.1; 3.5; 2.8 |
| Reply to saved in s at p99 | 2.1 in each | 2.2 in each |
