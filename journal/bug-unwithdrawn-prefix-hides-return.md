# A prefix that was never withdrawn hides her return to its place

Found by the independent test of the last fix to IPv6 prefixes. 0.5.0 has it too. Case: `proof/unwithdrawn-prefix-hides-return`, also with `--gone` and `--lapsed`.

**How it shows.** She fixes her position in Lisbon while her kernel still prefers Tunis's prefix, and goes back with the same router. A message from Tunis is Proved never TN.

**Cause.** [The rule](bug-second-hop-hides-move.md) sees a prefix that comes or is back in use, and never one that only goes.

**Fix.** A prefix is absent, deprecated or in use. It is a move if one stands higher than it did, or higher than one that was in use behind the same router. When the provider's IPv6 is down all of a router's fall alike, which expires nothing.

If both stay in use, no address has changed, and the machine sees as little as behind a hotspot with only IPv4. The time of each prefix's last renewal was considered for that. Two routers that advertise in turn on one link give the same times, so a desktop there would expire every few minutes. A position that is not fixed is safe either way, since its disc grows.

**Test.** `of_two_prefixes_in_use_one_that_outlasts_the_other_is_a_move`, which fails without the second half of the rule.

**Cost.** If she confirms just after a renumbering at home, with both prefixes in use, she must confirm again when the old one runs out.
