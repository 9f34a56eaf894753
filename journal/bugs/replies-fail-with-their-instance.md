# `replies` failed if its instance died in a download

**Found by** the fault tests of 0.7.0, as a known issue.

**It showed** as exit 1. The next run resumed.

**Cause.** Only an unreachable inbox led to a new session.

**Fix.** So does a stream that is gone or reset.

**Tests.** `a_download_of_a_reply_outlives_its_instance`.

**Cost.** None.
