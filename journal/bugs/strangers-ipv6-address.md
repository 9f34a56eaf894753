# A volunteer can list a stranger's IPv6 address

**Found by** [the work on IPv6](../deployment.md#ipv6).

**It showed** as set-up packets from reporters who have only IPv6, at the stranger's address.

**Cause.** The relay stated the address, and nothing checked it.

**Fix.** A replica that has a route there holds the registration, and sends up to three challenges, which relays of 0.5.0 answer too. If this run of this relay does not answer from that address, it is left out.
Silence counts only if [its own line is seen to work](neighbour-vouches-for-broken-ipv6.md).

**Passed over.** A cell for an unknown circuit is answered too, but is three times as long as the registration, and would make the directory an amplifier.
Other volunteers could check, but the liar may run those too.

**Tests.** `a_directory_that_has_ipv6_sends_no_reporter_to_a_strangers_address`, and those of `second_address`.

**Cost.** A relay whose firewall blocks IPv6 is registered 1.2 s later. The stranger gets three challenges of 64 bytes for each registration, none of whose bytes the liar can freely choose.
A relay of 0.5.0 takes the check for a surveyor's, so if only its IPv6 port is open, `relay status` calls it reachable for 30 s after each replica's first check.

**Still open.** The manual promises that the cooperative's hosts need no IPv6. A replica without it sees the same registration from an honest relay and from a liar, who chooses where it registers.
Listing no unchecked address would lock those reporters out of every such network: `a_replica_without_ipv6_lists_no_strangers_address`. The same holds while no listed relay beyond the replica's /32 answers over IPv6.

**Replaced in 0.7.0** by [one rule](../only-listed-addresses.md), which closed what this fix left open.

**Since then.** That is mended, and its test passes.
