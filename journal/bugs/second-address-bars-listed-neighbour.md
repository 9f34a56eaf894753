# A relay with a second public address refused the listed nodes on that link

Case: `nodes/second-address-bars-listed-neighbour`.

**Found by** the independent test of the fixes to relays and shares.

**It showed** as a refusal of every create for a listed relay on a second link, in another /16.

**Cause.** The relay takes all its links for near, but the directory tells only of nodes in the /16 that an inquiry comes from.

**Fix.** Such an inquiry leaves from the machine's address in that /16. It has another nonce, so that its reply is not taken to show the router's address.

**Passed over.** If the directory told any listed node of any address, every volunteer could search the Internet for the relays.

**Test.** `listed_nodes_are_reached_on_a_second_link_and_its_router_stays_near`.

**Cost.** None.

**Also.** Such nodes were not reached by a relay whose `--listen` names one address, which does not hear the reply, or beyond its /16 on a wider link. The directory tells a listed host of any address, until that has asked
in vain 16 times in a minute, which is too few for a search. Tests: `listed_nodes_are_reached_all_over_a_link_that_is_wider_than_a_16`, `a_relay_that_listens_on_one_address_asks_from_it_about_a_second_link`,
`only_a_listed_host_is_told_of_far_nodes_and_it_cannot_search_for_them`. A stranger who uses up those 16 has such nodes refused for the rest of the minute.

**Replaced in 0.7.0** by [one rule](../only-listed-addresses.md), which closed what this fix left open.
