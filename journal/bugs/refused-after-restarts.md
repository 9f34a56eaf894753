# Refused for 26 s after the network was back

**Found by** the independent check of 0.5.0's proxy, and traced in [dead-routes.md](../dead-routes.md#the-proxys-refusals).

**Cause.** While every node was down, each try at a circuit added to her debt, and put its relays out of use for 30 s. The wait that this earned ran on after her bootstrap circuit had opened again.

**Fix.** When a bootstrap circuit answers after nothing did, and she has met no queue for 10 s, the debt and the avoided relays are forgotten, and she asks for a new plan.
That happens once until she has proved again, so an entry that cuts her off over and over gains one round of quick tries. Its strikes as a guard stay.

**Tests.** `clients_send_again_within_three_seconds_of_every_nodes_return` in the simulator, and the chooser's `a_network_that_is_back_ends_her_back_off_once_for_each_time_that_she_has_proved`.

**Cost.** Clients come back within a few seconds of each other, spread only by their dialling.
