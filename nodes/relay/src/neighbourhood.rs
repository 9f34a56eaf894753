//! Keeping strangers' bytes from the relay's own machine, its router and the network behind its firewall.
//!
//! Those may have public addresses, and so may other nodes on the same machine or link. So a create goes on to a near
//! address only once the directory has said that it lists a node there, at that very port.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::Stamp;
use alibi_records::Network;
use alibi_records::inquiry::{Inquiry, Prefix, Reply};

/// A site's other links are mostly within a /24 or a /48 of any of its addresses.
const SITE_BITS: u32 = 24;
const READ_EVERY: Duration = Duration::from_secs(1);
/// While an address is in use, the directory is asked again this often, and no create waits for that.
const RENEW_AFTER: Duration = Duration::from_secs(20);
const LISTED_FOR: Duration = Duration::from_secs(600);
/// Long enough for the create to come again, and be refused.
const UNLISTED_FOR: Duration = Duration::from_secs(5);
const MOST_UNLISTED: usize = 1024;
const MOST_REFRESHED: usize = 16;

/// Reads the machine's addresses, with the lengths of their prefixes.
type Links = fn() -> io::Result<Vec<(IpAddr, u32)>>;

pub struct Neighbourhood {
    links: Links,
    /// With when they were read.
    near: Option<(Stamp, Vec<Prefix>)>,
    seen_at: Option<IpAddr>,
    /// The first is the next to be asked.
    registries: Vec<SocketAddr>,
    nonce: u64,
    /// When the directory last said whether it lists each.
    told: HashMap<SocketAddr, (Stamp, bool)>,
}

impl Neighbourhood {
    pub fn new(network: &Network, links: Links, nonce: u64) -> Self {
        let registries = network.directory.iter().map(|replica| replica.registry).collect();
        Self { links, near: None, seen_at: None, registries, nonce, told: HashMap::new() }
    }

    /// Whether a circuit may go on to this address, or `None` if that is not known yet.
    pub fn allows(&mut self, now: Stamp, next: SocketAddr) -> Option<bool> {
        if !self.is_of_network(next) {
            return Some(false);
        }
        if !self.is_near(now, next.ip()) {
            return Some(true);
        }
        self.told.get(&next).filter(|&&told| stands(told, now)).map(|&(_, is_listed)| is_listed)
    }

    /// Any datagram that a create toward this address calls for. A registry that leaves it unanswered loses its turn.
    pub fn inquire(&mut self, now: Stamp, next: SocketAddr) -> Option<(SocketAddr, Vec<u8>)> {
        let is_fresh = self.told.get(&next).is_some_and(|&told| stands(told, now) && now < told.0 + RENEW_AFTER);
        if is_fresh || !self.is_of_network(next) || !self.is_near(now, next.ip()) {
            return None;
        }
        let registry = self.registries[0];
        self.registries.rotate_left(1);
        Some((registry, Inquiry { nonce: self.nonce, about: Some(next) }.encode()))
    }

    /// What to send beside each request to register: where it is seen from, and whether its idle neighbours are still listed.
    pub fn refresh(&self, now: Stamp) -> impl Iterator<Item = Vec<u8>> {
        let idle = self.told.iter().filter(move |(_, (at, is_listed))| *is_listed && now >= *at + RENEW_AFTER);
        let abouts = [None].into_iter().chain(idle.map(|(address, _)| Some(*address)).take(MOST_REFRESHED));
        abouts.map(|about| Inquiry { nonce: self.nonce, about }.encode())
    }

    /// Takes a registry's datagram, and returns whether it was a reply to an inquiry.
    pub fn receive(&mut self, now: Stamp, from: SocketAddr, bytes: &[u8]) -> bool {
        let Some(Reply { inquiry, seen_at, is_listed }) = Reply::decode(bytes) else { return false };
        if inquiry.nonce == self.nonce {
            self.seen_at = Some(seen_at);
            self.registries.sort_by_key(|registry| *registry != from);
            self.told.retain(|_, told| stands(*told, now));
            if let Some(about) = inquiry.about.filter(|_| is_listed || self.told.len() < MOST_UNLISTED) {
                self.told.insert(about, (now, is_listed));
            }
        }
        true
    }

