# A plan failed although a planner was up

There is no case. **Found by** the check of the promises, in reading.

**It showed** when an instance's own planners and its first stand-in were all down.

**Cause.** A call tried one stand-in, and left the next to the next call.

**Fix.** After one failure it pings the rest, 0.1 s apart, and calls the first that answers. Later calls start from the stand-in that did.

**Test.** `a_call_succeeds_while_any_planner_is_up`, and `many_silent_planners_cost_a_call_one_time_out`, which also bounds the planners that are given the call. The test beside it had asked for the two failures.

**Cost.** An instance may connect to several planners that it then does not use. With all of them silent, its first call takes two time-outs to say so, and so does each later one if it has several stand-ins.

**Options that failed.** Calling each in turn. The independent test paused seven of eight, and at 1.5 s each the send gave up first.
