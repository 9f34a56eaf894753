# A volunteer can list a stranger's IPv6 address

**Found by** [the work on IPv6](deployment.md#ipv6). **It is open.**

**It shows** in `known_issue_a_relay_is_listed_at_no_ipv6_address_that_it_has_not_shown_to_be_its_own`. Reporters who have only IPv6 send set-up packets to the stranger.

**Cause.** The relay states the address, and nothing checks it.

**Why it stays.** Only a packet to that address can show whose it is, and the manual promises that the cooperative's hosts need no IPv6. Without it they see the same registration from an honest relay and from a liar.
Other volunteers could check, but the liar may run those too. A check by the replicas that happen to have IPv6 binds nobody while one lacks it, since a relay chooses where it registers.
Listing no unchecked address would lock those reporters out of every network whose directory has only IPv4. No code was tried.
