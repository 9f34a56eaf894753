# With no reporter enrolled, `status` passes a dead inbox

**Found by** an independent test, from one failure of `an_older_releases_items_are_missed_if_lost_and_copied_to_new_stores` on an overloaded machine.

**It showed** when the only reporter posted and was revoked, and the inbox and its stores were then lost. `status` exited 0, in 2 of 2 runs.

**Cause.** The stores' faults are left out while the inbox is down, since that is reported instead. But it is reported only once a reporter is enrolled, so that a new network passes. An inbox whose trial write takes over 3 s counts as down too.

**Open, and not tried.** The endpoint should say whether its roll is empty, and only then should a dead inbox pass.

**Test.** `known_issue_a_dead_inbox_with_items_fails_status_although_no_reporter_is_left`. There is no cost yet.
