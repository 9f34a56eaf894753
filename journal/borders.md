# How much sea a region takes in

**Problem.** Natural Earth lacks many islands. country-coder's outlines take them in, but as triangles that reach up to
thousands of kilometres into the ocean, which loses proofs.

I built the options below and checked each against 16,721 OpenStreetMap points of outlying land, 36 of which are errors
inside Lesotho. *Provable* is the share of 3,000 random pairs of large cities, with no landmark, whose bound exceeds a
round trip at stretch 1.075 plus 250 km, under one of US, RU, CN, IR, GB, TR, DE and SA. Bare outlines on WGS84 give 43.8%,
and 65.5% for US.

| country-coder's outlines | Real points missed | Provable | For US | Median bound lost |
|---|---|---|---|---|
| Cut to Natural Earth's land | 2,043 | 42.8% | 65.2% | 128 km |
| Cut to 1° from it | 622 | 42.7% | 65.2% | 138 km |
| Cut to 2° from it | 397 | 42.7% | 64.9% | 138 km |
| Whole | 1 | 42.1% | 59.9% | 138 km |
| **Whole, but cut for the United States, and with Halul** | **0** | **42.5%** | **63.5%** | **138 km** |

Every general cut lost real islands, and gained under a point. Of those eight countries only the United States paid much
for its triangles, and its islands are few and well known, so only its outlines are cut. A test lists those islands. The
`NEAR_SHORE` table in `tools/borders/outlines.py` makes the same cut for any of its features.

The one point that the whole outlines missed was Qatar's Halul. It was added after the check found it, so the final zero
is not an independent result; one miss in 16,685 is the fair estimate of what is still missing.

**A wrong guess.** I first gave Diego Garcia to the United States. One base in the middle of the Indian Ocean cut the
provable share for US from 59.9% to 51.7%, and by that rule every overseas base would count. Regions now follow
jurisdiction, and the docs say so.

**Shared city names.** Taking the largest of several towns with one name is convenient, but it would put someone in
London, Ontario 5,900 km from where she is, and her proofs would be worthless. A shared name is an error that lists the
choices.

## Open sea

The first measure missed a cost, since it had no landmarks and few routes in Asia. Cutting the outlines of the twelve most avoided countries to 0.15° from
Natural Earth's land, which would be unsound, raised [what any planner could prove](share.md) by half a point of the ceiling. Most of that came from a few
corners: the Northern Marianas reached 9° toward the Philippines, which cost Manila and Hong Kong 7 to 9 ms under "never US", and Kaliningrad's cost Oslo 0.7 ms.

A cut by distance from the shore loses islands. So the second set instead leaves out eight named boxes of deep sea, from country-coder's outlines only.
No land of Natural Earth's, no outlying point and no town of 500 people lies within 0.16° of one, and the tool refuses a box that touches Natural Earth's land.
The 30 km are still added around what is left.

With finer cells, 45 of the points that are wrongly labelled South Africa fall outside its region, where 36 did. All are inside Lesotho.