    /// Nodes are listed where their registrations come from, so only reporters use the other family.
    fn is_of_network(&self, next: SocketAddr) -> bool {
        self.registries.iter().any(|registry| registry.is_ipv4() == next.is_ipv4())
    }

    /// Every address is, while the machine's own cannot be read.
    fn is_near(&mut self, now: Stamp, ip: IpAddr) -> bool {
        if self.near.as_ref().is_none_or(|(read, _)| now >= *read + READ_EVERY) {
            let both = |(own, bits)| [Prefix(own, bits), Prefix::around(own, SITE_BITS)];
            self.near = (self.links)().ok().map(|links| (now, links.into_iter().flat_map(both).collect()));
        }
        self.seen_at.is_some_and(|own| Prefix::around(own, SITE_BITS).contains(ip))
            || self.near.as_ref().is_none_or(|(_, near)| near.iter().any(|prefix| prefix.contains(ip)))
    }
}

fn stands((at, is_listed): (Stamp, bool), now: Stamp) -> bool {
    now < at + if is_listed { LISTED_FOR } else { UNLISTED_FOR }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Identity, Peer, PublicKey};
    use alibi_onion::client::Route;
    use alibi_onion::{ClientCircuit, Incoming};
    use alibi_records::DirectoryReplica;

    use super::*;
    use crate::Carrier;
    use crate::hook::Honest;

    fn at(address: &str) -> SocketAddr {
        address.parse().unwrap()
    }

    fn relay(registries: &[&str], links: Links) -> Neighbourhood {
        Neighbourhood::new(&network(registries), links, 7)
    }

    fn network(registries: &[&str]) -> Network {
        let replica = |it: &&str| DirectoryReplica { key: PublicKey([0; 32]), address: at(it), registry: at(it) };
        let (directory, (operator_keys, snapshot_keys, log_keys)) =
            (registries.iter().map(replica).collect(), Default::default());
        Network { format: 1, name: "test".into(), operator_keys, snapshot_keys, log_keys, directory }
    }

    fn home() -> io::Result<Vec<(IpAddr, u32)>> {
        Ok(vec![("203.0.113.10".parse().unwrap(), 20), ("2001:db8:1:1::10".parse().unwrap(), 128)])
    }

    /// What becomes of a create, and of its repeat once a directory that lists only port 7400 has answered.
    fn twice(relay: &mut Neighbourhood, now: Stamp, from: &str, next: &str) -> [Option<bool>; 2] {
        let first = relay.allows(now, at(next));
        if let Some((registry, inquiry)) = relay.inquire(now, at(next)) {
            let reply =
                Inquiry::decode(&inquiry).unwrap().reply(from.parse().unwrap(), |it| it.port() == 7400).encode();
            assert!(reply.len() < inquiry.len() && relay.receive(now, registry, &reply));
        }
        [first, relay.allows(now, at(next))]
    }

    #[test]
    fn only_listed_nodes_are_reached_on_its_own_machine_and_links() {
        let (now, mut ipv4, mut ipv6) =
            (Stamp::default(), relay(&["192.0.2.1:7001"], home), relay(&["[2001:db8:9::1]:7001"], home));
        let mut ipv4 = |next| twice(&mut ipv4, now, "203.0.113.10", next);
        assert_eq!(ipv4("198.51.100.1:53"), [Some(true); 2]);
        assert_eq!(["203.0.113.10:53", "203.0.120.9:53"].map(&mut ipv4), [[None, Some(false)]; 2]);
        assert_eq!(["203.0.113.10:7400", "203.0.120.9:7400"].map(&mut ipv4), [[None, Some(true)]; 2]);
        assert_eq!(["[2001:db8:7::1]:7400", "[::ffff:203.0.113.10]:53"].map(&mut ipv4), [[Some(false); 2]; 2]);

        let mut ipv6 = |next| twice(&mut ipv6, now, "2001:db8:1:1::10", next);
        assert_eq!(ipv6("[2001:db8:7::1]:53"), [Some(true); 2]);
        let near = ["[2001:db8:1:1::10]:53", "[2001:db8:1:2::20]:53", "[::ffff:203.0.113.10]:53"];
        assert_eq!(near.map(&mut ipv6), [[None, Some(false)]; 3]);
        assert_eq!(ipv6("[2001:db8:1:2::20]:7400"), [None, Some(true)]);
    }

    #[test]
    fn its_routers_outer_address_is_near_and_only_the_directory_can_say_otherwise() {
        let (now, registry, router) = (Stamp::default(), at("192.0.2.1:7001"), at("198.51.100.4:53"));
        let mut relay = relay(&["192.0.2.1:7001"], || Ok(vec![([10, 0, 4, 2].into(), 24)]));
        let reply = Inquiry::decode(&relay.refresh(now).next().unwrap()).unwrap().reply(router.ip(), |_| true);
        relay.receive(now, registry, &reply.encode());
        let forged = Inquiry { nonce: 8, about: Some(router) }.reply(router.ip(), |_| true);
        relay.receive(now, registry, &forged.encode());
        assert_eq!(twice(&mut relay, now, "198.51.100.4", "198.51.100.4:53"), [None, Some(false)]);
        assert!(!Inquiry { nonce: 8, about: Some(router) }.reply(registry.ip(), |_| true).is_listed);
    }

    #[test]
    fn a_listing_is_renewed_while_in_use_by_whichever_registry_answers() {
        let (mut now, next) = (Stamp::default(), "203.0.113.10:7400");
        let mut relay = relay(&["192.0.2.1:7001", "192.0.2.2:7001"], home);
        assert_eq!(relay.inquire(now, at(next)).unwrap().0, at("192.0.2.1:7001"));
        assert_eq!(twice(&mut relay, now, "203.0.113.10", next), [None, Some(true)]);
        for _ in 0..5 {
            now = now + LISTED_FOR / 2;
            assert_eq!(twice(&mut relay, now, "203.0.113.10", next), [Some(true); 2]);
        }
        assert_eq!([now, now + RENEW_AFTER].map(|now| relay.refresh(now).count()), [1, 2]);
        assert_eq!(relay.inquire(now + LISTED_FOR, at(next)).unwrap().0, at("192.0.2.2:7001"));
        assert_eq!(relay.allows(now + LISTED_FOR, at(next)), None);
    }

    #[test]
    fn nothing_is_taken_for_far_while_its_own_addresses_cannot_be_read() {
        let mut relay = relay(&["192.0.2.1:7001"], || Err(io::ErrorKind::PermissionDenied.into()));
        assert_eq!(relay.allows(Stamp::default(), at("198.51.100.1:53")), None);
    }

    #[test]
    fn a_relay_passes_no_create_to_its_own_machine_but_for_a_listed_node() {
        let (now, identity, network) = (Stamp::default(), Identity::from_seed([1; 32]), network(&["192.0.2.1:7001"]));
        let config =
            toml::from_str("listen = '0.0.0.0:7400'\nposition = { lat = 1.0, lon = 2.0 }\ncapacity = 400").unwrap();
        let circuits = |next: &str| {
            let mut relay = Carrier::new(&config, &identity, &network, Honest, &mut rand::rng());
            relay.uplink.neighbourhood = Some(Neighbourhood::new(&network, home, 7));
            let route = Route::new([Peer { key: identity.public(), address: at(next) }.into(); 4]);
            let (mut client, mut create) =
                (ClientCircuit::new(now, &mut rand::rng(), &route, |_| Vec::new()).unwrap(), Vec::new());
            client.transmit(now, &mut |packet| create = packet.bytes.to_vec());
            let reply =
                Inquiry { nonce: 7, about: Some(at(next)) }.reply([203, 0, 113, 10].into(), |it| it.port() == 7401);
            let stranger = ("198.51.100.9:1", create);
            [stranger.clone(), ("192.0.2.1:7001", reply.encode()), stranger].map(|(from, mut bytes)| {
                relay.receive(now, Incoming { from: at(from), bytes: &mut bytes, tag: 0 });
                relay.relay.circuit_count()
            })
        };
        assert_eq!(
            ["198.51.100.1:53", "203.0.113.10:53", "203.0.113.10:7401"].map(circuits),
            [[1; 3], [0; 3], [0, 0, 1]]
        );
    }
}
