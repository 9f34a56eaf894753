# A running command sent from her old place for half a second

Case: `transfer/new-position-heeded-late`.

**Found by** the independent test of transfers, during the work on 0.6.0.

**It showed** as receipts Proved from her old place, for payload that left after `alibi position` had put her in a forbidden country and exited.

**Cause.** A running command looked for a new position twice a second.

**Fix.** The same as for [an expiry](running-proxy-ignores-expiry.md): it looks before each turn that could send or judge. A reply that it reads in the turn in which it finds a new position is Unproved.

**Tests.** `what_one_command_knows_of_her_home_a_running_one_heeds_at_once` in `home`, whose running client sends at once after a `confirm`; and `a_reply_that_came_before_a_new_position_was_noticed_is_not_proved_from_the_old`.

**Cost.** None beyond that fix's.
