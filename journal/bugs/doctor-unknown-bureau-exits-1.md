# `doctor` exited 1 for an unknown bureau

Case: `sender/doctor-unknown-bureau-exits-1`.

**Found by** the independent test of 0.5.0's sending commands.

**It showed** as exit 1, where the other commands exit 2.

**Cause.** It treated every refusal alike.

**Fix.** That one is bad input.

**Tests.** `she_finds_her_way_back_when_the_hosts_that_she_knew_have_moved` in `home`.

**Cost.** None.
