# A prefix that was never withdrawn hides her return to its place

Found by the independent test of the last fix to IPv6 prefixes. 0.5.0 has it too. Case: `proof/unwithdrawn-prefix-hides-return`, also with `--gone` and `--lapsed`.

**How it shows.** She fixes her position in Lisbon while her kernel still prefers Tunis's prefix, and goes back with the same router. A message from Tunis is Proved never TN.

**Cause.** [The rule](second-hop-hides-move.md) sees a prefix that comes or is back in use, and never one that only goes.

**Fix.** A prefix is absent, deprecated or in use. It is a move if one stands higher than it did, or higher than one that was in use behind the same router. When the provider's IPv6 is down all of a router's fall alike, which expires nothing.

That alone left the plain case, as the independent test of it showed: both stay preferred for hours, so no address changes. But the kernel notes when each was last advertised. So a prefix that its router's latest word left out counts as deprecated, and is back in use when it is named again.
Two routers on one link advertise in turn, and DHCPv6 and temporary addresses have times of their own, so none of those is compared. Refusing `--fixed` with two prefixes was considered, and would keep such desktops from it for good.

**Tests.** `of_two_prefixes_in_use_one_that_outlasts_the_other_is_a_move` and `a_prefix_that_was_never_withdrawn_shows_her_return_by_being_renewed`. Each fails without its half of the rule.

**Cost.** One router that names two public prefixes in separate advertisements expires her position at each.

The test of that rule (`place-without-ipv6-hides-return --outage`) found that the stale prefix rose when the present one was withdrawn. A withdrawn one's renewal counts too: `the_last_places_prefix_does_not_rise_when_this_ones_is_withdrawn`.

**Still open.** The same case, plain, `--bare` and `--new-gateway`. If the new place gives no public prefix, the stale one has nothing to be compared with, and her machine shows just what a desktop does between two advertisements.
Asking the router takes a raw socket, and so root. A private prefix would sometimes do, but many homes have a hub that advertises one at times of its own, and every desktop there would keep expiring. A router with a new link-local address looks like two.
The former test "the last places prefix hides no return from a place that gave none" was expected to fail.

**Since then.** [A proof has no position](../no-position.md) now, so nothing can expire one or rest on one. That code and its tests are gone.
