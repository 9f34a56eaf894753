# Relearning the same router expired her position

Case: `client/neighbour-flush-expires-position`.

**Found by** the independent test of the fixes to a reporter's home. No release had it.

**It showed** as "this machine is on another network" when the kernel forgot its neighbours during a download.

**Cause.** A router that was missed at two looks, with a packet heard between, counted as another network. But packets come in without the kernel knowing the router.

**Fix.** A forgotten router shows nothing if the same client saw it within the last minute, and her addresses and routes are as they were. The client still looks at every turn meanwhile, so a different router is seen before any answer that passed it is judged.

**Test.** `a_router_that_was_just_seen_may_be_relearned_while_packets_come_in`.

**Cost.** If her router falls silent on a link that stays up, and a VPN carries on by another that she already had, that is seen up to a minute later. A position outlives five minutes of sleep as it is.
