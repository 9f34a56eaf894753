# Where the rest of `provable_staged` goes

**Problem.** To any bureau on measured pings, with 100 endpoints and thousands of region sets, plans prove about 85% of the judge's `provable_staged`. The aim was 95%.
[A better choice of bureau](the-planner-picks.md#wrong-guesses) had changed nothing, and nobody knew where the rest went.

**Outcome.** The aim cannot be met by planning. Plans already reach 99% of what a planner who knew every link could do. Most of the gap is circuits that the ceiling counts and nobody can use.

## The steps between the two

`planning -- shares WORLD --any-bureau --clients 4000` on `peak-cold`, seed 4127, with Tor's sites and measured pings. Its best circuit goes by the proof's own terms, with every link known and every queue empty.
[A patch](the-share-that-is-left.patch) then grants that circuit the ceiling's liberties, one after another.

| | % of the load |
|---|---|
| What the planner's plans prove | 65.0 |
| The best circuit | 65.6 |
| With two volunteers before the first landmark of a long circuit | 65.6 |
| Counting a circuit as always in time if it is so on average | 65.6 |
| With volunteers who can send under 300 packets a second | 69.6 |
| With hostile volunteers | 70.0 |
| With one volunteer serving as two or three hops, where it has no neighbour | 72.8 |
| The judge's ceiling, in a run of such a world, where radii are zero and outlines bare | About 74 |

The first 1,000 clients alone gave 64.2, 64.8, 68.5 with hostile volunteers, and 72.2.

So 2.8 points need a circuit with one relay in it twice, and about one needs borders that are less safe. Four need the smallest relays.
Those stand in places with few others. The planner does offer one when nothing else will do, but a reporter's own cells queue there, and it cannot carry a town.

## Wrong guesses

- That links between two volunteers, which nobody times, hid quicker first stages. Knowing them all gains nothing.
- That the limit of 48 pings left fast first links unfound. All that the planner does not know costs 0.6 points together.

## What would raise it

Volunteers of ordinary size where there are none, or only one: those two steps are worth 6.8 points. That is [the operator's choice of sites](../docs/internals/planning.md#where-to-put-landmarks), and no change of code.
What a run loses below its plans is load, which [where the time goes](where-the-time-goes.md) has.
