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
use alibi_records::inquiry::{Inquiry, NEIGHBOUR_BITS, Prefix, Reply};

/// A site's other links are mostly within a /24 or a /48 of any of its addresses.
const SITE_BITS: u32 = 24;
const READ_EVERY: Duration = Duration::from_secs(1);
/// The directory is asked again this often about each listed neighbour. No create causes that, or waits for it.
const RENEW_EVERY: Duration = Duration::from_secs(60);
/// It is asked this often where it sees the relay from, since a router's address can change, and sooner until it says.
const RELOCATE_EVERY: Duration = Duration::from_secs(10);
const LOCATE_EVERY: Duration = Duration::from_secs(2);
const LISTED_FOR: Duration = Duration::from_secs(600);
/// Long enough for the create to come again, and be refused.
const UNLISTED_FOR: Duration = Duration::from_secs(5);
const MOST_UNLISTED: usize = 1024;

/// Reads the machine's addresses, with the lengths of their prefixes.
type Links = fn() -> io::Result<Vec<(IpAddr, u32)>>;

pub struct Question {
    pub registry: SocketAddr,
    /// The address that it must leave from, if not the usual one.
    pub from: Option<IpAddr>,
    pub bytes: Vec<u8>,
}

pub struct Neighbourhood {
    links: Links,
    /// With when they were read.
    near: Option<(Stamp, Vec<Prefix>)>,
    seen_at: Option<IpAddr>,
    /// When it was last told that, and when it first and last asked since.
    located: Stamp,
    asked: Option<(Stamp, Stamp)>,
    /// Whether its socket hears a reply at any of the machine's addresses.
    pub listens_everywhere: bool,
    /// The first is the next to be asked.
    registries: Vec<SocketAddr>,
    /// An inquiry from a second address has its complement, since the reply does not show the router's address.
    nonce: u64,
    renewed: Stamp,
    /// When the directory last said whether it lists each.
    told: HashMap<SocketAddr, (Stamp, bool)>,
}

impl Neighbourhood {
    pub fn new(network: &Network, links: Links, nonce: u64) -> Self {
        let (registries, (near, seen_at, located, asked, renewed, told)) = (network.registries(), Default::default());
        Self { links, near, seen_at, located, asked, listens_everywhere: true, registries, nonce, renewed, told }
    }

