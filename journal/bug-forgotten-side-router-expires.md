# A forgotten router on a side link expires a position

Found by the independent test of the last fixes to dates and links in 0.6.0. Case: `proof/forgotten-side-router-expires`.

**How it showed.** Under a VPN, 1.5 s without carrier on an unused link to containers expired her position.

**Cause.** It came with [asking side routers](bug-first-use-of-side-route-expires.md), which happens only at a confirmation, so one that the kernel forgets stays missed.

**Fix.** None was tried.

**Test.** None yet.
