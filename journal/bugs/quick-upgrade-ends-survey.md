# A quick upgrade from 0.9.0 ends a sound survey

**Open.**

**Found by** the independent test of the rule that most replicas must vouch.

**It showed** when the replicas were upgraded 2 s apart and the anchors 1 s apart. An anchor logged that too few machines could vouch for its clocks, and `status` reported `place_unconfirmed`. It happened in 2 of 15 runs, and in 8 of 8 that ran at once on a busy machine. It is an outage until `resurvey`: no false proof was seen.

**Cause.** Not traced. The anchor's 0.9.0 process may not yet have noted the restarted replicas in its saved readings, which leaves nobody to vouch for them.

**Tried.** Four of the eight runs had the fix for [the weak rule](upgraded-anchor-keeps-weak-rule.md), and four did not, so that fix is neither the cause nor a cure.

**Tests.** None yet.
