# Relays at the replicas' own provider switched off the check of IPv6 addresses

The independent test of [the rule on far relays](neighbour-vouches-for-broken-ipv6.md) found it. With twelve honest relays in the replicas' /32 and one outside, volunteers got a stranger's address listed. Case: `nodes/near-relays-hide-stranger`.

**Cause.** A replica picked three of all listed relays, and only then dropped the near ones. Often none was left, so silence counted for nothing.

**Fix.** It picks among the far ones.

**Test.** `neighbours_do_not_crowd_out_the_far_relays_and_only_a_few_are_challenged`.

**Cost.** While a check runs, a replica copies the listed IPv6 addresses every 400 ms, and looks up a route for each until it has three far ones.

**Left.** By reading, far relays that are listed but silent still thin the pick.
