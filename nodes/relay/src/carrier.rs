//! All that a relay does with packets and time, with no I/O: its circuits, its uplink and its registration.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Identity, Stamp};
use alibi_net::udp::Outbox;
use alibi_onion::relay::{Host, Limits};
use alibi_onion::survey::SURVEY_BYTES;
use alibi_onion::{CELL_BYTES, Incoming, LinkId, NodeKeys, Outgoing, Purpose, Relay, has_slept};
use alibi_records::registration::{Descriptor, Endorsement, Registrar};
use alibi_records::snapshot::CircuitKey;
use alibi_records::{Network, Scope};
use rand::CryptoRng;

use crate::guide::Guide;
use crate::held::{Create, Held};
use crate::hook::{Controls, Hooked};
use crate::next_hops::NextHops;
use crate::uplink::{Uplink, is_caller};
use crate::{Config, Hook};

/// After each batch of datagrams, and at each deadline, call [`Self::tick`] and send what is in the outbox.
pub struct Carrier<H> {
    pub keys: NodeKeys,
    pub(crate) relay: Relay,
    pub(crate) uplink: Uplink,
    pub registrar: Registrar,
    /// Whether the network's nodes, and so its surveyors, use IPv4.
    has_ipv4: bool,
    /// The first time that it was given.
    started: Option<Stamp>,
    held: Held,
    guide: Box<Guide>,
    pub hook: H,
}

/// What a datagram showed of the relay's place in the network.
pub enum Heard {
    /// The directory said whether it is listed.
    Standing,
    /// A surveyor reached it.
    Challenge,
}

impl<H: Hook> Carrier<H> {
    pub fn new(config: &Config, identity: &Identity, network: &Network, hook: H, random: &mut impl CryptoRng) -> Self {
        let keys = NodeKeys::new(identity, random);
        let descriptor = Descriptor {
            port: config.listed_port(),
            ipv6: None,
            circuit_key: CircuitKey(keys.circuit_key()),
            claimed: config.position,
            capacity: config.offered_per_s(),
            endorsement: config.endorsement.unwrap_or_else(|| Endorsement::new(identity, &identity.public())),
        };
        let mut uplink = Uplink::new(config, Scope::narrowest(config.listen, network));
        uplink.next_hops = (uplink.scope == Scope::Public).then(|| NextHops::new(random.next_u64()));
        Self {
            registrar: Registrar::new(network, identity.clone(), descriptor, random),
            relay: Relay::new(keys.clone(), Limits::default(), random),
            keys,
            uplink,
            has_ipv4: network.registries().iter().any(|registry| registry.is_ipv4()),
            started: None,
            held: Held::default(),
            guide: Guide::new(identity).into(),
            hook,
        }
    }

    /// Whether it is a landmark whose machine [has slept](has_slept). It then serves no more, and must be made anew.
    pub fn has_slept(&self) -> bool {
        self.registrar.is_anchor() && self.started.is_some_and(|started| has_slept(self.uplink.now, started))
    }

    /// Returns whether it may go on.
    pub(crate) fn see_time(&mut self, now: Stamp) -> bool {
        (self.uplink.now, self.started) = (now, self.started.or(Some(now)));
        let is_steady = self.registrar.is_anchor().then(|| self.registrar.is_steady());
        let is_unsaid =
            std::mem::replace(&mut self.uplink.is_steady, is_steady) == Some(true) && is_steady != Some(true);
        if self.has_slept() || (is_unsaid && !planted(Fault::UnsteadyCarries)) {
            self.relay.clear();
        }
        !self.has_slept()
    }

    pub fn receive(&mut self, now: Stamp, mut packet: Incoming<'_>) -> Option<Heard> {
        self.see_time(now).then_some(())?;
        self.uplink.count(packet.from, packet.bytes);
        let is_cell = packet.bytes.len() == CELL_BYTES;
        if !is_cell && self.guide.receive(packet.from, packet.bytes, self.registrar.registries(), &mut self.uplink) {
            return None;
        }
        if !is_cell && self.registrar.is_registry(packet.from) {
            if self.uplink.next_hops.as_mut().is_some_and(|hops| hops.receive(packet.bytes)) {
                return None;
            }
            let Some(registration) = self.registrar.handle(packet.from, packet.bytes, now) else {
                return Some(Heard::Standing);
            };
            self.uplink.push(packet.from, 0, &registration);
            return None;
        }
        if packet.bytes.len() != SURVEY_BYTES && self.registrar.is_held(now) {
            return None;
        }
        let is_second = self.has_ipv4 && packet.from.ip().to_canonical().is_ipv6() || is_caller(packet.from);
        self.hook.incoming(now, &mut packet).then_some(())?;
        let (Incoming { from, bytes, tag }, host) =
            (packet, &mut Hooked { uplink: &mut self.uplink, hook: &mut self.hook });
        let challenged = self.relay.receive(now, Incoming { from, bytes, tag }, host);
        if let Some(next) = self.uplink.awaited.take() {
            self.held.add(Create { came: now, from, local: self.uplink.local, next, bytes: bytes.to_vec() });
        }
        // The directory's check of a second address shows nothing about the first, and nor does a connection.
        (challenged && !is_second).then(|| {
            self.registrar.challenged(now);
            Heard::Challenge
        })
    }

