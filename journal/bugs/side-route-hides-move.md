# Under a VPN, a route that travelled with her hid a move

Cases: `proof/side-route-hides-move`, also with `--dead-cable`.

**Found by** the independent test of the fixes to a reporter's home.

**It showed** as a message from Tunis Proved from Lisbon, on a Wi-Fi with another address and another router.

**Cause.** One route was taken for her way out. Under a VPN, a route to containers or an unplugged port's default route could rank first, and its address and router never change. By reading, IPsec on a modem left no way out at all, since the modem also has the tunnel's address.

**Fix.** A position stores the address and router of every device that has a route. It expires when one of those has gone and another has come. Under a VPN it also expires when one is missing while packets get through. A port with no carrier is left out, and a modem is known by an address that is not the tunnel's.

A better ranking would not do: nothing in the tables says which route a VPN's own packets take.

**Tests.** `no_route_that_travels_with_her_hides_a_move`, `ipsec_on_a_modem_hides_no_move`, `with_no_vpn_containers_may_come_and_go`.

**Cost.** Under a VPN, removing any device that has a route, such as a bridge to containers, expires a position. So does a router there that the kernel forgets and that does not answer again.
