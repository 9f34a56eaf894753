# `replies` passed while the bureau with her reply was down

**Found by** the independent test of the mends to items and replies.

**It showed** as exit 0 from a home that was put back.

**Cause.** A silent bureau was passed over if her home knew of no item there. No home can know that.

**Fix.** Any bureau that is down fails the command, which still fetches all that it can, and sends what waits. The independent test of this mend found that the sending had been left out. Only one with no inbox, or to which a planner finds no way to prove, is passed over. Asking the log where she has posted was not built: that is a search of every segment for each asking.

**Tests.** The end of `replies_are_found_at_a_bureau_that_her_home_does_not_know_of`, which had asserted the exit 0.

**Cost.** While any bureau outside her forbidden regions is down, `replies` exits 1 unless she names her bureaus.
