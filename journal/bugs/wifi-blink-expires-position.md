# Beside a mesh VPN, a moment offline expired her position

Case: `proof/wifi-blink-expires-position`.

**Found by** the independent test of the fixes to a reporter's home. No release had it.

**It showed** as "this machine is on another network" after 2 s without her Wi-Fi.

**Cause.** With the default route gone, whichever route was left was taken for a new way out.

**Fix.** A machine with no route to the relays shows no new network. Nor does a way out that it already had when she confirmed, until packets get through without the one that has gone.

The case's control then failed once. Its Wi-Fi comes back a moment before its VPN, and a look in between found another source address. That address is no news if it is the one that she had beneath the VPN.

**Tests.** `the_route_that_is_left_while_her_wifi_blinks_is_no_other_network`, `a_link_that_drops_and_comes_back_is_the_same`.

**Cost.** None. Under a VPN that carries everything, a route added since she confirmed still counts as another network if her Wi-Fi then drops.
