# A relay that had spent its cap still answered TCP callers

It was a known issue.

**It showed** as a finished handshake with a relay that rested. None of those bytes were counted.

**Cause.** The kernel answers each caller before the relay can hang up.

**Fix.** While the relay rests, its listeners take only packets whose time to live is 255 (`IP_MINTTL`, `IPV6_MINHOPCOUNT`). No packet that passed a router has that, and the kernel drops the rest in silence.
Only a caller on the relay's own link who sets 255 is still answered.

**Failed.** A closed port sends resets. A socket filter was built and taken out, since Linux 7.3 allows one on a TCP socket only with privileges, and a relay has none.

**Tests.** `a_relay_that_has_spent_its_cap_answers_no_tcp_caller`, `caps_hold_across_restarts` for the new month, and `a_deaf_listener_answers_no_caller_of_either_family_until_it_hears_again`.

**Cost.** A reporter who calls a resting relay waits for her time-out, as she does by UDP.
