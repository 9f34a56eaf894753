# An expired position held again when the old address returned

Case: `proof/expired-position-comes-back`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** as a message from Tunis Proved from Lisbon, after `position` and `send` had both said that it had expired.

**Cause.** Only a running client recorded an expiry. The others worked it out afresh each time.

**Fix.** `Reporter::position` is the one way to read the position, and records any expiry that it finds.

**Tests.** `what_one_command_knows_of_her_home_a_running_one_heeds_at_once` in `home`.

**Cost.** None.
