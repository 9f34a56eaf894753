# A dropped relay said "Ready"

Case: `nodes/dropped-relay-says-ready`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** when a firewall kept a relay's answers in. It also showed for a while after a ban.

**Cause.** The status gave the answer to the last registration. A relay is not told that it was dropped, and registering lists it again.

**Fix.** `relay status` also asks the directory, by a datagram that changes nothing. The relay's own log and gauge still go by its registrations.

**Test.** The ban in `cli/tests/volunteer.rs`.

**Cost.** Anyone who knows a node's key can learn its standing. If no replica answers, the command waits half a second, and gives the relay's word.
