# An inbox's `--allow` let in every user of that host

**Found by** the review of who may connect to an inbox.

**It showed** as a message stored for a program that was no endpoint.

**Cause.** Only that host's kernel knows whose a connection is.

**Fix.** The caller must use a port below 1024, which the endpoint's unit may. Each closed connection keeps its port for a minute, so the caller does that once, and gets a pass. A key for each endpoint would be stronger, but would have every such bureau change its set-up.

**Tests.** `an_inbox_stores_for_the_endpoint_of_a_host_only_while_that_is_allowed`, `a_caller_who_needs_a_pass_gets_in_only_with_one_that_this_door_gave`.

**Cost.** One more round trip to an inbox on another host. The two upgrade together, and an endpoint that is started by hand needs a capability. Any other service with that capability on the host still gets in.