    /// Takes the directory's replicas from a newer file.
    pub fn turn_to(&mut self, network: &Network) {
        self.registries = network.registries();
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

    /// What to send instead of a create toward this address, if that must wait.
    pub fn inquire(&mut self, now: Stamp, next: SocketAddr) -> Option<Question> {
        self.allows(now, next).is_none().then(|| self.question(next))
    }

    /// Whether it knows the address at which it is seen. Until then it forwards nothing.
    pub fn is_located(&self) -> bool {
        self.seen_at.is_some()
    }

    /// When to ask next where it is seen from.
    pub fn deadline(&self) -> Stamp {
        match self.asked {
            Some((_, last)) => {
                last + if self.is_located() && self.is_unanswered(last) { RELOCATE_EVERY } else { LOCATE_EVERY }
            }
            None => self.located + if self.is_located() { RELOCATE_EVERY } else { LOCATE_EVERY },
        }
    }

    /// Whether every replica has had its turn to say where it is seen from.
    fn is_unanswered(&self, now: Stamp) -> bool {
        self.asked.is_some_and(|(first, _)| now >= first + LOCATE_EVERY * self.registries.len() as u32)
    }

    /// Its router's address, unless it has been stopped for so long that it must ask first. A silent directory does not
    /// stop it.
    fn router(&self, now: Stamp) -> Option<IpAddr> {
        let has_waited = self.asked.is_some_and(|(first, _)| now >= first + LOCATE_EVERY);
        self.seen_at.filter(|_| has_waited || now.at_most_since(self.located) < 2 * RELOCATE_EVERY)
    }

    /// The question on where it is seen from, if that is due.
    pub fn locate(&mut self, now: Stamp) -> Option<Question> {
        let is_stale = self.is_located() && self.asked.is_none() && self.router(now).is_none();
        (now >= self.deadline() || is_stale).then_some(())?;
        self.asked = Some((self.asked.map_or(now, |(first, _)| first), now));
        let registry = self.registries[0];
        self.registries.rotate_left(1);
        Some(Question { registry, from: None, bytes: self.whereabouts() })
    }

    /// Any questions that are due on whether its neighbours are still listed.
    pub fn renew(&mut self, now: Stamp) -> Vec<Question> {
        if now < self.renewed + RENEW_EVERY {
            return Vec::new();
        }
        self.renewed = now;
        let listed = self.told.iter().filter(|&(_, &told)| told.1 && stands(told, now));
        let mut listed = Vec::from_iter(listed.map(|(address, _)| *address));
        listed.retain(|address| self.is_near(now, address.ip()));
        listed.into_iter().map(|address| self.question(address)).collect()
    }

    /// What to send beside each request to register, to learn where it is seen from.
    pub fn whereabouts(&self) -> Vec<u8> {
        Inquiry { nonce: self.nonce, about: None }.encode()
    }

    /// The directory tells a node's neighbours most freely, so this leaves from an address that is one, if it can. A
    /// registry that leaves it unanswered loses its turn.
    fn question(&mut self, about: SocketAddr) -> Question {
        let is_neighbour = |own: &IpAddr| Prefix::around(*own, NEIGHBOUR_BITS).contains(about.ip());
        let mut own = self.near.iter().flat_map(|(_, near)| near).map(|prefix| prefix.0);
        let from = self
            .seen_at
            .filter(|usual| self.listens_everywhere && !is_neighbour(usual))
            .and_then(|_| own.find(is_neighbour));
        let (registry, nonce) = (self.registries[0], if from.is_some() { !self.nonce } else { self.nonce });
        self.registries.rotate_left(1);
        Question { registry, from, bytes: Inquiry { nonce, about: Some(about) }.encode() }
    }

    /// Takes a registry's datagram, and returns whether it was a reply to an inquiry.
    pub fn receive(&mut self, now: Stamp, from: SocketAddr, bytes: &[u8]) -> bool {
        let Some(Reply { inquiry, seen_at, is_listed }) = Reply::decode(bytes) else { return false };
        if inquiry.nonce == self.nonce {
            (self.seen_at, self.located, self.asked) = (Some(seen_at), now, None);
        }
        if [self.nonce, !self.nonce].contains(&inquiry.nonce) {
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

    /// Every address is, while the machine's own cannot be read or its router's is not known.
    fn is_near(&mut self, now: Stamp, ip: IpAddr) -> bool {
        if self.near.as_ref().is_none_or(|(read, _)| now >= *read + READ_EVERY) {
            let both = |(own, bits)| [Prefix(own, bits), Prefix::around(own, SITE_BITS)];
            self.near = (self.links)().ok().map(|links| (now, links.into_iter().flat_map(both).collect()));
        }
        self.router(now).is_none_or(|own| Prefix::around(own, SITE_BITS).contains(ip))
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
    use alibi_records::inquiry::Discretion;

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
        Network { format: 1, name: "test".into(), operator_keys, snapshot_keys, log_keys, directory, witnesses: None }
    }

    fn home() -> io::Result<Vec<(IpAddr, u32)>> {
        Ok(vec![("203.0.113.10".parse().unwrap(), 20), ("2001:db8:1:1::10".parse().unwrap(), 128)])
    }

    /// What becomes of a create, and of its repeat once a directory that lists only port 7400 has answered.
    fn twice(relay: &mut Neighbourhood, now: Stamp, from: &str, next: &str) -> [Option<bool>; 2] {
        let first = relay.allows(now, at(next));
        if let Some(question) = relay.inquire(now, at(next)) {
            answer(relay, now, from, question);
        }
        [first, relay.allows(now, at(next))]
    }

    fn answer(relay: &mut Neighbourhood, now: Stamp, usual: &str, Question { registry, from, bytes }: Question) {
        let (inquiry, source) = (Inquiry::decode(&bytes).unwrap(), from.unwrap_or(usual.parse().unwrap()));
        let reply = Discretion::default().reply(now, inquiry, source, from.is_none(), |it| it.port() == 7400).encode();
        assert!(reply.len() < bytes.len() && relay.receive(now, registry, &reply));
    }

    /// Once the directory has answered at its start.
    fn seen_at(address: &str, mut relay: Neighbourhood) -> Neighbourhood {
        let question = Question { registry: relay.registries[0], from: None, bytes: relay.whereabouts() };
        answer(&mut relay, Stamp::default(), address, question);
        relay
    }

    #[test]
    fn nothing_is_taken_for_far_until_the_directory_has_shown_its_routers_address() {
        for (next, is_allowed) in [("198.51.100.4:53", false), ("203.0.113.1:53", true)] {
            let mut relay = relay(&["192.0.2.1:7001"], || Ok(vec![([10, 0, 4, 2].into(), 24)]));
            assert_eq!(twice(&mut relay, Stamp::default(), "198.51.100.4", next), [None, Some(is_allowed)]);
        }
    }

    #[test]
    fn it_asks_where_it_is_seen_from_until_it_is_told() {
        let (mut now, mut relay) = (Stamp::default(), relay(&["192.0.2.1:7001"], home));
        for is_answered in [false, true] {
            now = now + LOCATE_EVERY;
            let question = relay.locate(now).unwrap();
            if is_answered {
                answer(&mut relay, now, "203.0.113.10", question);
            }
            assert_eq!(relay.is_located(), is_answered);
        }
        assert!(relay.locate(now + LOCATE_EVERY).is_none() && relay.renew(now + RENEW_EVERY).is_empty());
    }

    #[test]
    fn listed_nodes_are_reached_on_a_second_link_and_its_router_stays_near() {
        let links: Links = || Ok(vec![([10, 0, 4, 2].into(), 24), ([198, 51, 100, 10].into(), 24)]);
        let mut relay = seen_at("203.0.113.4", relay(&["192.0.2.1:7001"], links));
        let nexts = ["198.51.100.1:7400", "198.51.100.10:7400", "198.51.100.1:53", "203.0.113.4:53"];
        assert_eq!(
            nexts.map(|next| twice(&mut relay, Stamp::default(), "203.0.113.4", next)),
            [true, true, false, false].map(|is_allowed| [None, Some(is_allowed)])
        );
    }

    fn behind_a_router() -> Neighbourhood {
        let links: Links = || Ok(vec![([10, 0, 4, 2].into(), 24)]);
        seen_at("203.0.113.4", relay(&["192.0.2.1:7001", "192.0.2.2:7001", "192.0.2.3:7001"], links))
    }

    /// Follows its timer for ten minutes, in which no far address waits. Returns when it first takes its router's new
    /// address for near.
    fn notices(answers: impl Fn(SocketAddr) -> bool) -> Option<Duration> {
        let (mut relay, mut noticed) = (behind_a_router(), None);
        for passed in (0..600).map(Duration::from_secs) {
            let now = Stamp::default() + passed;
            assert_eq!(relay.allows(now, at("192.0.2.200:7400")), Some(true));
            if let Some(question) = relay.locate(now).filter(|question| answers(question.registry)) {
                answer(&mut relay, now, "198.51.100.4", question);
            }
            assert!(relay.deadline() > now);
            noticed = noticed.or(relay.allows(now, at("198.51.100.4:53")).is_none().then_some(passed));
        }
        noticed
    }

    #[test]
    fn its_routers_new_address_is_near_within_seconds_and_no_circuit_waits_for_the_directory() {
        assert_eq!(notices(|_| true), Some(RELOCATE_EVERY));
        assert_eq!(notices(|registry| registry == at("192.0.2.3:7001")), Some(RELOCATE_EVERY + 2 * LOCATE_EVERY));
        notices(|_| false);
    }

    /// A relay cannot stop whenever the directory is silent, and nothing else tells it of the change.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_its_routers_new_address_is_near_while_the_directory_is_down() {
        assert!(notices(|_| false).is_some(), "a known issue");
    }

    /// Nothing on the machine shows which other networks its firewall guards.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_public_host_behind_its_firewall_is_near_beyond_its_links_and_its_24() {
        let fate = twice(&mut behind_a_router(), Stamp::default(), "203.0.113.4", "203.0.114.9:53");
        assert!(!fate.contains(&Some(true)), "a known issue");
    }

    #[test]
    fn after_a_long_stop_it_asks_for_its_routers_address_before_it_forwards() {
        let mut relay = behind_a_router();
        let fate = twice(&mut relay, Stamp::default() + LISTED_FOR, "198.51.100.4", "198.51.100.4:53");
        assert_eq!(fate, [None, Some(false)]);
    }

    #[test]
    fn a_relay_that_listens_on_one_address_asks_from_it_about_a_second_link() {
        let links: Links = || Ok(vec![([203, 0, 113, 4].into(), 24), ([198, 51, 100, 10].into(), 24)]);
        let mut relay = seen_at("203.0.113.4", relay(&["192.0.2.1:7001"], links));
        relay.listens_everywhere = false;
        let (now, next) = (Stamp::default(), "198.51.100.1:7400");
        assert_eq!(relay.inquire(now, at(next)).unwrap().from, None);
        assert_eq!(twice(&mut relay, now, "203.0.113.4", next), [None, Some(true)]);
    }

    #[test]
    fn listed_nodes_are_reached_all_over_a_link_that_is_wider_than_a_16() {
        let mut relay = seen_at("198.18.0.1", relay(&["192.0.2.1:7001"], || Ok(vec![([198, 18, 0, 1].into(), 15)])));
        let fate = twice(&mut relay, Stamp::default(), "198.18.0.1", "198.19.0.1:7400");
        assert_eq!(fate[1], Some(true));
    }

    #[test]
    fn only_listed_nodes_are_reached_on_its_own_machine_and_links() {
        let (now, mut ipv4) = (Stamp::default(), seen_at("203.0.113.10", relay(&["192.0.2.1:7001"], home)));
        let mut ipv6 = seen_at("2001:db8:1:1::10", relay(&["[2001:db8:9::1]:7001"], home));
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
        let reply = Inquiry::decode(&relay.whereabouts()).unwrap().reply(router.ip(), |_| true);
        relay.receive(now, registry, &reply.encode());
        let forged = Inquiry { nonce: 8, about: Some(router) }.reply(router.ip(), |_| true);
        relay.receive(now, registry, &forged.encode());
        assert_eq!(twice(&mut relay, now, "198.51.100.4", "198.51.100.4:53"), [None, Some(false)]);
        assert!(!Inquiry { nonce: 8, about: Some(router) }.reply(registry.ip(), |_| true).is_listed);
    }

    #[test]
    fn a_listing_is_renewed_by_whichever_registry_answers_and_never_for_a_create() {
        let (mut now, next) = (Stamp::default(), "203.0.113.10:7400");
        let mut relay = relay(&["192.0.2.1:7001", "192.0.2.2:7001"], home);
        assert_eq!(relay.inquire(now, at(next)).unwrap().registry, at("192.0.2.1:7001"));
        assert_eq!(twice(&mut relay, now, "203.0.113.10", next), [None, Some(true)]);
        for _ in 0..5 {
            now = now + LISTED_FOR / 2;
            assert!(relay.inquire(now, at(next)).is_none() && relay.allows(now, at(next)) == Some(true));
            let [question] = relay.renew(now).try_into().ok().unwrap();
            assert!(relay.renew(now).is_empty());
            answer(&mut relay, now, "203.0.113.10", question);
        }
        assert_eq!(relay.inquire(now + LISTED_FOR, at(next)).unwrap().registry, at("192.0.2.2:7001"));
        assert_eq!(relay.allows(now + LISTED_FOR, at(next)), None);
    }

    #[test]
    fn nothing_is_taken_for_far_while_its_own_addresses_cannot_be_read() {
        let mut relay =
            seen_at("203.0.113.10", relay(&["192.0.2.1:7001"], || Err(io::ErrorKind::PermissionDenied.into())));
        assert_eq!(relay.allows(Stamp::default(), at("198.51.100.1:53")), None);
    }

    #[test]
    fn a_relay_passes_no_create_to_its_own_machine_but_for_a_listed_node() {
        let (now, identity, network) = (Stamp::default(), Identity::from_seed([1; 32]), network(&["192.0.2.1:7001"]));
        let config =
            toml::from_str("listen = '0.0.0.0:7400'\nposition = { lat = 1.0, lon = 2.0 }\ncapacity = 400").unwrap();
        let circuits = |next: &str| {
            let mut relay = Carrier::new(&config, &identity, &network, Honest, &mut rand::rng());
            relay.uplink.neighbourhood = Some(seen_at("203.0.113.10", Neighbourhood::new(&network, home, 7)));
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
            [[1; 3], [0; 3], [0, 1, 1]]
        );
    }

    #[test]
    fn a_first_create_passes_any_number_of_new_neighbours_and_no_packet_causes_two() {
        let (now, network, registry) = (Stamp::default(), network(&["192.0.2.1:7001"]), at("192.0.2.1:7001"));
        let config =
            toml::from_str("listen = '0.0.0.0:7400'\nposition = { lat = 1.0, lon = 2.0 }\ncapacity = 400").unwrap();
        let identity = |hop: u16| Identity::from_seed([hop as u8; 32]);
        let peer = |hop: u16| Peer { key: identity(hop).public(), address: ([203, 0, 113, 10], 7400 + hop).into() };
        for count in [3, 6] {
            let (route, mut create) = (Route::new(Vec::from_iter((0..=count).map(|hop| peer(hop).into()))), Vec::new());
            let mut client = ClientCircuit::new(now, &mut rand::rng(), &route, |_| Vec::new()).unwrap();
            client.transmit(now, &mut |packet| create = packet.bytes.to_vec());
            for hop in 0..count {
                let mut relay = Carrier::new(&config, &identity(hop), &network, Honest, &mut rand::rng());
                relay.uplink.neighbourhood = Some(seen_at("203.0.113.10", Neighbourhood::new(&network, home, 7)));
                let mut causes = |from, mut bytes: Vec<u8>, expected| {
                    relay.receive(now, Incoming { from, bytes: &mut bytes, tag: 0 });
                    let mut sent = Vec::new();
                    relay.outbox().drain(|to, _, bytes| sent.push((to, bytes.to_vec())));
                    assert!(sent.len() == 1 && sent[0].0 == expected);
                    sent.remove(0).1
                };
                let inquiry = Inquiry::decode(&causes(at("198.51.100.9:1"), create, registry)).unwrap();
                create =
                    causes(registry, inquiry.reply(peer(hop).address.ip(), |_| true).encode(), peer(hop + 1).address);
            }
        }
    }
}
