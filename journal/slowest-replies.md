# The slowest replies, and who is refused

**Problem.** With no fault, the reply overhead in `fenwater-internet` passed 20 ms at p99 on most seeds, up to 0.4% of offers were `Busy`, and never-twice was ten points under its
ceiling. The guess was that tiny relays queue. They made under a fiftieth of the tail.

Each client's plans, probes and holds were traced in the simulator. The p99 is under 20 ms when under 1% of lossless round trips are over that, so that share is the figure here.

## Causes

| At scale 1, seed 12 | Over 20 ms | Cause | Change |
|---|---|---|---|
| Held for a new circuit, and the backlog after | 0.39% | A busy client with little slack uses a circuit up in a second, and five probes in a row took two | One probe passes a circuit that is like her last |
| Held for a probe after a miss | 0.26% | Jitter was taken from the least slack. A tight far stage hid her last mile's, so each ordinary miss was a surprise | Jitter comes from her own stage or leg |
| Delayed by a hostile relay | 0.08%, and up to 0.58% on other seeds | With ample slack no proof fails, so she stayed and nobody was told | She leaves for a quick standby, and reports it |

What is left is mostly hijacks, clients who prove about half, and the jitter of a mobile link's doorbell and token, which alone puts the p99 near 11 ms.

Most `Busy` offers were not a crowd's. A plan made without pings guesses her first link. On a crowded route she sent none, tried all three routes and blamed the crowd; and
never-twice slack was doubled, so a mobile link's jitter passed for a queue. Planners were told that doubled jitter too, and refused clients who had been proving.

A client whose first circuit ran through a tiny relay lost part of every plan, and was told `NoPlanner` for good. Such relays are no longer among her contacts, and she leaves that circuit.

## Options

These ran on only the 1,166 clients of a world at scale 0.5 who had been stopped or wrongly refused. One setting gave from 400 to 800 slow round trips, by whom a hijack hit.

| | Proved a second | Over 20 ms | |
|---|---|---|---|
| Before | 926 | 907 | |
| Her own jitter, a ping to each new entry, and a new plan when it belies the old | 968 | 896 | Kept |
| And a leg's reserve of 0.2 ms, not 0.65 | 979 | 1,481 | Kept, with the next two |
| Any probe in time passes a like circuit; one that is just late too | 969; 961 | 601; 443 | The second |
| Pings count as the least of two, however many there were | 979, with no reserve | 713 | Kept: an entry looked better with every failure |
| A standby after two misses, even in a crowd | No change | No change | |
| A circuit that served well does not use up its plan | No change | Perhaps less | Stale plans cost `surge` five points, and broke the rule of three guards |
| Seek far slower circuits when none is found | No change | | The ceiling had used one relay twice |
| Avoid the entry of two slow circuits | No change | A tenth less | Where it was the only entry, she would have been refused |

The first rule for slow circuits allowed for her jitter, and so missed a hostile entry, whose random delay she had learned as her own. That had also explained its misses, and spared it all blame.

## On seeds that were not tuned on

Simulated, one run each, with release 0.4.0 and then with these changes. Seeds 16 and 17 showed the hostile relays, and so are not clean.

| `fenwater-internet` | Proved a second | Unproved | Never-twice | Overhead at p99 | `Busy` |
|---|---|---|---|---|---|
| Scale 1, seed 63 | 11,516, 11,681 | 5,207, 5,752 | 43.7%, 45.1% | 12.7, 12.2 ms | 0.45%, 0.34% |
| 0.5, seed 61 | 5,720, 5,734 | 2,711, 3,138 | 50.2%, 51.2% | 15.0, 11.8 ms | 0.21%, 0.11% |
| 0.5, seed 62 | 5,796, 5,894 | 2,652, 2,920 | 49.7%, 51.0% | 16.3, 10.6 ms | 0.23%, 0.05% |
| 0.5, seed 16 | 5,925, 5,987 | 2,457, 2,927 | 46.0%, 47.7% | 15.6, 14.4 ms | 0.30%, 0.14% |
| 0.5, seed 17 | 5,803, 5,861 | 2,982, 3,179 | 46.8%, 48.5% | 34.6, 21.5 ms | 0.30%, 0.17% |
| 0.4, seed 18, any bureau, before the rule for slow circuits | 7,080, 7,133 | 2,729, 2,869 | 88.8%, 89.7% | 12.7, 11.6 ms | 0.02%, 0 |

Unproved is a count over 20 s. Two seeds still miss, each for want of volunteers. On seed 17 the only one in Indonesia delays every reply, and its clients have no other entry. On
seed 63, nine tenths of `Busy` is around Egypt and Nigeria, whose clients fill one entry each, of under 700 packets a second.

Four runs with real processes at scale 1 shared their host, and lost 8% to 23% of their time to it. In three the planners, on about one core, had not got through the cold start. The fourth
proved 11,324 a second, with 25 ms at p99 and 0.05% `Busy`. So the aim for the overhead has not been shown on real processes.

## The gap to the ceiling

On seed 11 at scale 0.5, never-twice proved 44.4% under a ceiling of 54.0%. A planner who knew every link would reach 47.8%, or about 49.4% with tiny relays, once jitter counts, which
the ceiling takes at its mean. Lost packets cost 0.7 points. Never-once had 32.9%, 36.1% and 34.7%, and 0.7 of the last was a city whose one volunteer had been counted as two hops. So
about three points and one were there to win, mostly from clients who prove between six and nine in ten, and whose circuits make the tail.
