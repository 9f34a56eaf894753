//! The simulated network. Node 0 is the client, 1 to 3 are the relays, and 4 is the endpoint.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Identity, Stamp};
use alibi_onion::client::{Cause, Ending, Event, Flaw, Hop, Route, Trip};
use alibi_onion::endpoint::{self, Decision, Handle};
use alibi_onion::relay::{Application, Host, Passing};
use alibi_onion::survey::Load;
use alibi_onion::{ClientCircuit, Direction, Endpoint, Incoming, LinkId, NodeKeys, Outgoing, Purpose, Relay};
use alibi_proof::Timings;
use rand::prelude::*;

pub const CLIENT: usize = 0;
pub const ENDPOINT: usize = 4;
/// Each link's least delay, the entry leg's first.
pub const LINK_US: [u64; 4] = [2000, 5000, 7000, 3000];
pub const RTT_US: u32 = 34_000;
pub const TIMEOUT: Duration = Duration::from_secs(30);

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn address(node: usize) -> SocketAddr {
    ([10, 0, 0, node as u8], 7400).into()
}

#[derive(Debug, Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub purpose: Purpose,
    pub tag: u64,
    pub bytes: Vec<u8>,
    /// What the link adds to its least delay; `None` drops the packet.
    pub extra: Option<Duration>,
}

impl Packet {
    pub fn link(&self) -> usize {
        self.from.min(self.to)
    }
}

/// A cell as a relay's owner sees it.
#[derive(Debug, Clone)]
pub struct Seen {
    pub node: usize,
    pub circuit: LinkId,
    pub direction: Direction,
    pub timed: bool,
    pub tag: u64,
    pub layers: Vec<u8>,
}

/// Changes a packet on a link, and may return others to send with it.
type Link = Box<dyn FnMut(&mut Packet) -> Vec<Packet>>;
/// Replaces a cell inside a relay with any cells at any relays.
type Plot = Box<dyn FnMut(&Seen) -> Option<Vec<Seen>>>;

pub struct Network {
    pub time: Duration,
    pub rng: StdRng,
    pub route: Route,
    pub client: ClientCircuit,
    pub relays: Vec<Relay>,
    pub endpoint: Endpoint<()>,
    pub link: Link,
    pub plot: Plot,
    pub refusing: Option<usize>,
    /// How long each node has been suspended.
    pub asleep_ns: [u64; ENDPOINT + 1],
    pub service_time: Duration,
    /// Every packet sent, as the link left it.
    pub log: Vec<Packet>,
    pub events: Vec<Event>,
    /// Called with each of the client's events, before anything more leaves.
    pub react: fn(&Event, &mut ClientCircuit),
    pub served: Vec<Trip>,
    pub controls: Vec<Vec<u8>>,
    queue: BTreeMap<(Duration, usize), Packet>,
    replies: BTreeMap<(Duration, Trip), (Handle, Vec<u8>)>,
}

pub fn identity(node: usize) -> Identity {
    Identity::from_seed([node as u8; 32])
}

/// The service reads the reply's length from a request's first four bytes.
pub fn request(bytes: usize, reply_bytes: u32) -> Vec<u8> {
    reply_bytes.to_be_bytes().into_iter().chain((4..bytes).map(|at| (at % 251) as u8)).collect()
}

pub fn reply_to(request: &[u8]) -> Vec<u8> {
    let length = request.first_chunk().map_or(0, |length| u32::from_be_bytes(*length));
    request.iter().rev().cycle().take(length as usize).copied().collect()
}

impl Network {
    /// A network whose client has yet to send its create.
    pub fn new(seed: u64, time_legs: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let keys: [_; 4] = std::array::from_fn(|hop| NodeKeys::new(&identity(hop + 1), &mut rng));
        let hops = std::array::from_fn(|hop| Hop {
            key: identity(hop + 1).public(),
            address: address(hop + 1),
            circuit_key: Some(keys[hop].circuit_key()),
        });
        let route = Route { time_legs, expected_rtt: ms(50), ..Route::new(hops) };
        Self {
            time: Duration::ZERO,
            client: ClientCircuit::new(Stamp::default(), &mut rng, &route, |binding| binding.0.to_vec()).unwrap(),
            relays: keys[..3].iter().map(|keys| Relay::new(keys.clone(), Default::default(), &mut rng)).collect(),
            endpoint: Endpoint::new(keys[3].clone(), Default::default(), &mut rng),
            rng,
            route,
            link: Box::new(|_| Vec::new()),
            plot: Box::new(|_| None),
            refusing: None,
            asleep_ns: [0; _],
            service_time: Duration::ZERO,
            log: Vec::new(),
            events: Vec::new(),
            react: |_, _| {},
            served: Vec::new(),
            controls: Vec::new(),
            queue: BTreeMap::new(),
            replies: BTreeMap::new(),
        }
    }

