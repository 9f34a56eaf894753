# A bureau's new address went unnoticed for five minutes

Case: `nodes/new-address-unnoticed-for-five-minutes`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** when nobody could send to a network of two anchors, and `status` passed.

**Cause.** An anchor that saw its key in a snapshot registered only every 300 s. Dropping it took two other anchors, and there was one.

**Fix.** An anchor registers every 15 s, which writes nothing unless something has changed. One surveyor's word can also [have a node dropped](cut-off-landmark-keeps-dead-relays.md).

**Test.** `a_listed_anchor_learns_its_standing_at_once_and_keeps_showing_its_address`.

**Cost.** One witnessed read for each anchor every 15 s.
