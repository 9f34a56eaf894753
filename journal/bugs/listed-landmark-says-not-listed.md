# A listed landmark said that it was not listed

Case: `nodes/listed-landmark-says-not-listed`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** for five minutes after every start, in `relay status`, the log and a gauge.

**Cause.** Its first registration is answered before its place is checked. It then saw itself in a snapshot, asked no more, and kept that answer.

**Fix.** An anchor stops asking only once the answer agrees with the snapshot.

**Test.** `a_listed_anchor_learns_its_standing_at_once_and_keeps_showing_its_address`.

**Cost.** One more registration at each start.
