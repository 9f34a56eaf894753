# `doctor` said ready while the log did not know her key

Case: `client/doctor-misses-lagging-log`.

**Found by** the independent test of the fixes to a reporter's home.

**It showed** as exit 0 from a new reporter's `doctor`, and then a refusal from `send`, while the log was cut off from the directory.

**Cause.** The trial write named a snapshot and no client.

**Fix.** It names her key too, and the log refuses it as it would her claims. Failing every trial on a log that is cut off would alarm those who can still send.

**Test.** `a_trial_passes_only_for_a_client_that_the_log_knows` in `log`.

**Cost.** The call `log.trial` becomes `log.try`. Two reporters who ask at once share a trial only if it fails.
