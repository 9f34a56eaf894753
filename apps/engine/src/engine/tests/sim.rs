//! One client in Berlin, twelve real relays and an endpoint in Paris, on virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, PublicKey, Stamp, codec};
use alibi_earth::{Bottleneck, Direction};
use alibi_onion::client::Cause;
use alibi_onion::crowd::Advice;
use alibi_onion::relay::{Application, Host, Relay};
use alibi_onion::survey::{Load, sign};
use alibi_onion::{Endpoint, Incoming, LinkId, NodeKeys, Outgoing};
use alibi_proof::{Disc, Point, Policy, Timing};
use alibi_protocol::Contacts;
use alibi_protocol::service::Request;
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::bureau::{Bureau, snapshot_key};
use super::clock::Clock;
use super::connections::Connections;
use crate::slot::{Kept, Slot};
use crate::{Action, Core, DriverState};
use crate::{Event, Offer, Profile};

pub const RELAYS: usize = 12;
pub const LANDMARK: usize = 1;
pub const ENDPOINT: usize = RELAYS;
pub const CLIENT: usize = RELAYS + 1;
/// Another instance of her bureau.
pub const SIBLING: usize = RELAYS + 2;
pub const LINK: Duration = Duration::from_millis(3);
/// Berlin is too near Paris for never-twice. If she is here, every middle is a landmark in her town and every exit one in
/// Paris, and the link between those takes this much longer.
pub const KHARKIV: &str = "49.46,36.84";
pub const LONG_HAUL: Duration = Duration::from_millis(10);
const FSYNC: Duration = Duration::from_millis(5);

pub fn place(text: &str) -> Point {
    text.parse().unwrap()
}

pub fn address(node: usize) -> SocketAddr {
    (Ipv4Addr::new(10, 0, 0, node as u8), 9000).into()
}

fn disc(centre: &str) -> Disc {
    Disc::new(place(centre), 1000)
}

pub fn landmark(at: &str) -> Kind {
    Kind::Landmark { surveyed: disc(at), steady: true, root: None }
}

/// Packets, each with the node that it is for and its tag, and whether their sender is a relay that sheds.
#[derive(Default)]
struct Sent(Vec<(usize, Vec<u8>, u64)>, bool);

impl Host for Sent {
    fn send(&mut self, packet: Outgoing<'_>) {
        let node = (0..=SIBLING).find(|&node| address(node) == packet.to).unwrap();
        self.0.push((node, packet.bytes.to_vec(), packet.tag));
    }

    fn admit(&mut self, _: Stamp, _: &Application) -> Result<(), Cause> {
        Ok(())
    }

    fn sheds(&mut self, _: Stamp, _: usize, _: bool) -> bool {
        self.1
    }

    fn load(&mut self, _: Stamp) -> Load {
        Load::default()
    }
}

struct Packet {
    from: usize,
    to: usize,
    bytes: Vec<u8>,
    tag: u64,
}

/// What a packet takes longer, given its sender, its receiver and whether it carries payload. `None` drops it.
pub type Detour = Box<dyn FnMut(usize, usize, bool) -> Option<Duration>>;

