# A public network listed volunteers at private addresses

**Found by** the independent test of 0.7.0, as a lead.

**It showed** as volunteers listed at private and loopback addresses, which lead into each reporter's own network.

**Cause.** The directory lists the address that a registration comes from, and checked only a second address's scope.

**Fix.** A replica refuses a volunteer whose address is narrower in scope than its own, and says why.

**Test.** `the_directory_sends_no_reporter_to_a_strangers_address`.

**Cost.** A relay of 0.7 cannot read that answer, and says that none came.
