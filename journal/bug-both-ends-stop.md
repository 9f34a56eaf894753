# Both ends' clocks stop around one round trip

**Found by** the argument for [the rule of two clocks](stopped-clocks.md#one-rule-in-place-of-the-guesses). It is open.

**It shows** as a proof of a detoured round trip, or on a lease that is too old, if her clocks and an unsteady bureau's both stop meanwhile.

**Cause.** Every reading at both ends is then that of a sound round trip.

**What is safe.** With a steady bureau, everything. With a steady landmark in the circuit, the round trip's stages, and since [the legs' fix](bug-delay-changes-sides-hides-stop.md) its legs.

**Why no third clock closes the rest.**

| Third clock | Why not |
|---|---|
| Any, in a network with no steady anchor, which is the default | One host can stop any set of machines together, and then all their readings are those of a sound run. The only sound rule there proves nothing. |
| The directory's majority | Its replicas are not steady, and have no surveyed places. So the whole RTT to them would be added to each round trip, and that is more than most have to spare. |
| Any, for a lease | The lease matters while the bureau is cut off. A proof would then need a third party's word after each round trip, so the 30 s that a lease gives would be none. |
| A steady landmark that the bureau asks after each round trip | Sound where one exists, and **not built**. Each far time would be raised by what that exchange took beyond light's time, and each verdict would wait for it. The same bound on never-twice's legs left 7 of 183 proofs on measured pings with half the anchors steady. A landmark at the bureau's own site would cost little, but whoever has that machine can run the bureau on it, as steady. |

**Test.** `known_issue_both_ends_stopping_at_once_hides_no_detour` is expected to fail.
