# Under a VPN, going from Wi-Fi to a modem was not seen

Case: `proof/vpn-hides-move-to-mobile-link`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** as a message from Tunis Proved from Lisbon.

**Cause.** Her address was the tunnel's, and a router that had gone counted as being offline.

**Fix.** A position also stores her address on the way out beneath the tunnel, and a router on a tap device counts only if there is no other. And if what the network was recognised by is missing at two looks, between which a relay's packet came, it is another network.

Counting every missing router as a change would expire a position whenever her Wi-Fi blinks.

**Tests.** `a_network_that_cannot_be_recognised_is_another`, `a_link_that_drops_and_comes_back_is_the_same`, `a_router_that_is_missed_is_another_network_once_packets_get_through`.

**Cost.** A new address beneath a VPN expires a position, as it does without one.
