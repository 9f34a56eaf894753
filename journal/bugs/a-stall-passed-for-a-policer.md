# A stall passed for a policer

**Found by** `it_recovers_from_an_endpoint_that_has_stalled_again_and_again`, when a change to the pace moved its timing.

**It showed** as a rate that doubled only every 8 s on a clear link.

**Cause.** A stall's round trips can be taken for lost. A late one among them rules out a policer, but only did so if it ended first.

**Fix.** It also withdraws a policer that those losses have just shown.

**Test.** The one that found it, unchanged.

**Cost.** None was measured.
