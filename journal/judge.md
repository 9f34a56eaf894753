# The judge

## The problem

An hour at full load is 120 million round trips. The judge must see every one, beside a network that needs the machine's cores, and it must not lean on the geometry that it judges.

## Its own geometry

Bare Natural Earth outlines, simplified to 0.004° with no edge over 0.1°, take 924 KB. Each country has a tree of spherical caps over its edges. The tree only *finds* a vertex or a crossing; GeographicLib then
measures the path, so a detour is always the length of a real path and errs long.

Against an outside reference (shapely and pyproj on the unsimplified outlines), on 1,500 pairs of cities:

| What | Result |
|---|---|
| Hijack routes that the reference also sees touching the country | 1,434 of 1,434 |
| Our detour less the reference's | −9.9 km at least, −0.03 km at the median, +2.1 km at most |
| Countries touched by a geodesic on which the two disagree | 5 in all |

## What it remembers

Receipts are read back after the run, so something must be kept for each round trip. Keeping the round trip would take hundreds of bytes. Its policy, routes, verdict and staleness are nearly always those of the
one before, so they are interned, and a round trip keeps six bytes: that number, and the low bits of its snapshot. P4 and P6 are written to give the same answer in any order of arrival, so nothing is sorted or buffered.

With `cargo run --release -p alibi-judge --example judging_speed -- fenwater 1 60`, on one core of a busy machine, it judged 108,000 round trips a second, in 305 MB with the ceiling. That run gives every client three random
relays each half minute, so most of its time goes on new intercontinental routes.

## P5 from the outside

A receipt's `age_ms` is the client's own word, and a client that miscounts would state a young lease. So the judge also replays the events to find when each endpoint could reach a majority of the directory, and uses every
client's round trips as witnesses of when a snapshot existed. With the lease ignored, the stated age caught 157 receipts and the events caught 124: the events allow a whole lease from the moment of the cut, and the real one had begun earlier.

## The ceiling

Trying all triples is 2×10^11 for each client. Charge each leg `reach(rtt) − 2 × length`, and never-once holds when the four charges together are under the least that a detour adds to any leg. For a given middle, each outer
relay can then be dropped if it fails beside the cheapest relay on the other side, and detours are looked up only for those that survive. Relays at one place are one site. A test compares the search with every triple.

| `fenwater` at scale 1, seed 7 | Ceiling | Time on 12 threads |
|---|---|---|
| Stretch 1.0 to 1.15 | 77.5% | 10 s |
| Stretch 1.4 to 2.6 | 47.1% | 5 s |
| Real pings | 35.0% | 23 s |
| Every policy meetable | 100.0% | 5 s |

The definition leaves radii and regions open. We took zero radii and an outline with 30 km, the least that any sound product could use, so that the choice counts against us.

**A wrong guess.** One sampled moment for each client seemed enough. With ten clients and relays that slowed during the run, two runs of one world got ceilings of 784 and 1,004. Small worlds now sample up to fifty moments a client.

## Two figures that flattered or misled

The gap in saving was first the longest time in which no client heard "saved". With the log's leader killed it read 110 ms, because notices wait up to two seconds for a cell to ride on and kept trickling in. It is now the longest wait
until a round trip answered *after* some moment is saved.

What the story's relays could carry first counted any relay that any story client could use. One landmark across the Atlantic, open to a few clients by a lucky link, made it eleven times too large. A relay must now serve most of the story.

## Planted bugs

Each ran in a small world beside the same world without the bug, which broke nothing.

| Bug | World | What the judge found |
|---|---|---|
| The detour counted twice | Lisbon to Paris, never China, hijacked one way | 86 false proofs: all 86 detoured round trips. Without the bug, 5 were detoured before the client stopped, and none was Proved. |
| Claimed positions trusted | The same, with relays in Madrid that claim the Azores and stop adding delay when the hijack starts | 86 of 86 detoured round trips Proved, and all 207 receipts naming false waypoints |
| The bound rounded up to 5 ms | Relays that slow by degrees | 84 receipts whose inequality fails |
| The lease ignored | The directory cut off | 157 stale proofs |
| An older snapshot accepted | `rewind` | 1,041 round trips out of order |
| Saved before a majority has it | The log's leader cut off from its followers | 45 lost receipts |
| A vote from an empty disk | One log replica wiped and one paused, as a lagging third returns | 1,155 lost receipts |
| Payload after the count | The one-way hijack | The one circuit, with 86 detoured round trips where 5 were allowed |

The two replica bugs first ran in `replicas`, where the directory fails at the same time as the log. Once, on two busy cores, the wiped log replica waited for the directory through most of its 4 s chance to vote, and lost nothing.
So each now has a world in which only the log fails. That one at first missed too, whenever the lagging replica happened to be the leader, and so needed no vote; it is now made a follower first.

**A wrong guess.** The first world for claimed positions had relays standing in China and claiming New York. Nothing was sent at all: a planner that goes by the two ends offers no route as slow as New York, and any claim
that it does accept leaves too little time for a trip to China *both* ways. The lie pays only together with a one-way detour.

## A ceiling for stages, and a count that fades

The old ceiling takes every relay as a waypoint under one RTT. No product can use that rule, and stages can pass it, so it stopped saying how much is left to win. The staged ceiling goes by the product's own rule.
Volunteers are then no waypoints, so the quickest way from an end to each site through one volunteer is all that matters of them, and the four shapes of circuit (no landmark, middle, exit, both) are each a minimum over
those. Never-twice couples the two outer legs, but its allowed region is a staircase, and each step is searched by itself. A test compares the result with trying every triple, under all, half and no landmarks steady.
Neither ceiling is always the higher. `fenwater` at scale 0.03 with 12 landmarks had 18,272 in stages and 16,822 with one RTT; `fenwater-internet` at 0.04 had 32,884 and 36,336, perhaps because a volunteer as a waypoint excuses the bend that it makes.

A fading count depends on the order of all of a session's endings, and round trips reach the judge in the order of their saving. So it keeps 16 bytes for each ending of a session that may fade, and replays them at the end. Replaying behind a
lag would bound the memory, but a long outage of the log would then make the judge wrong. Sessions with a given count keep only their Unproved endings. With 3 to 5% loss on most last miles, 30 sessions went on past a plain count of three
in a simulated run, and neither the judge nor a second checker with exact fractions objected to any.

A world with stopping clocks is of use only if it would show a landmark that is wrongly trusted. With every landmark of `stages` declared steady, though a quarter kept stopping their clocks, the judge objected to 85 of 10,319 round trips
from real processes, each with a time that beat light in fibre. With the true statement it objected to none.

## What it does not cover

The lab itself gives each piece of an upload the client's verdict. So the judge does not cover the code by which `post` and `send-file` pass that verdict on.
In a split run, each host sees only its own services, so a request that ran on two hosts would pass.
On a machine so overloaded that the Earth's sockets overflow, the judge may follow a copy of a cell that the far end declined.
