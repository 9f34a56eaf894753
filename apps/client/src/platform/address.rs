//! The address that this machine's packets leave from. No proof rests on it: a change only means new circuits.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};

/// Stands for the whole of IPv6's Internet, in asking for a route.
const ANY_IPV6: SocketAddr = SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2000, 0, 0, 0, 0, 0, 0, 1)), 1);

/// Where to ask [`source`] about: this relay, unless the machine has no route to it and has one over IPv6.
pub fn toward(relay: SocketAddr) -> SocketAddr {
    [relay, ANY_IPV6].into_iter().find(|&address| source(address).is_some()).unwrap_or(relay)
}

/// The address from which packets to `relay` would leave, if there is a route. Nothing is sent.
pub fn source(relay: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind((alibi_net::udp::every_address(relay), 0)).ok()?;
    socket.connect(relay).ok()?;
    Some(match socket.local_addr().ok()?.ip() {
        // The lower half changes daily, for privacy, and the earlier address stays in reach.
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    })
}
