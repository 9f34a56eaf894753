# Forty-three objections, and which cell was the copy

The first long campaign sent 107 million round trips in 50 runs. In two `hostile` runs (seeds 32003 and 38002) the judge
objected to 43 Proved receipts: 29 crossed a forbidden country, 10 missed a waypoint, and in 4 one country carried both
outer legs. The shorter runs before it had shown nothing of the kind.

The runs kept no history, so the first step was a build that printed every crossing of a suspect round trip, and worlds
that made the suspected ingredients common.

**A diverted cell that was also replayed.** Both worlds had a relay with `replay` and `skip_landmark`. With many such
relays, 7 of 9 runs of a minute had objections. In all 30 trails that were printed the cell had gone straight between entry
and exit, where it died for want of the middle's layer, while the relay's intact replay went through the middle and completed
the round trip. The lab called the first the payload and the second a copy, which is backwards. `early` did the same, by
answering the next request with a reply that it had just diverted. A hostile relay now diverts a cell or replays it, not both.

**An original that its copy overtook.** The first guess for the four never-twice cases was the same cause, and it was wrong:
those worlds gave none. Starting a hijack every 0.15 s did, 8 times in 9 runs. In each trail the one-cell reply crossed the
entry leg twice, first straight and then hijacked. A replayed copy had got its token first, and was the cell that the client
timed; the original left a moment later, after the hijack began. The wire now treats an original that follows its copy over a
link as the extra one. The same world with every hostile behaviour but replays gave no objection in 761,000 round trips.

**Why the product was not changed.** In each case a hostile relay held a cell and sent a second copy of it somewhere. No
timing can rule that out, and [the promises](../docs/promises.md) say so. The cell that the ends accepted took a route that
the receipt rightly allows.

**What the fix costs the judge.** In a round trip of several cells, a copy that stood in for a lost cell hides the next
cell's crossing of that link and those after it. And if the first of two copies is lost, the second's way is not recorded. The campaign was then run again with the same worlds and seeds.

# The one that is left

That second campaign sent 95.5 million round trips, and the judge objected once: `seeded`, seed 34000, a forbidden country crossed. The
run kept no trail, so the lab now prints one for every such case. The same world and seed, 24 times more, gave nothing in 50.7 million.

Twelve short runs then made that world's ingredients common, with a hijack starting every 0.15 s. They gave six objections, all never-twice.
The first trail of each of the three runs was read:

| Ingredients, three runs each | Objections | The trail |
|---|---|---|
| Replays and loss | 0 | |
| The same, with two cells each way | 1 | A reply crossed the entry leg straight and then hijacked. The rule above matches a copy with the next cell, which need not be its original. |
| Replays, and a `sneak` every 0.15 s | 2 | The cell flew 31 ms to an entry that was moved meanwhile, and the acknowledgement left from the new place at once. |
| Sneaks alone | 3 | The same. Acknowledgements carry no tag, so the wire does not charge them for the way between, and they beat light. |

Both are errors of the lab and are not yet fixed. The first could also explain the objection, since that world has replaying relays and
eight clients with several cells, but nothing shows that it does. A tag that names the cell as well as the round trip would settle which is the
copy; the second needs the wire to hold whatever leaves a relay until light could have come from where its last packet arrived.
