# A plan failed although a planner was up

There is no case. **Found by** the check of the promises, in reading.

**It showed** when an instance's own planners and its first stand-in were all down.

**Cause.** A call tried one stand-in, and left the next to the next call.

**Fix.** It goes on through them all, and later calls start from the one that answered.

**Test.** `a_call_succeeds_while_any_planner_is_up`. The test beside it had asked for the two failures.

**Cost.** With more than three planners and all of them silent, an instance takes 1.5 s for each before it says so. The client's own wait ends sooner.
