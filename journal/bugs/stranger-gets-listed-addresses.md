# Anyone could get the listed addresses from a replica

**Found by** the review of the rule that a relay [sends only to listed addresses](../only-listed-addresses.md).

**It showed** when one datagram from any host drew hashes, which trying every IPv4 address undoes.

**Cause.** The replica did not look at who asked.

**Fix.** It answers only an IP address at which a node is registered. That is a small barrier, since anyone may run a relay, and [that part stays open](../what-no-node-can-mend.md#whoever-runs-a-relay-can-recover-the-listed-addresses).

**Tests.** `a_replica_tells_the_listed_addresses_only_to_a_host_that_runs_a_node`, `a_relay_that_is_refused_seldom_asks_and_once_it_is_listed_it_asks_at_once`.

**Cost.** A new relay forwards a quarter of a second after it has registered. By its timers, one of 0.7.0 takes a second more. A relay that the directory has dropped learns of no new address until it is back.