pub struct Sim {
    pub now: Stamp,
    pub random: StdRng,
    pub profile: Profile,
    pub core: Core,
    pub shared: DriverState,
    pub disk: Kept,
    pub disk_works: bool,
    pub bureau: Bureau,
    pub events: Vec<(Stamp, Event)>,
    /// For each payload cell that really left the client: how many events had been told by the end of its turn,
    /// and its tag. Virtual time cannot order them, since two turns may share a nanosecond.
    pub payload_cells: Vec<(usize, u64)>,
    /// The nodes that the client has sent anything to.
    pub shown_to: BTreeSet<usize>,
    pub packet_count: u64,
    pub request_bytes: usize,
    /// Whether she takes all that she sends for an upload's keyed pieces.
    pub offers_pieces: bool,
    /// Whether somebody drops every payload cell, and nothing else.
    pub drops_payload: bool,
    pub loss: f64,
    /// Her link drops longer UDP packets.
    pub mtu: usize,
    /// She makes none unless `shared.has_tcp`.
    pub tcp: Connections,
    /// Added to every packet.
    pub queue: Duration,
    /// The share of packets that her own link loses, and the mean of its jitter, each way.
    pub last_mile: (f64, Duration),
    /// If her link keeps packets in order, as a radio does: when the latest will be through, down and up.
    pub in_order: Option<[Stamp; 2]>,
    pub bottleneck: Option<Bottleneck>,
    /// About how many times as fast it is toward her.
    pub downlink_times: usize,
    /// What relays can really send, whatever they claim.
    pub narrow_relays: BTreeMap<usize, Bottleneck>,
    /// Added to payload cells only, as by someone who can tell them from probes.
    pub diversion: Duration,
    /// The same, on their way back.
    pub diversion_back: Duration,
    pub detour: Detour,
    /// The tag of each packet that took one.
    pub detoured: BTreeSet<u64>,
    /// A relay, and the range of milliseconds that each packet to it takes longer.
    pub slow: Option<(usize, RangeInclusive<u64>)>,
    pub dead: BTreeSet<usize>,
    /// Whether each cell from the endpoint is followed by a false warning of its death.
    pub false_warnings: bool,
    pub sheds: bool,
    /// What her endpoint would advise, if it had a crowd.
    pub advice: Option<Advice>,
    /// What each relay answers when it is asked for a sign.
    pub signs: BTreeMap<usize, Vec<u8>>,
    relays: Vec<Relay>,
    endpoint: Endpoint<()>,
    /// The node that `endpoint` is.
    instance: usize,
    /// The sibling, if it runs beside the first.
    pub beside: Option<(Endpoint<()>, Bureau)>,
    in_flight: BTreeMap<(u64, u64), Packet>,
    storing: Option<(Stamp, u64)>,
    wake: Stamp,
    pub clock: Clock,
    /// How long the endpoint knows that it has slept.
    pub far_slept: Duration,
    is_abroad: bool,
    keys: Vec<PublicKey>,
    offered: u64,
}

