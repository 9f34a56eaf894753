# One reporter's false feedback had honest relays shunned

There is no case. **Found by** the check of the promises, in reading.

**It showed** in a test of the map: 50 reports on a circuit that nobody built took three relays out of nearly all plans.

**Cause.** Feedback did not say whose it was, so one client's many reports weighed as much as many clients'.

**Fix.** The endpoint adds which of eight circles her key falls into. A relay's suspicion is the sum of what each circle has laid on it, and one can lay at most 0.15, which about halves its circuits.

**Test.** `one_clients_reports_on_circuits_that_nobody_built_get_no_honest_relay_shunned`. In `relays_that_spoil_circuits_stop_being_drawn_and_the_others_do_not`, each report has its own client.

**Cost.** A planner learns three bits of a hash of her key. Where few reporters are at work, planners shun a true spoiler less; each client still remembers its own. Several dishonest reporters can still have a relay shunned: ten take three relays from 3% of the plans to 0.5%, and `known_issue_several_clients_reports_on_circuits_that_nobody_built_get_no_honest_relay_shunned` is expected to fail.

**Passed over.** A limit at the endpoint, which she would multiply by using every instance. Telling the planner her key.
