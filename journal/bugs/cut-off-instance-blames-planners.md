# An instance that was cut off made its reporters blame the planners

Case: `record/cut-off-instance-blames-planners`.

**Found by** the independent check of 0.7.0's clients' records under faults.

**It showed** as "no planner answers", beside a sound instance and sound planners.

**Cause.** The client took that to be true of every instance.

**Fix.** Unless she has a plan left, she takes the instance that asked for ailing, and tries up to three others.

**Tests.** `she_is_not_told_at_once_that_no_planner_answers_if_another_instance_may_reach_one`.

**Cost.** With every planner down, the refusal comes later.
