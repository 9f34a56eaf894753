# Planning without stored plans, and the gap to the ceiling

## What to keep

The first design kept, for each goal, the provable routes between places. But `fenwater` has 23,500 goals for 30,000
clients, so a stored plan would seldom be used twice, and every timing and load report would make it stale. What is
costly is geometry (15 µs for each leg's detour), and no volunteer enters that. So a planner keeps geometry, and one
table of predicted RTTs between places, and draws every plan afresh. A relay change then touches no plan at all.

Times are 16-bit, so the least time onward from each place is a vectorised min-plus pass over the table. A draw picks
one hop at a time under those figures; branch and bound over the same figures is the fallback that misses nothing.

| Version | A new goal, median | All 30,000 | Machine |
|---|---|---|---|
| Every pass made for each request, up to a dozen for a refusal | 1.56 ms | 67 CPU-s | shared, at load 50 |
| Also skipping places that straight fibre could not use | 1.35 ms | (4,000 took 7.6 s) | the same |
| Passes toward an endpoint shared until the map next changes | 0.31 ms | 16.6 CPU-s | quiet, 8 cores |

The rows come from different machines, so the profile is the better evidence: the passes fell from 34% of the time to
7%.

The wrong guess was that a millisecond a request would do. With 30,000 clients starting at once, 97% of offers were
refused for want of a planner. Timings took the map's write lock on the threads that serve calls, requests were planned
after their callers had timed out, and the callers then tried the next planner. Changes are now applied in batches, late
requests are turned away, and a busy planner's goals are not passed on.

The rest of `planning costs --seed 11`: a new goal takes 2.75 ms at p99, and the longest answer 2,091 bytes. A relay
change takes 2.7 µs among 6,000 relays and 0.24 µs among 60,000, where it less often opens a place. That leaves out the
shared passes, which any batch of changes drops once: 0.33 ms more for the next plan, and 3.5 ms at 60,000 relays. Four
planners, as four threads with their own geometry and one map, answer 3.7 times as fast as one.

What grew with the relays was one pass that counted each place's volunteers and their least delay. Those are now kept up to date one relay at a
time. On seeds 201 to 204 the next plan costs 0.18 to 0.25 ms more at 6,000 relays, and 0.19 to 0.28 ms at 60,000. Four planners gave 3.78 to 3.91 times one on
those quiet cores. Nothing was changed for that: their threads' CPU adds up to no more than one planner's, so the lower figures seen before were probably the machine's.

The brute-force test found that tables which ignore a relay's delay and load promise circuits that do not exist, and the
search then spends its steps on them. The tables now count the least delay of a relay that is available.

## Finding fast links

Stretch differs for each pair of areas, so it cannot be fitted, only measured. Surveyors give every link that ends at a
landmark or an endpoint. A circuit whose relays sit in one or two places then has one unknown link, the client's own,
and a ping finds that for two packets where a trial circuit costs dozens. Hence the three steps: assume the slow side,
have the client ping, and only then offer hopeful circuits. Clients' pings stay with the client; sharing them would let
one client's last mile, or its lie, mislead its neighbours.

## The share of the ceiling

These are the first release's figures. [share.md](share.md) accounts for the whole gap, and has what changed.

On virtual time, seed 7, 4,000 of `fenwater`'s clients and all its relays:

| Rule | Of the ceiling | Of those sent |
|---|---|---|
| At most one landmark; at least 0.6 ms of slack | 88.1% | 99.7% |
| Up to two landmarks; at least 0.3 ms | 90.2% to 90.8% | 99.6% |

To see what was left, a throwaway search over the true links looked at each refused never-once client, before that
change. They were missing 7.4 points of all offers:

| Points | What would have proved them |
|---|---|
| 0.5 | One landmark or none, with over 0.6 ms of slack: prediction's own error |
| 1.4 | The same, with less slack than that, where a sixth to a half of round trips fail |
| 1.2 | Two landmarks |
| 4.2 | Nothing that the product may do. The ceiling takes volunteers as waypoints, and has no radii and bare borders. |

So two landmarks were allowed, although that puts two relays of one operator in a circuit. The cooperative already runs
the endpoint, and learns nothing from a second landmark that one as the entry would not tell it. Lowering the slack to
zero was not tried: near the limit, each point gained costs about half a point of Unproved round trips, and an editor's
audit fails on those. Choosing the landmarks' cities for these policies was not tried either.

On seeds that were not tuned on (11, and 12 where two figures stand):

| World | Rehearsed at scale 1: ceiling, share of it, of sent | Real processes at scale 0.1: the same |
|---|---|---|
| `fenwater` | 77%, 90.3% and 90.5%, 99.5% | 78%, 85.4%, 98.8% |
| Stretch 1.4 to 2.6 | 49%, 87.4%, 99.5% | 41%, 85.5%, 97.6% |
| Real pings | 37%, 83.2%, 99.6% | 31%, 87.5%, 99.1% |
| No landmarks | 78%, 82.0%, 99.6% | 72%, 72.0%, 99.0% |

The ceiling is a share of what was offered. Only the first rehearsal had all 30,000 clients; the others had 6,000. In
the last one landmarks still surveyed, and in the real run there were none. Real runs had 40 scored seconds on 8 virtual
cores.

The aim of 92% is missed. Near the limit there are about two points of offers for each millisecond, and real processes
add 1.2 to 1.6 ms to a round trip; that and the hijacks are the likely difference between the two columns.

With one planner killed and then the other two, the same real run proved 86.9% of the ceiling, and the Proved share
stayed at 67% through 25 s with no planner.

## Hostile relays

Weights by claimed capacity reward the lie, and equal weights overload small relays (see [herding](herding.md)); spare
capacity counts up to 4,000 packets a second, half the median relay's capacity. Retrying through the same guard would
give a spoiling guard a fresh draw of the exit each time, so guards are used in turn. With the planner told nothing, a
test of 10,000 clients against spoilers keeps hostile ends under 1.6 times chance. In the rehearsals above they were
0.35% to 0.71% of circuits where capacity predicts 0.9% to 1.9%, and in the real runs 0.04% to 0.3% against 0.4% or
more.

What is left: planners believe enrolled clients' feedback, so one such client can have honest relays shunned for
minutes.
