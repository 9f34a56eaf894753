# `doctor` said ready while the log was down

Case: `client/doctor-misses-dead-log`.

**Found by** the independent test of 0.5.0's client.

**It showed** as exit 0 from `doctor`, and then a refusal from `send`.

**Cause.** The log is needed only once an offer waits, and `doctor` makes none.

**Fix.** It asks the bureau for a trial write, on the shards that the bureau would use, and is ready only once one has passed. Those who ask at once share a trial.

Opening a real session would need no new message, but would leave her place and policy in the log at each `doctor`, and fail her audits if one were killed.

**Tests.** `the_doctor_names_a_log_that_is_down` in `home`.

**Cost.** Two new control messages, and one write that stores nothing for each `doctor`.
