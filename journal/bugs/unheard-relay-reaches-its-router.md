# A relay that started while the directory was down let a stranger reach its router

Case: `nodes/unheard-relay-reaches-its-router`.

**Found by** the independent test of the fixes to relays and shares.

**It showed** when a relay behind NAT restarted with the directory down, and a create named its router's public address.

**Cause.** Only the directory can tell a relay that address, and until it had, the address counted as far. An inquiry also left from whichever address the
stranger's create came to, so the reply could replace the router's address with another of the machine's.

**Fix.** Until the directory has answered, every address is near, so each create waits and makes the relay ask. A create has no say in where an inquiry leaves from.

**Also.** A create toward a neighbour whose listing was due for renewal sent two packets: itself and the inquiry. Renewals run on a timer, once a minute.

**Passed over.** The address could be kept on disk, but a router often gets a new one with the power cut that restarts the relay.

**Tests.** `nothing_is_taken_for_far_until_the_directory_has_shown_its_routers_address`, `a_listing_is_renewed_by_whichever_registry_answers_and_never_for_a_create`.

**Cost.** A relay of a public network that starts while the directory is down forwards nothing until it is back. Each listed neighbour costs one inquiry a minute.

**Also.** A router's new address counted as far until the relay next registered, for up to five minutes. It asks every 10 s, and after a stop of its own it asks before it forwards. That costs about 70 MB a month.
Tests: `its_routers_new_address_is_near_within_seconds_and_no_circuit_waits_for_the_directory`, `after_a_long_stop_it_asks_for_its_routers_address_before_it_forwards`.

**Left then.** The new address is far for those seconds, and while the directory is down, which must not stop the relays. [Hailing it first](relay-sends-to-any-far-address.md) was tried, and undone. The test is the former test "its routers new address is near while the directory is down".

**Replaced in 0.7.0** by [one rule](../only-listed-addresses.md), which closed what this fix left open.

**Since then.** That test went with the rule of near addresses.
