# An anchor ran on without its survey thread

Case: `review/13-dead-survey-thread`.

**Found by** the review of 0.5.0's code.

**It showed** when one system call of that thread was made to fail. The landmark logged a line, carried nothing, and was never restarted.

**Cause.** The thread only logged its error.

**Fix.** It ends the process with status 1, so that its service unit starts it again.

**Tests.** `an_anchor_whose_survey_fails_ends` in `outages`.

**Cost.** None.
