//! The simulated network. Node 0 is the client, the relays count from 1, and the endpoint comes after the most there can be.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Identity, Stamp};
use alibi_onion::client::{Cause, Ending, Event, Flaw, Hop, Route, Trip};
use alibi_onion::endpoint::{self, Decision, Handle};
use alibi_onion::relay::{Application, Host, Passing};
use alibi_onion::survey::Load;
use alibi_onion::{ClientCircuit, Direction, Endpoint, Incoming, LinkId, NodeKeys, Outgoing, Purpose, Relay};
use alibi_proof::{MOST_RELAYS, Timing, Timings};
use rand::prelude::*;

pub const CLIENT: usize = 0;
pub const ENDPOINT: usize = MOST_RELAYS + 1;
/// Each link's least delay, the client's first.
pub const LINK_US: [u64; ENDPOINT] = [2000, 5000, 7000, 3000, 1000, 4000, 6000];
/// With three relays.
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
    pub tag: u64,
    pub layers: Vec<u8>,
}

/// Changes a packet on a link, and may return others to send with it.
type Link = Box<dyn FnMut(&mut Packet) -> Vec<Packet>>;
/// Replaces a cell inside a relay with any cells at any relays.
type Plot = Box<dyn FnMut(&Seen) -> Option<Vec<Seen>>>;

/// A time in which the client's clocks run at so many hundredths of their rate.
#[derive(Debug, Clone, Copy)]
pub struct Warp {
    pub from: Duration,
    pub lasts: Duration,
    pub percent: u32,
}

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
    /// They do not overlap.
    pub warps: Vec<Warp>,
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

/// Shapes with each length and each kind of first anchor, under both timings.
pub fn every_circuit() -> impl Iterator<Item = (&'static str, Timing)> + Clone {
    let shapes = ["vvv", "vLv", "vvL", "vLL", "vLvL", "vvLvL", "vvvvvv", "vLLLLL"];
    shapes.into_iter().flat_map(|shape| [(shape, Timing::Own), (shape, Timing::Echo)])
}