    /// A network with an open circuit, and empty records.
    pub fn open(seed: u64, time_legs: bool) -> Self {
        let mut network = Self::new(seed, time_legs);
        network.run(ms(200));
        assert_eq!(std::mem::take(&mut network.events), [Event::Ready { welcome: b"welcome".to_vec() }]);
        network.log.clear();
        network
    }

    /// Starts another circuit on the route, in place of the client's.
    pub fn rebuild(&mut self) {
        let now = self.now(CLIENT);
        self.client = ClientCircuit::new(now, &mut self.rng, &self.route, |binding| binding.0.to_vec()).unwrap();
        self.events.clear();
    }

    /// The clocks err as far as they may toward a short RTT: the client's are slow, and the endpoint's fast.
    pub fn now(&self, node: usize) -> Stamp {
        let (raw_ppm, boot_ppm) = Self::rates(node);
        let read = |ppm: u128| (self.time.as_nanos() * ppm).div_ceil(1_000_000) as u64;
        Stamp {
            raw_ns: read(raw_ppm),
            boot_ns: read(boot_ppm),
            asleep_ns: self.asleep_ns.get(node).copied().unwrap_or(0),
        }
    }

    fn rates(node: usize) -> (u128, u128) {
        match node {
            CLIENT => (999_801, 920_000),
            ENDPOINT => (1_000_199, 1_080_000),
            2 => (1_000_199, 1_080_000),
            3 => (999_801, 1_080_000),
            _ => (1_000_000, 1_000_000),
        }
    }

    pub fn send(&mut self, request: Vec<u8>, tag: u64) -> Trip {
        self.client.send(self.now(CLIENT), request, tag, TIMEOUT).unwrap()
    }

    /// One round trip, run until it must have ended.
    pub fn trip(&mut self, bytes: usize, reply_bytes: u32) -> Result<Timings, Flaw> {
        let trip = self.send(request(bytes, reply_bytes), 1);
        self.run(TIMEOUT + ms(100));
        self.outcome(trip)
    }

    pub fn outcome(&self, wanted: Trip) -> Result<Timings, Flaw> {
        let mut outcomes = self.events.iter().filter_map(|event| match event {
            Event::Finished { trip, outcome, .. } | Event::Probed { trip, outcome, .. } if *trip == wanted => {
                Some(*outcome)
            }
            _ => None,
        });
        let outcome = outcomes.next().expect("the round trip finished");
        assert_eq!(outcomes.next(), None, "it finished twice");
        outcome
    }

    pub fn reply(&self, wanted: Trip) -> Option<&Vec<u8>> {
        self.events.iter().find_map(|event| match event {
            Event::Replied { trip, reply } if *trip == wanted => Some(reply),
            _ => None,
        })
    }

    pub fn ending(&self) -> Option<&Ending> {
        self.events.iter().find_map(|event| if let Event::Closed(ending) = event { Some(ending) } else { None })
    }

    pub fn handle(&self) -> Handle {
        self.endpoint.circuits().next().expect("the endpoint has a circuit").0
    }

    pub fn circuit_counts(&self) -> Vec<usize> {
        self.relays.iter().map(Relay::circuit_count).chain([self.endpoint.circuit_count()]).collect()
    }

    pub fn sent_by(&self, node: usize) -> usize {
        self.log.iter().filter(|packet| packet.from == node).count()
    }

    /// Drops the `nth` of the packets that match.
    pub fn drop_nth(&mut self, nth: usize, matches: impl Fn(&Packet) -> bool + 'static) {
        let mut count = 0..;
        self.link = Box::new(move |packet| {
            packet.extra = packet.extra.filter(|_| !(matches(packet) && count.next() == Some(nth)));
            Vec::new()
        });
    }

    pub fn run(&mut self, time: Duration) {
        let until = self.time + time;
        for _ in 0..1_000_000 {
            self.step();
            let next = self.next_time().unwrap_or(Duration::MAX);
            self.time = next.clamp(self.time, until);
            if next > until {
                return;
            }
        }
        panic!("some node spins without letting time pass");
    }

    fn next_time(&self) -> Option<Duration> {
        let relays = self.relays.iter().map(Relay::deadline);
        let deadlines = [self.client.deadline()].into_iter().chain(relays).chain([self.endpoint.deadline()]);
        let timers = deadlines.enumerate().filter_map(|(node, deadline)| {
            Some(Duration::from_nanos((u128::from(deadline?.raw_ns) * 1_000_000).div_ceil(Self::rates(node).0) as u64))
        });
        timers.chain(self.queue.keys().next().map(|key| key.0)).chain(self.replies.keys().next().map(|key| key.0)).min()
    }

    fn step(&mut self) {
        while let Some(due) = self.queue.first_entry().filter(|first| first.key().0 <= self.time) {
            let packet = due.remove();
            self.deliver(packet);
        }
        let mut out = Vec::new();
        self.step_client(&mut out);
        self.step_endpoint(&mut out);
        for node in 1..ENDPOINT {
            let now = self.now(node);
            self.relays[node - 1].tick(now);
        }
        out.into_iter().for_each(|packet| self.post(packet));
    }

