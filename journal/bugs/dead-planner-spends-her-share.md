# While a planner hung, a reporter was told that she had used up her share of it

Case: `transfer/dead-planner-spends-her-share`.

**Found by** the independent test of the fixes to relays and shares.

**It showed** when 80 sends started at once with the only planner paused.

**Cause.** Each unanswered request held a deposit from her share, so a guess stood for work. The other way round, a plan that outlasted the time-out cost her nothing, since nobody read its reply.

**Fix.** Only what a planner says it did is charged. A count bounds her requests under way at 60, and one past it goes unanswered, as the others have. A call outlives
its time-out by up to 30 s, so that its cost is still charged. A client that is past her share goes on with her old plan's routes, as when no planner answers.

**Passed over.** Charging each time-out would blame her for a hung planner again.

**Tests.** `requests_that_hang_are_bounded_and_spend_nothing`, `a_plan_that_outlasts_the_time_out_is_charged`,
`a_client_past_her_share_of_the_planners_is_refused_only_if_she_has_no_old_plan`.

**Cost.** An endpoint holds a call to a stalled planner open for longer.
