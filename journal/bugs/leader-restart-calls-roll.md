# A leader that restarted alone called the roll

**Found by** the independent test of [the fix that caused it](old-disks-believed-until-told.md). Case: `leader-restart-calls-roll`.

**It showed** as nobody being able to send, with half the anchors down, after only the directory's leader had restarted.

**Cause.** It took up its lead again, and asked only itself whether any replica had kept running.

**Fix.** It asks the others. [How many must have run](lagging-replica-spares-roll.md) was a later bug.

**Test.** `a_leader_that_restarts_alone_calls_no_roll`.