    /// Asks the directory what is due, and takes in again the creates that have waited for it.
    fn follow_next_hops(&mut self, now: Stamp) -> Option<()> {
        let hops = self.uplink.next_hops.as_mut()?;
        if let Some(standing) = self.registrar.standing() {
            hops.see_registration(now, standing.is_listed());
        }
        for (to, bytes) in &hops.poll(now, self.registrar.registries()) {
            self.uplink.send(Outgoing { to: *to, bytes, tag: 0, purpose: Purpose::Setup });
        }
        loop {
            let hops = self.uplink.next_hops.as_mut()?;
            let Create { from, local, mut bytes, .. } =
                self.held.release(now, |it| hops.must_wait(it.came, it.next))?;
            (self.uplink.local, self.uplink.is_released) = (local, true);
            self.receive(now, Incoming { from, bytes: &mut bytes, tag: 0 });
            (self.uplink.local, self.uplink.is_released) = (None, false);
        }
    }

    /// Takes word that the connection which carried a circuit has ended.
    pub fn hang_up(&mut self, from: SocketAddr, link: LinkId) {
        self.relay.hang_up(self.uplink.now, from, link, &mut Hooked { uplink: &mut self.uplink, hook: &mut self.hook });
    }

    /// Does what is due. Returns whether it asked to be registered.
    pub fn tick(&mut self, now: Stamp) -> bool {
        if !self.see_time(now) {
            return false;
        }
        self.uplink.local = None;
        self.relay.tick(now);
        self.hook.tick(now, &mut Controls { relay: &mut self.relay, uplink: &mut self.uplink });
        let requests = self.registrar.poll(now);
        requests.iter().for_each(|(registry, request)| self.uplink.push(*registry, 0, request));
        self.follow_next_hops(now);
        !requests.is_empty()
    }

