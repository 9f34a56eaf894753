# The judge took a sound proof for one that beat light

**Found by** the simulator's `no_stop_of_a_clients_clocks_hides_a_detour`, when a change to the planner shifted its timing.

**It showed** as "a round trip beat light in fibre", once in 25,878. An exit sneaked from Hamburg to Kazan for just one flight, in which her clocks stopped for 15 ms. The receipt said 82.4 ms, and the payload's way there and back takes longer.

**Cause.** The judge took both cells of the worst pair to have gone at least the payload's shortest way. After a stop of her clocks the endpoint's times the round trip, in pairs whose other cell has no payload. Those went by Hamburg.
The proof was sound, since it asks only that each payload cell and a straight way back fit in the limit.

**Fix.** For a round trip in which her clocks were stopped, the times that start at her end must cover the longest payload route and a straight partner. They may fall short of the usual bound by no more than her clocks stood still in flight. Every other is checked as before.

**Test.** `only_a_stop_of_her_clocks_in_flight_lets_a_payload_cells_partner_go_straight`.