impl Sim {
    pub fn new(seed: u64, adjust: impl FnOnce(&mut Profile)) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let identities: Vec<_> = (0..=ENDPOINT).map(|node| Identity::from_seed([node as u8; 32])).collect();
        let keys: Vec<_> = identities.iter().map(|identity| NodeKeys::new(identity, &mut random)).collect();
        let entry = |node: usize| Entry {
            key: identities[node].public(),
            address: address(node),
            circuit_key: CircuitKey(keys[node].circuit_key()),
            operator: identities[node].public(),
            capacity: 10_000,
            kind: match node {
                ENDPOINT => {
                    Kind::Endpoint { name: "paris".into(), surveyed: disc("48.86,2.35"), steady: true, root: None }
                }
                // Its disc is so wide that each of its two stages has as much to spare as a circuit without it.
                LANDMARK => {
                    Kind::Landmark { surveyed: Disc::new(place("48.86,2.35"), 1_268_000), steady: true, root: None }
                }
                _ => Kind::Volunteer { claimed: place("50.9,7.0"), ipv6: None },
            },
        };
        let mut bureau = Bureau::default();
        bureau.listed = (0..=ENDPOINT).map(entry).collect();
        bureau.planned = bureau.listed[..RELAYS].to_vec();
        bureau.routes = (0..64).map(|n| vec![n / 16 * 3, n / 4 % 4 * 3 + 1, n % 4 * 3 + 2]).collect();
        (bureau.snapshot, bureau.rtt_us) = (10, 24_000);
        let mut profile = Profile {
            identity: Identity::from_seed([100; 32]),
            hint: Some(place("52.52,13.40").into()),
            timing: Timing::Own,
            bureaus: crate::Bureaus::one("paris"),
            contacts: Arc::new(Contacts { snapshot: bureau.snapshot, ..Contacts::sample(bureau.listed.iter(), seed) }),
            policy: Policy::new(["CN".parse().unwrap()], false),
            bounds: None,
            is_posted: false,
            start_anywhere: false,
            max_unproved: Some(3),
            stop_after: None,
            story: None,
            item: None,
            first_day: Default::default(),
            anyway: Default::default(),
            waived: Default::default(),
            purpose: Default::default(),
            local_ip: Some(address(CLIENT).ip().into()),
        };
        adjust(&mut profile);
        let is_abroad = profile.hint == Some(place(KHARKIV).into());
        if is_abroad {
            for node in (0..RELAYS).filter(|node| node % 3 > 0) {
                bureau.listed[node].kind = landmark([KHARKIV, "48.86,2.35"][node % 3 - 1]);
            }
            bureau.planned = bureau.listed[..RELAYS].to_vec();
            profile.contacts = Arc::new(Contacts::sample(bureau.listed.iter(), seed));
        }
        bureau.process = keys[ENDPOINT].circuit_key();
        let now = Stamp::default() + Duration::from_secs(1000);
        let mut shared = DriverState::new(vec![snapshot_key().public()], StdRng::from_rng(&mut random));
        Self {
            core: Core::new(profile.clone(), &Kept::default(), address(CLIENT).ip().into(), now, &mut shared),
            relays: keys[..RELAYS]
                .iter()
                .map(|keys| Relay::new(keys.clone(), Default::default(), &mut random))
                .collect(),
            endpoint: Endpoint::new(keys[ENDPOINT].clone(), Default::default(), &mut random),
            instance: ENDPOINT,
            beside: None,
            now,
            random,
            profile,
            shared,
            disk: Kept::default(),
            disk_works: true,
            bureau,
            events: Vec::new(),
            payload_cells: Vec::new(),
            shown_to: BTreeSet::new(),
            packet_count: 0,
            request_bytes: 400,
            offers_pieces: false,
            drops_payload: false,
            loss: 0.0,
            mtu: usize::MAX,
            tcp: Connections::default(),
            queue: Duration::ZERO,
            last_mile: Default::default(),
            in_order: None,
            advice: None,
            bottleneck: None,
            downlink_times: 1,
            narrow_relays: BTreeMap::new(),
            diversion: Duration::ZERO,
            diversion_back: Duration::ZERO,
            detour: Box::new(|_, _, _| Some(Duration::ZERO)),
            detoured: BTreeSet::new(),
            slow: None,
            dead: BTreeSet::new(),
            false_warnings: false,
            sheds: false,
            signs: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            storing: None,
            wake: now,
            clock: Clock::default(),
            far_slept: Duration::ZERO,
            is_abroad,
            keys: identities.iter().map(Identity::public).collect(),
            offered: 0,
        }
    }

    pub fn node(&self, key: &PublicKey) -> usize {
        self.keys.iter().position(|it| it == key).unwrap()
    }

    /// What the client's clocks show.
    pub fn own_now(&self) -> Stamp {
        self.clock.read(self.now)
    }

    /// Stops the client and all its clocks while the network runs on. Its packets wait for it.
    pub fn stop_clocks(&mut self, time: Duration) {
        self.clock.stop(self.now, time);
        self.storing = self.storing.map(|(at, number)| (at + time, number));
        self.run(time);
    }

    /// Suspends her machine.
    pub fn nap(&mut self, time: Duration) {
        self.clock.slept += time;
        self.stop_clocks(time);
    }

    /// Kills the client, and starts it on whatever is on its disk.
    pub fn restart(&mut self) {
        self.core =
            Core::new(self.profile.clone(), &self.disk, address(CLIENT).ip().into(), self.own_now(), &mut self.shared);
        self.storing = None;
    }

    /// Starts the endpoint again, with a new circuit key that the next snapshot lists.
    pub fn restart_endpoint(&mut self) {
        let keys = NodeKeys::new(&Identity::from_seed([ENDPOINT as u8; 32]), &mut self.random);
        self.bureau.listed[ENDPOINT].circuit_key = CircuitKey(keys.circuit_key());
        (self.bureau.process, self.bureau.snapshot) = (keys.circuit_key(), self.bureau.snapshot + 1);
        self.endpoint = Endpoint::new(keys, Default::default(), &mut self.random);
    }

    /// Lists a second instance, and tells her of it. Returns its keys.
    pub fn list_sibling(&mut self) -> NodeKeys {
        let keys = self.list_sibling_unannounced();
        self.core.dialer.cache(Contacts::sample(self.bureau.listed.iter(), 0));
        self.core.list_bureaus();
        keys
    }

    pub fn list_sibling_unannounced(&mut self) -> NodeKeys {
        let identity = Identity::from_seed([SIBLING as u8; 32]);
        let keys = NodeKeys::new(&identity, &mut self.random);
        self.bureau.listed.push(Entry {
            key: identity.public(),
            address: address(SIBLING),
            circuit_key: CircuitKey(keys.circuit_key()),
            ..self.bureau.listed[ENDPOINT].clone()
        });
        self.bureau.snapshot += 1;
        keys
    }

    /// The first instance dies without a word, and the second answers from now on.
    pub fn fail_over(&mut self, keys: NodeKeys) {
        (self.instance, self.bureau.process) = (SIBLING, keys.circuit_key());
        self.bureau.answers.clear();
        self.bureau.streams.clear();
        self.endpoint = Endpoint::new(keys, Default::default(), &mut self.random);
    }

    /// The second instance answers too, and knows what the first knows now.
    pub fn run_beside(&mut self, keys: NodeKeys) -> &mut Bureau {
        let Bureau { listed, planned, routes, rtt_us, snapshot, answers_streams, .. } = &self.bureau;
        let bureau = Bureau {
            listed: listed.clone(),
            planned: planned.clone(),
            routes: routes.clone(),
            rtt_us: *rtt_us,
            snapshot: *snapshot,
            answers_streams: *answers_streams,
            process: keys.circuit_key(),
            ..Bureau::default()
        };
        &mut self.beside.insert((Endpoint::new(keys, Default::default(), &mut self.random), bureau)).1
    }

    pub fn offer(&mut self) -> u64 {
        let body = vec![(self.offered + 1) as u8; self.request_bytes];
        self.offer_request(Request::Message { service: "echo".into(), body })
    }

    pub fn offer_request(&mut self, request: Request) -> u64 {
        self.offered += 1;
        let is_piece = self.offers_pieces && !request.cargo().is_empty();
        self.core.offer(Offer { tag: self.offered, request, is_piece }, self.own_now(), &mut self.shared);
        self.offered
    }

    /// Offers round trips at random moments, this many a second.
    pub fn load(&mut self, seconds: u64, rate: f64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.offer();
            let gap = -self.random.random_range(f64::EPSILON..1.0).ln() / rate;
            self.run(Duration::from_secs_f64(gap).min(end.at_least_since(self.now)));
        }
    }

    pub fn run_s(&mut self, seconds: u64) {
        self.run(Duration::from_secs(seconds));
    }

    pub fn run(&mut self, time: Duration) {
        let (end_ns, mut spins) = ((self.now + time).raw_ns, 0);
        self.turn();
        loop {
            let far = self.bureau.timers(&self.endpoint);
            let beside = self.beside.iter().flat_map(|(endpoint, bureau)| bureau.timers(endpoint));
            let timers = far.chain(beside).chain(self.storing.map(|(at, _)| at));
            let arrival_ns = self.in_flight.keys().next().map_or(u64::MAX, |(at_ns, _)| *at_ns);
            let next_ns =
                timers.map(|timer| timer.raw_ns).fold(arrival_ns.min(self.clock.when_ns(self.wake)), u64::min);
            spins = if next_ns <= self.now.raw_ns { spins + 1 } else { 0 };
            assert!(spins < 1000, "something is always due");
            self.now = self.now + Duration::from_nanos(next_ns.min(end_ns).saturating_sub(self.now.raw_ns));
            if next_ns > end_ns {
                return;
            }
            self.step();
        }
    }

    fn step(&mut self) {
        let (now, mut stirred) = (self.now, self.clock.when_ns(self.wake) <= self.now.raw_ns);
        let far_now = Stamp { asleep_ns: self.far_slept.as_nanos() as u64, ..now };
        if let Some(first) = self.in_flight.first_entry().filter(|first| first.key().0 <= now.raw_ns) {
            let Packet { from, to, mut bytes, tag } = first.remove();
            let packet = Incoming { from: address(from), bytes: &mut bytes, tag };
            let mut sent = Sent(Vec::new(), self.sheds);
            let goes_on = self.clock.went_on;
            match to {
                CLIENT if now < goes_on => {
                    self.packet_count += 1;
                    self.in_flight.insert((goes_on.raw_ns, self.packet_count), Packet { from, to, bytes, tag });
                }
                CLIENT => match self.tcp.hear(packet.bytes) {
                    Some((link, heard)) => self.core.receive_by_tcp(link, heard, self.own_now()),
                    None => _ = self.core.receive(LinkId::of(packet.bytes).unwrap(), packet.bytes, self.own_now()),
                },
                SIBLING if let Some((endpoint, bureau)) = &mut self.beside => bureau.receive(endpoint, packet, now),
                ENDPOINT | SIBLING if to != self.instance => {}
                ENDPOINT | SIBLING => self.bureau.receive(&mut self.endpoint, packet, far_now),
                relay => {
                    if let Some((question, sign)) = sign::Question::decode(packet.bytes).zip(self.signs.get(&relay)) {
                        sent.0.push((from, sign::Answer { nonce: question.nonce, sign }.encode().unwrap(), 0));
                    }
                    self.relays[relay].tick(now);
                    self.relays[relay].receive(now, packet, &mut sent);
                }
            }
            if let Some(advice) = self.advice.filter(|_| to == CLIENT) {
                self.core.traffic.door.advised(advice, self.own_now());
            }
            stirred |= to == CLIENT;
            self.post(to, sent);
        }
        let mut sent = Sent::default();
        self.bureau.serve(&mut self.endpoint, far_now);
        self.endpoint.transmit(far_now, &mut |packet| sent.send(packet));
        let warning =
            |(exit, cell, _): &(usize, Vec<u8>, u64)| (*exit, [&[cell[0] & 0xf0 | 8], &cell[1..9]].concat(), 0);
        sent.0.extend(Vec::from_iter(sent.0.iter().filter(|_| self.false_warnings).map(warning)));
        self.post(self.instance, sent);
        if let Some((endpoint, bureau)) = &mut self.beside {
            let mut sent = Sent::default();
            bureau.serve(endpoint, now);
            endpoint.transmit(now, &mut |packet| sent.send(packet));
            // They share one log.
            self.bureau.openings.append(&mut bureau.openings);
            self.bureau.receipts.extend(std::mem::take(&mut bureau.receipts));
            self.post(SIBLING, sent);
        }
        if let Some((_, number)) = self.storing.take_if(|(at, _)| *at <= now) {
            self.disk.insert(Slot::Snapshot, codec::encode(&number));
            self.core.snapshot_stored(number);
            stirred = true;
        }
        if stirred {
            self.turn();
        }
    }

    fn turn(&mut self) {
        if self.now < self.clock.went_on {
            return;
        }
        let mut sent = Sent::default();
        self.shared.store_failing = !self.disk_works;
        let now = self.own_now();
        self.core.advance(now, &mut self.shared);
        self.wake = self.core.transmit(now, &mut self.shared, &mut |packet| sent.send(packet));
        for bytes in self.shared.wirings.drain(..).filter_map(|wiring| self.tcp.rewire(wiring)) {
            self.packet_count += 1;
            let report = Packet { from: CLIENT, to: CLIENT, bytes, tag: 0 };
            self.in_flight.insert(((self.now + 2 * LINK).raw_ns, self.packet_count), report);
        }
        for action in self.shared.actions.drain(..) {
            match action {
                Action::Tell(at, event) => {
                    if let Event::Sent { snapshot, id, .. } = event {
                        assert!(self.bureau.openings.contains_key(&id.session), "payload left before its opening");
                        let stored: u64 = codec::decode(&self.disk[&Slot::Snapshot]).unwrap();
                        assert!(stored >= snapshot, "snapshot {snapshot} was used with {stored} on disk");
                    }
                    self.events.push((at, event));
                }
                Action::Write(slot, Some(value)) => drop(self.disk.insert(slot, value)),
                Action::Write(slot, None) => drop(self.disk.remove(&slot)),
                Action::StoreSnapshot { number, .. } => {
                    self.storing = self.disk_works.then_some((self.now + FSYNC, number))
                }
                Action::Listen(_) | Action::Forget(_) => {}
            }
        }
        self.payload_cells
            .extend(sent.0.iter().filter(|packet| packet.2 != 0).map(|packet| (self.events.len(), packet.2)));
        self.shown_to.extend(sent.0.iter().map(|packet| packet.0));
        self.post(CLIENT, sent);
    }

    fn post(&mut self, from: usize, sent: Sent) {
        for (to, bytes, tag) in sent.0 {
            self.packet_count += 1;
            let Some(detour) = (self.detour)(from, to, tag != 0) else { continue };
            self.detoured.extend((!detour.is_zero()).then_some(tag));
            let delay =
                LINK + detour + self.queue + if tag != 0 && from == CLIENT { self.diversion } else { Duration::ZERO };
            let delay = delay + if tag != 0 && to == CLIENT { self.diversion_back } else { Duration::ZERO };
            let direction = if from == CLIENT { Direction::Up } else { Direction::Down };
            let narrow = self.bottleneck.as_mut().filter(|_| from == CLIENT || to == CLIENT);
            let length = bytes.len() / if from == CLIENT { 1 } else { self.downlink_times };
            let wait_ns = narrow.map_or(Some(0), |link| link.wait_ns(direction, length, self.now.raw_ns));
            let relay = self.narrow_relays.get_mut(&from);
            let relay_ns = relay.map_or(Some(0), |link| link.wait_ns(Direction::Up, bytes.len(), self.now.raw_ns));
            let Some((wait_ns, relay_ns)) = wait_ns.zip(relay_ns) else { continue };
            let delay = delay + Duration::from_nanos(wait_ns + relay_ns);
            let is_long = self.is_abroad && from.max(to) < RELAYS && from % 3 + to % 3 == 3;
            let delay = delay + LONG_HAUL * u32::from(is_long);
            let slow = self.slow.clone().filter(|(relay, _)| *relay == to);
            let delay = delay + Duration::from_millis(slow.map_or(0, |(_, ms)| self.random.random_range(ms)));
            let (loss, jitter) = if from == CLIENT || to == CLIENT { self.last_mile } else { Default::default() };
            let mut draw = || self.random.random_range(f64::EPSILON..1.0);
            let mut through = self.now + delay + if jitter.is_zero() { jitter } else { jitter.mul_f64(-draw().ln()) };
            if let Some(ways) = self.in_order.as_mut().filter(|_| from == CLIENT || to == CLIENT) {
                // A packet that would wait long behind another shares its frame.
                let latest = &mut ways[usize::from(from == CLIENT)];
                *latest = if self.now + delay + jitter <= *latest { *latest } else { through.max(*latest) };
                through = *latest;
            }
            let lost = loss > 0.0 && draw() < loss || self.drops_payload && tag != 0 && from != CLIENT;
            let by_tcp = self.tcp.carry(&bytes, from == CLIENT, tag != 0);
            let lost = lost || from.max(to) == CLIENT && !by_tcp.unwrap_or(bytes.len() <= self.mtu);
            if !lost && !self.dead.contains(&to) && !self.random.random_bool(self.loss) {
                self.in_flight.insert((through.raw_ns, self.packet_count), Packet { from, to, bytes, tag });
            }
        }
    }
}