    /// When the next tick is due, if the hook wants none sooner.
    pub fn deadline(&self) -> Stamp {
        if self.has_slept() {
            return self.uplink.now + Duration::from_secs(1);
        }
        let asking = self.uplink.next_hops.as_ref().map(NextHops::deadline);
        self.relay.deadline().into_iter().chain(asking).fold(self.registrar.deadline(), Stamp::min)
    }

    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.uplink.outbox
    }

    /// What is to go by [callers'](crate::caller_at) connections. A datagram's link id says by which.
    pub fn for_callers(&mut self) -> &mut Outbox {
        &mut self.uplink.for_callers
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use alibi_base::Peer;
    use alibi_onion::ClientCircuit;
    use alibi_onion::client::{Cause, Hop, Route};
    use alibi_onion::relay::Application;
    use alibi_onion::survey::{Challenge, Load};
    use alibi_records::{Confirmation, DirectoryReplica};

    use super::*;
    use crate::hook::Honest;

    #[test]
    fn a_challenge_at_its_second_address_is_answered_and_shows_nothing_of_its_first() {
        let (identity, address) = (Identity::from_seed([1; 32]), ([127, 0, 0, 1], 7001).into());
        let mut carrier =
            carrier(&identity, vec![DirectoryReplica { key: identity.public(), address, registry: address }]);
        let counts = ["[2001:db8::1]:9", "127.0.0.2:9"].map(|from| {
            let bytes = &mut Challenge { node: identity.public(), nonce: 1 }.encode();
            carrier.receive(Stamp::default(), Incoming { from: from.parse().unwrap(), bytes, tag: 0 }).is_some()
        });
        assert_eq!((counts, carrier.uplink.totals.packets_sent), ([false, true], 2));
    }

    fn carrier(identity: &Identity, directory: Vec<DirectoryReplica>) -> Carrier<Honest> {
        carrier_of(400, identity, directory)
    }

    pub fn carrier_of(capacity: u32, identity: &Identity, directory: Vec<DirectoryReplica>) -> Carrier<Honest> {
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
        let config = format!("listen = '127.0.0.1:7400'\nposition = {{ lat = 1.0, lon = 2.0 }}\ncapacity = {capacity}");
        Carrier::new(&toml::from_str(&config).unwrap(), identity, &network, Honest, &mut rand::rng())
    }

    #[test]
    fn one_stranger_cannot_fill_a_relays_circuits() {
        let (now, identity, random) = (Stamp::default(), Identity::from_seed([1; 32]), &mut rand::rng());
        let mut carrier = carrier(&identity, Vec::new());
        let limits = Limits { circuits: 8, ..Limits::default() };
        carrier.relay = Relay::new(NodeKeys::new(&identity, random), limits, random);
        let route = Route::new([Peer { key: identity.public(), address: ([127, 0, 0, 1], 7401).into() }.into(); 4]);
        let mut is_admitted = |host| {
            let (before, from) = (carrier.uplink.totals.circuits_admitted, ([127, 0, 0, host], 1).into());
            let mut client = ClientCircuit::new(now, random, &route, |_| Vec::new()).unwrap();
            client.transmit(now, &mut |it| {
                _ = carrier.receive(now, Incoming { from, bytes: &mut it.bytes.to_vec(), tag: 0 })
            });
            carrier.uplink.totals.circuits_admitted > before
        };
        assert_ne!((0..limits.circuits).filter(|_| is_admitted(2)).count(), 0);
        assert!(is_admitted(3));
    }

    /// Whether it takes a circuit as its second relay. `None` if it says nothing.
    fn admits(carrier: &mut Carrier<Honest>, now: Stamp, carries_payload: bool, stamps: bool) -> Option<bool> {
        let (random, address) = (&mut rand::rng(), ([127, 0, 0, 1], 7401).into());
        let identity = Identity::from_seed([1; 32]);
        let own = Hop { key: identity.public(), address, circuit_key: Some(carrier.keys.circuit_key()) };
        let last = Hop { circuit_key: own.circuit_key.filter(|_| carries_payload), ..own };
        let mut route = Route::new([own, own, own, last]);
        route.stamping[1] = stamps;
        let mut create = Vec::new();
        ClientCircuit::new(now, random, &route, |_| Vec::new())
            .unwrap()
            .transmit(now, &mut |it| create = it.bytes.into());

        let (mut entry, mut passed) = (Relay::new(carrier.keys.clone(), Limits::default(), random), Passed::default());
        entry.receive(now, Incoming { from: address, bytes: &mut create, tag: 0 }, &mut passed);
        let before = carrier.uplink.totals;
        carrier.receive(now, Incoming { from: address, bytes: &mut passed.0, tag: 0 });
        let after = carrier.uplink.totals;
        (after.packets_sent > before.packets_sent).then_some(after.circuits_admitted > before.circuits_admitted)
    }

    #[derive(Default)]
    struct Passed(Vec<u8>);

    impl Host for Passed {
        fn send(&mut self, packet: Outgoing<'_>) {
            self.0 = packet.bytes.into();
        }

        fn admit(&mut self, _: Stamp, _: &Application) -> Result<(), Cause> {
            Ok(())
        }

        fn load(&mut self, _: Stamp) -> Load {
            Load::default()
        }
    }

    fn landmark() -> (Carrier<Honest>, Confirmation) {
        let mut carrier = carrier(&Identity::from_seed([1; 32]), Vec::new());
        let confirmation = carrier.registrar.hold().confirmation;
        confirmation.set(Stamp::default(), None);
        (carrier, confirmation)
    }

    #[test]
    fn only_a_steady_landmark_stamps_and_an_unsteady_one_carries_no_payload() {
        let answers = |carrier: &mut Carrier<Honest>| {
            let asked = [(false, false), (true, false), (true, true)];
            asked.map(|(payload, stamps)| admits(carrier, Stamp::default(), payload, stamps).unwrap())
        };
        assert_eq!(answers(&mut carrier(&Identity::from_seed([1; 32]), Vec::new())), [true, true, false]);
        let (mut carrier, confirmation) = landmark();
        assert_eq!(answers(&mut carrier), [true, false, false]);
        confirmation.set_steady(true);
        assert_eq!(answers(&mut carrier), [true; 3]);
        confirmation.set_steady(false);
        carrier.tick(Stamp::default());
        assert_eq!(carrier.relay.circuit_count(), 0);
    }

    #[test]
    fn a_landmark_serves_nothing_after_a_suspend_and_a_volunteer_carries_on() {
        let (awake, woken) = (Stamp::default(), Stamp { asleep_ns: 200_000, ..Stamp::default() });
        let (mut landmark, confirmation) = landmark();
        confirmation.set_steady(true);
        assert_eq!([awake, woken].map(|now| admits(&mut landmark, now, true, true)), [Some(true), None]);
        assert!(landmark.has_slept() && landmark.relay.circuit_count() == 0 && !landmark.tick(woken));

        let mut volunteer = carrier(&Identity::from_seed([1; 32]), Vec::new());
        assert_eq!([awake, woken].map(|now| admits(&mut volunteer, now, true, false)), [Some(true); 2]);
    }
}
