# One costly policy stalled every planner

Case: `nodes/costly-policy-stalls-planners`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** when a reporter asked once a second under 256 vast discs, whose edges were equally far all along. Most of another's sends failed with "no planner answers".

**Cause.** The search followed the whole edge once for each disc, with no bound on its work. A plan holds the map meanwhile, and nothing limited one reporter's share. The log's leader does the same search.

**Fix.** Areas share their cells, 64 to an entry of the queue, and cosines settle which of them meet a cell. Every length is the same as before, to the metre. A planner, which only predicts,
takes a leg's lower bound after 4,096 steps. Each endpoint and each log leader allows a reporter 3 s of that CPU time at once, and then a tenth of a core. Past it a plan is refused
with the cause, and the log says that it is busy, so she keeps the run. The planners say what each answer cost, and still learn no key.

**Passed over.** A limit on steps in the proof itself would change verdicts, or leave receipts that no log would save.

**Tests.** `areas_that_share_a_search_give_the_very_lengths_that_each_would_alone`, `an_edge_that_many_areas_follow_is_not_searched_once_for_each`,
`a_client_whose_plans_cost_too_much_is_refused_and_nobody_else_is`, `a_client_past_her_share_waits_only_with_new_circuits_and_holds_up_nobody`.

**Cost.** The planners' call has a new name. The share is counted at each endpoint, so a reporter has one for each instance that she reaches.