/// Delays, copies, corrupts and loses packets at random.
pub fn storm(seed: u64) -> impl FnMut(&mut Packet) -> Vec<Packet> {
    let mut rng = StdRng::seed_from_u64(seed);
    move |packet| {
        let longest_us =
            *[2000, 40_000, 900_000].choose_weighted(&mut rng, |us| 100_000_000 / us / us * 50 + 1).unwrap();
        packet.extra = Some(Duration::from_micros(rng.random_range(0..longest_us)));
        let mut copy =
            Packet { extra: packet.extra.map(|extra| extra + ms(rng.random_range(1..50))), ..packet.clone() };
        match rng.random_range(0..400) {
            0 => packet.extra = None,
            1..5 => return vec![copy],
            5..10 => {
                (copy.extra, *copy.bytes.choose_mut(&mut rng).unwrap()) = (Some(Duration::ZERO), rng.random());
                // A copy that still opens would be the cell itself, arriving sooner than the log says.
                return Vec::from_iter(
                    (copy.bytes != packet.bytes && copy.bytes[..9] == packet.bytes[..9]).then_some(copy),
                );
            }
            _ => {}
        }
        Vec::new()
    }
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
    /// A network of three volunteers, whose client has yet to send its create.
    pub fn new(seed: u64, timing: Timing) -> Self {
        Self::shaped(seed, timing, "vvv")
    }

    /// The same with a letter for each relay: `v` for a volunteer, and `L` for a landmark.
    pub fn shaped(seed: u64, timing: Timing, shape: &str) -> Self {
        let (mut rng, nodes) = (StdRng::seed_from_u64(seed), (1..=shape.len()).chain([ENDPOINT]));
        let mut keys = Vec::from_iter(nodes.clone().map(|node| NodeKeys::new(&identity(node), &mut rng)));
        let hops = nodes.zip(&keys).map(|(node, keys)| Hop {
            key: identity(node).public(),
            address: address(node),
            circuit_key: Some(keys.circuit_key()),
        });
        let stamping = std::array::from_fn(|hop| shape.get(hop..=hop) == Some("L"));
        let route = Route { stamping, timing, expected_rtt: ms(50), ..Route::new(Vec::from_iter(hops)) };
        Self {
            time: Duration::ZERO,
            client: ClientCircuit::new(Stamp::default(), &mut rng, &route, |binding| binding.0.to_vec()).unwrap(),
            endpoint: Endpoint::new(keys.pop().unwrap(), Default::default(), &mut rng),
            relays: keys.into_iter().map(|keys| Relay::new(keys, Default::default(), &mut rng)).collect(),
            rng,
            route,
            link: Box::new(|_| Vec::new()),
            plot: Box::new(|_| None),
            refusing: None,
            asleep_ns: [0; _],
            warps: Vec::new(),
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

    pub fn open(seed: u64, timing: Timing) -> Self {
        Self::new(seed, timing).opened()
    }

    /// It has an open circuit, and empty records.
    pub fn opened(mut self) -> Self {
        self.run(ms(200));
        assert_eq!(std::mem::take(&mut self.events), [Event::Ready { welcome: b"welcome".to_vec() }]);
        self.log.clear();
        self
    }

    pub fn stage_of(&self, link: usize) -> usize {
        self.route.stamping[..link].iter().filter(|stamps| **stamps).count()
    }

    /// Each stage's least time, there and back.
    pub fn least_us(&self) -> Vec<u32> {
        let mut stages = vec![0; self.stage_of(self.relays.len()) + 1];
        (0..=self.relays.len()).for_each(|link| stages[self.stage_of(link)] += 2 * LINK_US[link] as u32);
        stages
    }

    /// Checks a round trip's times against all that the links did to each of its payload cells.
    pub fn check_against_the_log(&self, tag: u64, request: &[u8], timed: Timings) {
        let cells: Vec<_> = self.log.iter().filter(|packet| packet.tag == tag).collect();
        let expected = [request.len(), reply_to(request).len()].map(|bytes| bytes.div_ceil(self.route.chunk_bytes()));
        let (links, least_us) = (self.relays.len() + 1, self.least_us());
        assert_eq!(cells.len(), links * (expected[0] + expected[1]), "a timed round trip had a cell lost or resent");
        assert_eq!(timed.stages.len(), least_us.len());
        for cell in cells {
            let extra_us = cell.extra.expect("a timed round trip lost a cell").as_micros() as u32;
            let stage = self.stage_of(cell.link());
            assert!(
                timed.stages[stage] >= least_us[stage] + extra_us,
                "{timed:?} hides {extra_us} us in stage {stage}"
            );
            assert!(timed.rtt_us >= least_us.iter().sum::<u32>() + extra_us, "{timed:?} hides {extra_us} us");
        }
    }

    /// Starts another circuit on the route, in place of the client's.
    pub fn rebuild(&mut self) {
        let now = self.now(CLIENT);
        self.client = ClientCircuit::new(now, &mut self.rng, &self.route, |binding| binding.0.to_vec()).unwrap();
        self.events.clear();
    }

    /// The clocks err as far as they may toward a short RTT: the client's are slow, and the anchors' slow or fast.
    pub fn now(&self, node: usize) -> Stamp {
        self.reading(node, self.time)
    }

    fn reading(&self, node: usize, time: Duration) -> Stamp {
        let (raw_ppm, boot_ppm) = Self::rates(node);
        let warped = self.warps.iter().filter(|_| node == CLIENT).fold(time, |read, warp| {
            let within = time.saturating_sub(warp.from).min(warp.lasts);
            read + within * warp.percent / 100 - within
        });
        let read = |ppm: u128| (warped.as_nanos() * ppm).div_ceil(1_000_000) as u64;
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
            2 | 5 => (1_000_199, 1_080_000),
            3 | 4 | 6 => (999_801, 1_080_000),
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

    /// When a node's clock comes to a reading.
    fn time_of(&self, node: usize, due: Stamp) -> Duration {
        if node != CLIENT || self.warps.is_empty() {
            return Duration::from_nanos((u128::from(due.raw_ns) * 1_000_000).div_ceil(Self::rates(node).0) as u64);
        }
        let is_early = |ns| self.reading(node, Duration::from_nanos(ns)) < due;
        let last_early_ns = (0..50).rev().fold(0, |ns, bit| ns | u64::from(is_early(ns | 1 << bit)) << bit);
        Duration::from_nanos(last_early_ns + 1)
    }

    fn next_time(&self) -> Option<Duration> {
        let relays = (1..).zip(self.relays.iter().map(Relay::deadline));
        let deadlines =
            [(CLIENT, self.client.deadline()), (ENDPOINT, self.endpoint.deadline())].into_iter().chain(relays);
        let timers = deadlines.filter_map(|(node, deadline)| Some(self.time_of(node, deadline?)));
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
        for node in 1..=self.relays.len() {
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
            1..ENDPOINT if to <= self.relays.len() => {
                self.at_relay(to, |relay, owner| _ = relay.receive(now, packet, owner))
            }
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

    fn inject(&mut self, Seen { node, circuit, direction, tag, mut layers }: Seen) {
        let (now, cell) = (self.now(node), Passing { circuit, depth: node - 1, direction, tag, layers: &mut layers });
        self.at_relay(node, |relay, owner| relay.inject(now, cell, owner));
    }

    fn post(&mut self, mut packet: Packet) {
        let others = (self.link)(&mut packet);
        let (number, copies) = (self.log.len() << 8, [packet.clone()].into_iter().chain(others));
        for (copy, packet) in copies.enumerate() {
            if let Some(extra) = packet.extra {
                let delay = Duration::from_micros(LINK_US[packet.link().min(MOST_RELAYS)]) + extra;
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

    fn passing(&mut self, Passing { circuit, direction, tag, layers, .. }: Passing<'_>) -> bool {
        let seen = Seen { node: self.node, circuit, direction, tag, layers: layers.to_vec() };
        (self.plot)(&seen).map(|instead| self.injected.extend(instead)).is_none()
    }
}
