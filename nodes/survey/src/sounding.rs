//! Timing another anchor by way of volunteers, whose links may be straighter than the anchors' own. It has no I/O.
//!
//! The timer is the client of a circuit that is never finished, and its first relays too. The other anchor refuses that
//! circuit, inside a handshake that only the holder of its circuit key can answer. So no volunteer can shorten the time.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use alibi_base::{Identity, Peer, Stamp};
use alibi_onion::client::{Cause, Ending, Event, Hop, Route};
use alibi_onion::relay::{Application, Host, Limits};
use alibi_onion::survey::Load;
use alibi_onion::{ClientCircuit, Incoming, NodeKeys, Outgoing, Relay};
use rand::Rng;
use rand::rngs::StdRng;

/// As many as come before a reporter's later stage, at the least.
const OWN_HOPS: usize = 2;
/// Neither leaves this process, and no relay sends to them.
const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 1);
const OWN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 2);

pub(crate) struct Sounding {
    client: ClientCircuit,
    relay: Relay,
    /// The other anchor's place in the circuit.
    depth: usize,
}

/// The one datagram that another has caused.
struct Passed(Option<(SocketAddr, Vec<u8>)>);

impl Sounding {
    /// With the datagram to send.
    pub fn new(
        now: Stamp,
        through: &[Peer],
        anchor: Hop,
        is_endpoint: bool,
        random: &mut StdRng,
    ) -> Option<(Self, (SocketAddr, Vec<u8>))> {
        let identity = Identity::from_seed(random.random());
        let own = Hop::from(Peer { key: identity.public(), address: OWN });
        let before = [own; OWN_HOPS].into_iter().chain(through.iter().copied().map(Hop::from));
        let route = Route::new(Vec::from_iter(before.chain([anchor]).chain((!is_endpoint).then_some(own))));
        let client = ClientCircuit::new(now, random, &route, |_| Vec::new()).ok()?;
        let relay = Relay::new(NodeKeys::new(&identity, random), Limits::default(), random);
        let (mut sounding, mut create) = (Self { client, relay, depth: OWN_HOPS + through.len() }, Vec::new());
        sounding.client.transmit(now, &mut |packet| create = packet.bytes.into());
        sounding.pass(now, CLIENT, create).map(|create| (sounding, create))
    }

    /// Whether this datagram holds the other anchor's answer. A volunteer can name no hop beyond its next.
    pub fn is_answered_by(&mut self, now: Stamp, from: SocketAddr, bytes: &[u8]) -> bool {
        let Some((CLIENT, mut bytes)) = self.pass(now, from, bytes.into()) else { return false };
        self.client.receive(now, &mut bytes);
        match self.client.next_event() {
            Some(Event::Closed(Ending::Endpoint { .. })) => true,
            Some(Event::Closed(Ending::Hop { hop, .. })) => hop > self.depth,
            _ => false,
        }
    }

    /// Takes a datagram through its own hops.
    fn pass(&mut self, now: Stamp, from: SocketAddr, bytes: Vec<u8>) -> Option<(SocketAddr, Vec<u8>)> {
        (0..OWN_HOPS).try_fold((OWN, bytes), |(to, mut bytes), hop| {
            let (from, mut passed) = (if hop == 0 { from } else { OWN }, Passed(None));
            (to == OWN).then(|| self.relay.receive(now, Incoming { from, bytes: &mut bytes, tag: 0 }, &mut passed));
            passed.0
        })
    }
}

impl Host for Passed {
    fn send(&mut self, packet: Outgoing<'_>) {
        self.0 = Some((packet.to, packet.bytes.into()));
    }

    fn admit(&mut self, _: Stamp, _: &Application) -> Result<(), Cause> {
        Ok(())
    }

    fn load(&mut self, _: Stamp) -> Load {
        Load::default()
    }
}
