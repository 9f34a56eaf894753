# One directory replica kept out every node that was nearest to it

Cases: `replicas/nearest-replica-blocks-registration`, `nodes/cut-off-replica-takes-registrations`,
`operator/removed-replica-blocks-registration`, `review/01-cut-off-replica-swallows-registrations`.

**Found by** four independent tests of 0.5.0: of replicas, of nodes, of the operator's tools, and the review of the code.

**It showed** as a bureau or relay that never came back after a restart, while one replica of five was cut off, had a failing disk, or had been removed and left running.

**Cause.** A node sent its registration to the first replica that gave a ticket, which is always the nearest. A replica gave tickets, and said "listed", from its own copy, with or without a majority.

**Fix.** Both ends, since either alone leaves a case:

- A node passes over a replica that gave a ticket and no standing, until the others have had their turns. That covers any fault, such as a replica that hears its leader but applies nothing.
- A replica with no majority is silent. It says that a registration changes nothing only after a confirmed read, or a stale "listed" would satisfy a dropped relay for ever.

Sending each retry to every replica was simpler, but multiplies the load just when the directory is slow.

**Tests.** `a_replica_that_gives_tickets_and_no_standing_is_passed_over`, and `nodes_register_although_their_nearest_directory_replica_is_cut_off` in `outages`.

**Cost.** A relay's renewal, every five minutes, costs two signature checks and a share of a confirmed read.
