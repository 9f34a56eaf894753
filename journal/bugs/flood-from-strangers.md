# A stranger's flood of set-ups kept circuits out and cores busy

**Found by** [the measurement of floods](../a-flood-of-set-ups.md).

**It showed** as a full porch under thousands of forged addresses, and as late cells under one sender.

**Cause.** Every sender was served alike.

**Fix.** Only a listed relay has reason to ask an endpoint for a circuit. While a flood lasts, all others share 100 handshakes a second for each thread. A flood under the addresses of listed relays is still served, and one that a thread cannot even read still costs cells. Telling a forged create from a real one needs a challenge that relays would have to answer, and was not built.

**Tests.** `a_flood_from_strangers_costs_few_handshakes_and_keeps_no_relay_out`. The delays were not measured again.

**Cost.** During a flood, a relay whose packets leave from another address than it lists counts as a stranger.
