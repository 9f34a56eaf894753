# Four short outages unlisted a host's relays for an hour

Case: `nodes/short-outages-unlist-relays-for-an-hour`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** when 61 of 64 relays stayed out, and were told that they had restarted too often.

**Cause.** Each return after a silence was charged to the address as a change.

**Fix.** One charge covers one return of every relay at the address. Returns are not free, since each is kept in a snapshot for ever.

A known issue of the same allowance went with it. A relay that kept making new keys used up the reserve that is meant for its neighbours, since each key had made few changes. A new key no longer draws on the reserve.

**Test.** `an_outage_costs_its_address_one_change_however_many_relays_it_silenced` and `a_relay_that_keeps_making_new_keys_shuts_out_no_neighbour`.

**Cost.** An address whose relays fall silent on purpose can add 64 entries a minute to the history, where it could add one.
