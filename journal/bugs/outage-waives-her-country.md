# `--anyway` waived a country because one node was down

Cases: `history/outage-waives-her-country`.

**Found by** the independent tests of 0.9.0.

**It showed** within seconds of a landmark's or an endpoint's death. An item kept that waiver for good.

**Cause.** A planner left a silent anchor out, and then refused as if it had never existed.

**Fix.** The planner knows the enrolled anchors. While any is down, or she shuns one, it works out her least waiver twice on an idle sketch of the network: with them, and without. If they would spare her anything, she waives only what she must with them, and then waits. Comparing the sketch with the real map would blame an outage for every crowd.
A released refusal can gain no cause, so an empty waiver says it, and clients of 0.9.0 waive nothing for that either. A client that is the first to find a bureau silent says the same by herself.

**Tests.** The planner's `tests/outages.rs`, and `nothing_is_waived_for_an_outage_and_she_goes_on_once_it_is_over`.

**Cost.** She waits until the anchor is back or revoked. One who has named several bureaus also waits for a bureau that is not among them. A waiver that comes of her own late probes, on a route that the planner did offer, is not checked against outages.
