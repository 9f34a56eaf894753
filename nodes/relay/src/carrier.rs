//! All that a relay does with packets and time, with no I/O: its circuits, its uplink and its registration.

use alibi_base::{Identity, Stamp};
use alibi_net::udp::Outbox;
use alibi_onion::relay::Limits;
use alibi_onion::survey::SURVEY_BYTES;
use alibi_onion::{CELL_BYTES, Incoming, NodeKeys, Relay};
use alibi_records::registration::{Descriptor, Endorsement, Registrar};
use alibi_records::snapshot::CircuitKey;
use alibi_records::{Network, Scope};
use rand::CryptoRng;

use crate::hook::{Controls, Hooked};
use crate::neighbourhood::Neighbourhood;
use crate::uplink::Uplink;
use crate::{Config, Hook};

/// After each batch of datagrams, and at each deadline, call [`Self::tick`] and send what is in the outbox.
pub struct Carrier<H> {
    pub keys: NodeKeys,
    pub(crate) relay: Relay,
    pub(crate) uplink: Uplink,
    pub registrar: Registrar,
    /// Whether the network's nodes, and so its surveyors, use IPv4.
    has_ipv4: bool,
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
            port: config.listen.port(),
            ipv6: None,
            circuit_key: CircuitKey(keys.circuit_key()),
            claimed: config.position,
            capacity: config.offered_per_s(),
            endorsement: config.endorsement.unwrap_or_else(|| Endorsement::new(identity, &identity.public())),
        };
        Self {
            registrar: Registrar::new(network, identity.clone(), descriptor, random),
            relay: Relay::new(keys.clone(), Limits::default(), random),
            keys,
            uplink: Uplink::new(config, Scope::narrowest(config.listen, network)),
            has_ipv4: network.registries().iter().any(|registry| registry.is_ipv4()),
            hook,
        }
    }

    pub fn receive(&mut self, now: Stamp, mut packet: Incoming<'_>) -> Option<Heard> {
        self.uplink.now = now;
        self.uplink.count(packet.bytes);
        if packet.bytes.len() != CELL_BYTES && self.registrar.is_registry(packet.from) {
            if self.uplink.neighbourhood.as_mut().is_some_and(|near| near.receive(now, packet.from, packet.bytes)) {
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
        let is_second = self.has_ipv4 && packet.from.ip().to_canonical().is_ipv6();
        let challenged = self.hook.incoming(now, &mut packet)
            && self.relay.receive(now, packet, &mut Hooked { uplink: &mut self.uplink, hook: &mut self.hook });
        // The directory's check of a second address shows nothing about the first.
        (challenged && !is_second).then(|| {
            self.registrar.challenged(now);
            Heard::Challenge
        })
    }

    /// Does what is due. Returns whether it asked to be registered.
    pub fn tick(&mut self, now: Stamp) -> bool {
        (self.uplink.now, self.uplink.local) = (now, None);
        self.relay.tick(now);
        self.hook.tick(now, &mut Controls { relay: &mut self.relay, uplink: &mut self.uplink });
        let requests = self.registrar.poll(now);
        for (registry, request) in &requests {
            let inquiry = self.uplink.neighbourhood.as_ref().map(Neighbourhood::whereabouts);
            inquiry.iter().chain([request]).for_each(|datagram| self.uplink.push(*registry, 0, datagram));
        }
        let renewals =
            self.uplink.neighbourhood.as_mut().map(|near| near.locate(now).into_iter().chain(near.renew(now)));
        renewals.into_iter().flatten().for_each(|question| self.uplink.ask(question));
        !requests.is_empty()
    }

    /// When the next tick is due, if the hook wants none sooner.
    pub fn deadline(&self) -> Stamp {
        let locating = self.uplink.neighbourhood.as_ref().map(Neighbourhood::deadline);
        self.relay.deadline().into_iter().chain(locating).fold(self.registrar.deadline(), Stamp::min)
    }

    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.uplink.outbox
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Peer;
    use alibi_onion::ClientCircuit;
    use alibi_onion::client::Route;
    use alibi_onion::survey::Challenge;
    use alibi_records::DirectoryReplica;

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
        let (operator_keys, snapshot_keys, log_keys) = Default::default();
        let network = Network {
            format: 1,
            name: "test".into(),
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses: None,
        };
        let config = "listen = '127.0.0.1:7400'\nposition = { lat = 1.0, lon = 2.0 }\ncapacity = 400";
        Carrier::new(&toml::from_str(config).unwrap(), identity, &network, Honest, &mut rand::rng())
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
}
