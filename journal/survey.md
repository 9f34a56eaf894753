# Who times whom, and who may drop a relay

Every surveyor challenging every relay each few seconds would be 100,000 challenges a second at full size, each waking a
sleeping process, when all the payload sends 200,000 packets through relays. Two things are wanted, and they need
different samples. A relay's life, load and delay need only its two nearest surveyors. A link's speed is shared by an
area, so one relay in it will do. That is about 3,300 a second over the first three minutes, quick first sweeps
included.

Timings are soft state and go straight to planners. When a planner restarts, surveyors sweep quickly again, which needs
no second copy of the state.

## Silence

The directory acts on a report at once, so whoever reports must be sure. Three choices:

- **The surveyor, if others still answer it.** That is safe against a pause or a full cut, but not against a cut between
  it and some relays.
- **Surveyors confer.** They would need addresses in the roster, and a service each.
- **The planners**, which hear every surveyor anyway, wait for two. This was built, on top of the first rule. With every
  planner down a dead relay stays listed, but then nobody is offering it.

## Contradiction

An answer that comes too soon shows only that one of the two is misplaced. If a surveyor simply reported its target, one
moved landmark would get every honest relay near its new place dropped. This cannot wait for planners, since a misplaced
anchor gives false proofs. But an RTT is the same from both ends, so the misplaced anchor is the one that finds several
conflicts, and it reports itself. When two conflict only with each other, both go. That costs an honest anchor until the
operator enrols it again, and it is the only choice that cannot keep the wrong one.

A test on virtual time holds each of these cases. What the survey missed is in [moved-anchors](moved-anchors.md).
