# Under a VPN, a second next hop or the other family hid a move

Found by the independent test of 0.6.0's clients and connectors. Cases: `proof/second-hop-hides-move`, also with `--ipv6`. The test of its fix added `proof/lingering-prefix-hides-move` and `proof/late-ipv6-expires-position`, and later tests `proof/unasked-router-hides-prefix`, `proof/added-prefix-expires-position`, `proof/late-prefix-hides-move`, `proof/old-prefix-hides-return` and `proof/side-prefix-expires-position`.

**How it showed.** A fixed position in Lisbon was Proved from Tunis. In one case her Wi-Fi was the second hop of a default route whose first was an unplugged cable. In the other, a hotspot kept its router and IPv4 address, and changed its IPv6 prefix.

**Cause.** Only a route's first hop was read, and only one family of each device. An address of one family could also stand for one of the other behind the same router.

**Fix.** Each hop is a route, each device counts once in each family, and a way is matched only by its own address. The allowance for a link that comes back with IPv6 first needs no such match, since both families are stored.

That fix missed a real renumbering, in which the kernel keeps the old prefix for hours, so that no way goes. It also expired a position under a VPN whenever IPv6 came back after IPv4. Any one way behind a router shows that she is still on its link. For the renumbering, a new prefix behind a known router was tried. That missed a router that the kernel had not asked for, and took a first or a private prefix for a move. A new public prefix beside an old one was tried next. That let a first prefix in without storing it, so its renumbering went unseen. The rule is any public prefix that she had not. One counts although its device has no IPv6 route, and so does a deprecated one that comes back into use, as when she returns to the last place. Leaving deprecated ones out was tried, and hid a new prefix that had run out before she sent (`proof/deprecated-prefix-hides-move`).

**Tests.** `a_public_prefix_that_is_new_or_back_in_use_is_a_move_though_it_has_no_route`, `any_new_public_prefix_is_another_network_whether_or_not_the_router_is_known`, `every_next_hop_is_a_route_with_a_carrier_of_its_own` and `one_family_on_a_link_hides_no_change_of_the_other`, which failed first.

**Cost.** A provider that changes her IPv6 prefix each night expires even a fixed position, with or without a VPN. The machine cannot tell that from a hotspot that has moved. So does a first prefix that comes after she confirmed, which `added-prefix-expires-position --late` calls a bug: as with a router that first answers later, nothing shows that it is this network's. So does a split tunnel that brings a public range. A position that 0.5.0 stored expires once on a network with public IPv6.
