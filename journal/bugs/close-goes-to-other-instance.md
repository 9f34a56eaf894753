# A connection's close went to another instance, and new connections stalled in turn

**Found by** the independent test of [the mend for silent instances](silent-instance-resets-connections.md), and by reading it.

**It showed** as a service whose end stayed open for 10 minutes, and as stalls of up to 5.3 s that never ended.

| Cause | Fix |
|---|---|
| She forgot a connection's instance as soon as its close was offered. | She remembers it until the close has a reply, and visits it for that. A close keeps its place at the proxy for at most 7 s, and then waits in the background. |
| New connections went to the first instance, although the only lasting one was at the other. | An instance goes first once its oldest connection is twice as old as the other's. |
| If the first of three was dead, new connections went to both others. | They go to the first that works. |
| A stopping proxy waits 2 s, which is less than a turn. | A turn ends as soon as its instance has no connection left. |

**Passed over.** Sending new connections to the instance of the oldest one. By reasoning, connections that all last alike would then never leave either.

**Tests.** In `absences.rs`: `the_close_of_a_connection_waits_for_its_absent_instance` and the two after it, `new_connections_go_to_the_instance_that_has_the_only_lasting_one`, and `connections_that_all_last_alike_end_up_at_one_instance`.
In `streams.rs`: `new_connections_go_to_one_instance_although_older_ones_wait_for_a_dead_one`.

**Cost.** A visit that only closes a connection holds up the others once, for 1.8 s in a run of real processes.

**Still open.** Lasting connections at two instances take turns, and a service that only another instance has is out of reach meanwhile. Both need a lease, a plan and a circuit for each instance at once, which was not built.
