# A short loss of the way reset connections, if the bureau had two instances

Case: `transfer/blip-cuts-connections`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as about 10 resets in 12 chances, for cuts of 3 s in which no process stopped.

**Cause.** Whichever instance she was trying as the way returned got her streams' next steps, and its `StreamGone` is final.

**Fix.** Once she has a circuit to another instance, she gives the one that has her programs' connections one more try, before any step leaves. An upload can go on anywhere, so it does not wait for that.

**Tests.** `a_connection_outlasts_a_silence_of_both_instances_but_not_the_death_of_its_own`.

**Cost.** When an instance really dies with a connection open, the reset and new connections wait for one more circuit to fail. An instance that is still silent while another answers is left, as before, and its connections are reset.

**Passed over.** Staying with a silent instance for the whole 2 minutes, in which no new connection could be made.
