# A banned relay stayed her entry

Case: `client/banned-relay-stays-her-entry`.

**Found by** the independent test of 0.5.0's client.

**It showed** as 20 of 20 sends Proved through a relay that was banned 45 s before, under a snapshot that did not list it.

**Cause.** A kept plan's volunteers were checked only when a lease was renewed, which a short command never does.

**Fix.** Payload takes no relay unless a snapshot as new as the lease's lists it, by the word of the plan or of the bureau. A command's first request for a lease names the relays that it has drawn, so a banned one is dropped from the plan before it is dialled.

Relays that only her invitation names are a last resort, once those that she has learned of since have failed. A banned one among her latest contacts may still be dialled once, since she learns of a ban only by connecting.

**Tests.** `a_relay_that_was_dropped_since_her_plan_was_kept_is_not_used_again`, `a_relay_that_only_her_invitation_names_is_dialled_only_once_the_others_are_gone`.

**Cost.** A circuit that is drawn from a plan older than the lease costs one more request, beside its handshakes.
