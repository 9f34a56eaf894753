# The first packet to a container expired her position

Cases: `proof/first-use-of-side-route-expires`. With `--mesh` it is still open.

**Found by** the second independent test of the fixes to a reporter's home.

**It showed** under a VPN, as "another network" on the same Wi-Fi, once she used a route that she had not used before confirming.

**Cause.** Confirming asked only for the first router. Another that the kernel learned later looked like a new one.

**Fix.** Under a VPN, confirming sends an empty datagram to each router that the kernel does not know, and waits for its hardware address. Passing over a router that is learned later would not do: it may be that of another Wi-Fi which hands out the same address.

**Test.** `every_router_that_the_kernel_has_not_asked_for_is_listed` covers the choice of routers. `cli/tests/deployment/links.rs` covers the asking.

**Cost.** Confirming under a VPN takes 1.5 s longer if a router is silent. If that router answers later, the position still expires.

**Left then.** A split tunnel that comes back with another address expires a position: the former test "a split tunnel that gets another address expires her position". Ignoring devices with no router when no VPN is seen would hide a modem's move beneath a VPN that looks like Ethernet.

**Since then.** [A proof has no position](../no-position.md) now, so nothing can expire one or rest on one. That code and its tests are gone.
