# A stranger's flood of set-ups kept circuits out and cores busy

**Found by** [the measurement of floods](../a-flood-of-set-ups.md).

**It showed** as a full porch under thousands of forged addresses, and as late cells under one sender.

**Cause.** Every sender was served alike.

**Fix.** Only a listed relay has reason to ask an endpoint for a circuit. While a flood lasts, all others share 100 handshakes a second for each thread. A flood under the addresses of listed relays is still served, and one that a thread cannot even read still costs cells. Telling a forged create from a real one needs a challenge that relays would have to answer, and was not built.

**Tests.** `a_flood_from_strangers_costs_few_handshakes_and_keeps_no_relay_out`. The delays were not measured again.

**Cost.** During a flood, a relay whose packets leave from another address than it lists counts as a stranger.

**Still open.** `known_issue_a_flood_from_the_forged_addresses_of_thousands_of_relays_keeps_no_newcomer_out`. Three mends within the porch were weighed, and none was built:

- A newcomer could oust the oldest create. That would pass the test, whose newcomer comes last, but the flood's next 2,048 would oust hers.
- Exits that already have circuits could go first. Their addresses can be forged like any other.
- A larger porch holds creates for longer than the half second after which they are refused.

Until its handshake is done, a forged create under her exit's address looks just like hers. So every order of service gives both the same chance.
