# One owner's deaf relays locked reporters out

Case: `nodes/deaf-relays-block-bootstrap`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** with 64 relays on one machine that answered challenges and passed no cell, among 8 honest ones. After a few sends she could not connect.

**Cause.** Contacts were drawn evenly from all volunteers, so most of hers were deaf.

**Fix.** No operator and no address gives more than two contacts, unless that would leave fewer than six.

**Test.** `one_operators_or_one_machines_many_relays_crowd_out_nobody`.

**Cost.** A network of few owners hands out fewer contacts. An owner with many addresses and many operator keys still counts as many.
