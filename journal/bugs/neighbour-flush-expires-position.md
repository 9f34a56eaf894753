# Relearning the same router expired her position

Case: `client/neighbour-flush-expires-position`.

**Found by** the independent test of the fixes to a reporter's home. No release had it.

**It showed** as "this machine is on another network" when the kernel forgot its neighbours during a download.

**Cause.** A router that was missed at two looks, with a packet heard between, counted as another network. But packets come in without the kernel knowing the router.

**Fix.** A forgotten router shows nothing if the same client saw it within the last minute, her addresses and routes are as they were, and it answers within 3 s of being [asked again](forgotten-side-router-expires.md). The client still looks at every turn meanwhile, so a different router is seen before any answer that passed it is judged.

**Test.** `a_router_that_was_just_seen_may_be_relearned_while_packets_come_in` and `a_router_that_falls_silent_under_a_vpn_is_missed_within_seconds`.

**Cost.** If her router falls silent on a link that stays up, and a VPN carries on by another that she already had, that is seen 3 s later. Before routers were asked again it was a minute. A position outlives five minutes of sleep as it is.
