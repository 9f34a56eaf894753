# Three volunteers could lead a newcomer to a revoked instance

**Found by** the design of [finding a moved bureau](../finding-a-moved-bureau.md). It was a known issue of 0.7.0.

**Cause.** She had used no snapshot, so she took the newest of three signs for the present one.

**Fix.** An invitation names its snapshot, and she heeds no older sign. So she stands where any reporter does: a sign can lead her only to a host that was listed when she last heard from the network, or since. An invitation of 0.7.0 names none.

**Test.** `no_number_of_volunteers_can_lead_a_newcomer_to_a_host_that_was_gone_before_her_invitation`.

**Cost.** A few bytes in each invitation.
