# A forgotten router on a side link expires a position

Found by the independent test of the last fixes to dates and links in 0.6.0. Case: `proof/forgotten-side-router-expires`.

**How it showed.** Under a VPN, 1.5 s without carrier on an unused link to containers expired her position.

**Cause.** It came with [asking side routers](first-use-of-side-route-expires.md), which happens only at a confirmation, so one that the kernel forgets stays missed.

**Fix.** A client that starts under a VPN, with all her addresses and a router missing, asks for it and waits as a confirmation does. A running one asks once a second while it misses one.

**Test.** `a_router_that_the_kernel_forgot_is_asked_again_and_only_another_expires_her_position` in `cli/tests/deployment/links.rs`, which failed first.

**Cost.** Up to 1.5 s at the start of a command, if that router stays silent.

**Left then.** A client that is running while the carrier is off still expires her position, since the VPN may have gone on by another link: the former test "a side link that blinks under a running client expires nothing".

**Since then.** [A proof has no position](../no-position.md) now, so nothing can expire one or rest on one. That code and its tests are gone.
