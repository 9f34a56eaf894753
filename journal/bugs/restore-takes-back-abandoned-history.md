# A restore took back another history's segments in place of the shard's own

**Found by** the independent test of the operator's tools. Case: `restore-takes-back-abandoned-fork`.

**How it showed.** An earlier restore had left segments in the stores. The next took those, and silently left later days that had the same leaves.

**Cause.** It took whichever segment was longest.

**Fix.** It looks for the longest row of segments whose tree matches the witnesses' spans. Beyond that it prefers what was saved last, and it names the days of all that it leaves.

**Test.** `a_restore_takes_back_the_history_that_the_witnesses_saw_and_saves_the_rest_of_another_again`.

**Cost.** The operator's machine reads both histories.
