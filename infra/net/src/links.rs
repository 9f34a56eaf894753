//! The networks that this machine is on.

use std::io;
use std::net::IpAddr;

use nix::sys::socket::SockaddrStorage;

/// Each of the machine's addresses, and that of any link's other end, with the length of its prefix.
pub fn addresses() -> io::Result<Vec<(IpAddr, u32)>> {
    let ip = |address: Option<SockaddrStorage>| {
        let address = address?;
        address.as_sockaddr_in().map(|it| IpAddr::V4(it.ip())).or(address.as_sockaddr_in6().map(|it| it.ip().into()))
    };
    let mut all = Vec::new();
    for link in nix::ifaddrs::getifaddrs()? {
        let bits = match ip(link.netmask) {
            Some(IpAddr::V4(mask)) => mask.to_bits().count_ones(),
            Some(IpAddr::V6(mask)) => mask.to_bits().count_ones(),
            None => continue,
        };
        all.extend([link.address, link.destination].into_iter().filter_map(ip).map(|address| (address, bits)));
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    #[test]
    fn loopback_is_among_them() {
        assert!(super::addresses().unwrap().contains(&([127, 0, 0, 1].into(), 8)));
    }
}
