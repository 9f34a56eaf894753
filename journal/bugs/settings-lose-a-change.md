# Of two `settings` at once, one was lost

Case: `client/settings-lose-a-change`.

**Found by** the independent test of 0.5.0's client.

**It showed** as a message Proved under the policy that she had just replaced.

**Cause.** Each read the file, changed it and replaced it, with no lock. `confirm` did the same with the position.

**Fix.** `settings`, `position` and `confirm` read and write under a lock on the home. No command that sends takes it, and one that has waited too long for it says so.

**Tests.** `what_one_command_knows_of_her_home_a_running_one_heeds_at_once` in `home`.

**Cost.** None.
