//! Which addresses a network may use, so that nobody can turn a relay or a client on its owner's own machines.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use crate::Network;

/// How widely an address is reachable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// No node can have it: link-local, multicast, broadcast, reserved or unspecified.
    Nobody,
    Loopback,
    Private,
    Public,
}

impl Scope {
    /// The narrowest scope that a relay sends to. Its own address may be private behind a router, or unspecified,
    /// so the directory's addresses count too: only a network that is wholly private has private hops.
    pub fn narrowest(listen: SocketAddr, network: &Network) -> Self {
        let addresses = network.directory.iter().map(|replica| replica.registry).chain([listen]);
        addresses.map(|address| Self::of(address.ip())).fold(Self::Loopback, Self::max)
    }

    pub fn allows(self, next: SocketAddr) -> bool {
        next.port() != 0 && Self::of(next.ip()) >= self
    }

    /// Whether a relay of this scope may have this as its second address.
    pub fn allows_ipv6(self, address: Ipv6Addr) -> bool {
        address.to_ipv4_mapped().is_none() && Self::of(address.into()) >= self.max(Self::Private)
    }

    pub fn of(ip: IpAddr) -> Self {
        match ip.to_canonical() {
            ip if ip.is_loopback() => Self::Loopback,
            IpAddr::V4(ip) => match ip.octets() {
                [0 | 224.., ..] | [169, 254, ..] => Self::Nobody,
                [100, 64..=127, ..] | [192, 0, 0, _] | [198, 18..=19, ..] => Self::Private,
                _ if ip.is_private() => Self::Private,
                _ => Self::Public,
            },
            IpAddr::V6(ip) => match ip.segments()[0] {
                0x2000..=0x3fff => Self::Public,
                0xfc00..=0xfdff => Self::Private,
                _ => Self::Nobody,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::PublicKey;

    use super::*;
    use crate::DirectoryReplica;

    fn allowed(listen: &str, registry: &str) -> Vec<&'static str> {
        let at = |ip: &str| SocketAddr::new(ip.parse().unwrap(), 7400);
        let directory =
            vec![DirectoryReplica { key: PublicKey([0; 32]), address: at(registry), registry: at(registry) }];
        let (operator_keys, snapshot_keys, log_keys) = Default::default();
        let network = Network {
            format: 1,
            name: "test".into(),
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses: None,
            retired: Vec::new(),
        };
        let never = ["0.0.0.0", "169.254.1.1", "224.0.0.1", "255.255.255.255", "fe80::1", "ff02::1", "64:ff9b::a00:1"];
        let others = ["127.9.9.9", "::1", "::ffff:127.0.0.1", "10.0.0.1", "100.64.0.1", "fd00::1", "203.0.113.7"];
        let scope = Scope::narrowest(at(listen), &network);
        never.into_iter().chain(others).filter(|next| scope.allows(at(next))).collect()
    }

    #[test]
    fn a_relay_of_a_public_network_sends_to_public_addresses_only() {
        for listen in ["198.51.100.1", "0.0.0.0", "192.168.1.5", "::"] {
            assert_eq!(allowed(listen, "203.0.113.1"), ["203.0.113.7"], "{listen}");
        }
        assert_eq!(allowed("198.51.100.1", "127.0.0.1"), ["203.0.113.7"]);
    }

    #[test]
    fn a_private_network_has_private_hops() {
        assert_eq!(allowed("0.0.0.0", "10.1.1.1"), ["10.0.0.1", "100.64.0.1", "fd00::1", "203.0.113.7"]);
        assert_eq!(allowed("127.0.0.1", "127.0.0.1").len(), 7);
    }
}