    fn step_client(&mut self, out: &mut Vec<Packet>) {
        let now = self.now(CLIENT);
        self.client.tick(now);
        while let Some(event) = self.client.next_event() {
            (self.react)(&event, &mut self.client);
            self.events.push(event);
        }
        self.client.transmit(now, &mut |packet| out.push(capture(CLIENT, packet)));
        self.events.extend(std::iter::from_fn(|| self.client.next_event()));
    }

    fn step_endpoint(&mut self, out: &mut Vec<Packet>) {
        while let Some(event) = self.endpoint.next_event() {
            match event {
                endpoint::Event::Request { circuit, trip, request } => {
                    self.served.push(trip);
                    self.replies.insert((self.time + self.service_time, trip), (circuit, reply_to(&request)));
                }
                endpoint::Event::Control { message, .. } => self.controls.push(message),
                endpoint::Event::Closed { .. } => {}
            }
        }
        while let Some(due) = self.replies.first_entry().filter(|first| first.key().0 <= self.time) {
            let ((_, trip), (circuit, reply)) = due.remove_entry();
            let _client_may_have_gone = self.endpoint.reply(circuit, trip, reply);
        }
        self.endpoint.transmit(self.now(ENDPOINT), &mut |packet| out.push(capture(ENDPOINT, packet)));
    }

    /// Hands a packet to its node at once.
    pub fn deliver(&mut self, Packet { from, to, tag, mut bytes, .. }: Packet) {
        let (now, refuses) = (self.now(to), self.refusing == Some(to));
        let packet = Incoming { from: address(from), bytes: &mut bytes, tag };
        match to {
            CLIENT => _ = self.client.receive(now, packet.bytes),
            ENDPOINT => {
                _ = self.endpoint.receive(now, packet, |hello| match hello.bytes == hello.binding.0 {
                    true if !refuses => Decision::Accept { data: (), welcome: b"welcome".to_vec() },
                    _ => Decision::Refuse { reason: b"go away".to_vec() },
                })
            }
            1..ENDPOINT => self.at_relay(to, |relay, owner| _ = relay.receive(now, packet, owner)),
            _ => {}
        }
    }

    pub fn at_relay(&mut self, node: usize, act: impl FnOnce(&mut Relay, &mut Owner<'_>)) {
        let refuses = self.refusing == Some(node);
        let mut owner = Owner { node, refuses, plot: &mut self.plot, out: Vec::new(), injected: Vec::new() };
        act(&mut self.relays[node - 1], &mut owner);
        let Owner { out, injected, .. } = owner;
        out.into_iter().for_each(|packet| self.post(packet));
        injected.into_iter().for_each(|cell| self.inject(cell));
    }

    fn inject(&mut self, Seen { node, circuit, direction, timed, tag, mut layers }: Seen) {
        let (now, cell) =
            (self.now(node), Passing { circuit, depth: node - 1, direction, timed, tag, layers: &mut layers });
        self.at_relay(node, |relay, owner| relay.inject(now, cell, owner));
    }

    fn post(&mut self, mut packet: Packet) {
        let others = (self.link)(&mut packet);
        let (number, copies) = (self.log.len() << 8, [packet.clone()].into_iter().chain(others));
        for (copy, packet) in copies.enumerate() {
            if let Some(extra) = packet.extra {
                let delay = Duration::from_micros(LINK_US[packet.link().min(3)]) + extra;
                self.queue.insert((self.time + delay, number + copy), packet);
            }
        }
        self.log.push(packet);
    }
}

fn capture(from: usize, Outgoing { to, bytes, tag, purpose }: Outgoing<'_>) -> Packet {
    let to = (0..=u8::MAX.into()).find(|&node| address(node) == to).expect("a simulated address");
    Packet { from, to, purpose, tag, bytes: bytes.to_vec(), extra: Some(Duration::ZERO) }
}

pub struct Owner<'a> {
    node: usize,
    refuses: bool,
    plot: &'a mut Plot,
    out: Vec<Packet>,
    injected: Vec<Seen>,
}

impl Host for Owner<'_> {
    fn send(&mut self, packet: Outgoing<'_>) {
        self.out.push(capture(self.node, packet));
    }

    fn admit(&mut self, _: Stamp, application: &Application) -> Result<(), Cause> {
        if self.refuses && !application.tolerant { Err(Cause::Busy) } else { Ok(()) }
    }

    fn sheds(&mut self, _: Stamp, _: usize, tolerant: bool) -> bool {
        self.refuses && !tolerant
    }

    fn load(&mut self, _: Stamp) -> Load {
        Load { packets_per_s: u32::MAX, circuits: 0 }
    }

    fn passing(&mut self, Passing { circuit, direction, timed, tag, layers, .. }: Passing<'_>) -> bool {
        let seen = Seen { node: self.node, circuit, direction, timed, tag, layers: layers.to_vec() };
        (self.plot)(&seen).map(|instead| self.injected.extend(instead)).is_none()
    }
}
