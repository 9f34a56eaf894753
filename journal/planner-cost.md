# A planner's cost at ten times the network

## The problem

[On real hosts](ten-times.md#on-a-new-seed), planners took 27 times the cores at scale 10. Given [the same wire](late-wire.md), the simulator's took 26 times. Of that, 10 is the clients, 1.5 is each asking
more often on the later wire, and 1.7 is the larger map. On an equal wire a client asks no more often at scale 10.

A planner's whole input was recorded from the simulator, for its usual share of 10,000 clients, and replayed. Geometry's caches were not the cause: a planner has as many clients at any scale, and the landmarks are the same.
It was the passes over places. Working out rows of links took 41% of the time.

## What each change gained

Scale 10 on the late wire, replayed side by side on a busy machine, where figures differ by about 5%. Each row includes those above.

| Change | A plan, µs | A refusal that names bureaus | Ticks, ms a second | All, ms a second |
|---|---|---|---|---|
| None | 1,847 | 4,276 | 87 | 324 |
| An endpoint has a place, so its links are kept up to date, and not worked out again after each batch of news | 1,684 | 2,453 | 94 | 295 |
| Distances by a series that vectorises, in place of the arcsine | 1,334 | 1,998 | 45 | 206 |
| A large map is refitted less often, once it is no longer young | 1,442 | 2,061 | 11 | 183 |
| A place's volunteers are a slice, and not a tree that each draw copied | 1,058 | 1,871 | 11 | 144 |
| Only relays that have changed are counted again | 1,138 | 2,006 | 9 | 152 |

The last shows only in the ticks. The rows after the first also have [the links in rows](memory.md). On a new seed, the share of `fenwater` and of `fenwater-internet` moved by under 0.2 points.

| A planner's ms a second, on a perfect wire | Scale 1 | Scale 10 | Ratio |
|---|---|---|---|
| `fenwater`, before | 47 | 64 | 1.38 |
| After | 28 | 35 | 1.27 |
| `fenwater-internet`, before | 91 | 182 | 2.00 |
| After | 43 | 46 | 1.05 |

A plan now takes 540 µs at scale 1 and 610 at scale 10. The rest of the ratio is following three times the relays, at 12 ms a second against 4. Fewer planners would remove that: by these figures three could carry scale 10, but for its start.

The least that a plan need cost is one pass over 64 landmarks' rows and a few over the client's, or some tens of microseconds, and about 180 more for a new client's geometry. What is left above that is spread thinly: looking up
legs is the largest part, at a quarter. It does not grow with the network, and planners are a few hundredths of all the nodes' time, so it was left.

## One stall connected everyone to everyone

An idle network of scale 10, started on cores that were too busy, had planners that did little but handshakes. A call that failed went on through all thirty planners, and a connection is kept for good.
Now a node has its own three and one stand-in. With 30 planners and ten instances of each bureau, all planners were paused for 40 s:

| Cores of planners, endpoints and landmarks together | Before the pause | Just after | 30 s later |
|---|---|---|---|
| Going on through all | 1.1 | 3.5 | 1.8 |
| One stand-in | 1.1 | 1.5 | 1.2 |

The price is that a call may fail although some planner is up, while the stand-in is dead too. The next call tries another.

## The sum over all roles

Each whole network ran as real processes on one shared machine with 100 clients, which leaves little but standing costs.

| Cores | Directory | Endpoints | Log | Planners | Relays and landmarks | All |
|---|---|---|---|---|---|---|
| Scale 1 | 0.12 | 0.18 | 0.36 | 0.11 | 0.51 | 1.3 |
| Scale 10 | 0.25 | 1.04 | 0.83 | 1.11 | 0.80 | 4.0 |

The rest follows the load. On an equal wire the census gives an instance the same cells, shards and planners at both scales, a shard the same receipts, and a round trip the same packets.
Scale 1 took 16.1 cores on real hosts, so scale 10 should take 10 × 14.8 + 4.0 = 152, or 9.4 times. That is a sum and not a measurement.

The real run took a third more for each round trip sent. Its wire explains some of that: in the simulator it takes 9% more packets, twice the handshakes, and three times the planning. The rest was not split.
