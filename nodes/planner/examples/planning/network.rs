//! A world's nodes as the directory would list them, surveyed over the world's own links.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::{Hash, PublicKey, Stamp};
use alibi_onion::survey::{Answer, Load};
use alibi_planner::Map;
use alibi_proof::{Disc, Point, Policy};
use alibi_protocol::advice::Goal;
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use alibi_survey::Surveyor;
use alibi_world::{Client, Links, Place, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_SECOND: u64 = 50;
/// Timings reach the map in batches, as in a planner.
const STEPS_PER_BATCH: u64 = 25;
const ANCHOR_RADIUS_M: u32 = 1000;
/// A sum of a few exponentials passes its mean this often, and less by this exponent for each standard deviation more.
const LATE_AT_THE_MEAN: f64 = 0.43;
const LATE_DECAY: f64 = 1.15;

/// Nodes are numbered as the world's relays, and then its endpoints.
pub struct Network<'a> {
    pub world: &'a World,
    pub entries: Vec<Entry>,
    pub map: Map,
    pub now: Stamp,
    pub random: StdRng,
    links: Links,
    surveyors: Vec<(usize, Surveyor)>,
    steps: u64,
}

pub fn point(place: Place) -> Point {
    Point::from_degrees(place.lat, place.lon).expect("a world's places are on the map")
}

/// What jitter with a mean of one adds there and back.
pub fn two_jitters(random: &mut impl Rng) -> f64 {
    -((1.0 - random.random::<f64>()) * (1.0 - random.random::<f64>())).ln()
}

/// What a client's own link adds there and back, on average.
pub fn last_mile_us(client: &Client) -> f64 {
    2e3 * (client.last_mile.delay_ms + client.last_mile.jitter_ms)
}

pub fn key(name: &str) -> PublicKey {
    PublicKey(Hash::of("example", name).0)
}

/// A node's address is its number.
pub fn number(address: SocketAddr) -> usize {
    match address.ip() {
        IpAddr::V4(ip) => ip.to_bits() as usize,
        IpAddr::V6(_) => unreachable!("the network gives none"),
    }
}

impl<'a> Network<'a> {
    pub fn new(world: &'a World) -> anyhow::Result<Self> {
        let surveyed = |place| Disc::new(point(place), ANCHOR_RADIUS_M);
        let relays = world.relays.iter().map(|relay| {
            let kind = match relay.landmark {
                true => Kind::Landmark { surveyed: surveyed(relay.place), steady: true, root: None },
                false => Kind::Volunteer { claimed: point(relay.claimed), ipv6: None },
            };
            (&relay.name, &relay.operator, relay.claimed_capacity, kind)
        });
        let endpoints = world.endpoints.iter().map(|endpoint| {
            let kind = Kind::Endpoint {
                name: endpoint.name.clone(),
                surveyed: surveyed(endpoint.place),
                steady: true,
                root: None,
            };
            (&endpoint.name, &endpoint.name, u32::MAX, kind)
        });
        let entry = |(number, (name, operator, capacity, kind)): (usize, (&String, &String, u32, Kind))| {
            let address = ((number as u32).to_be_bytes(), 9000).into();
            Entry { key: key(name), address, circuit_key: CircuitKey([0; 32]), operator: key(operator), capacity, kind }
        };
        let entries: Vec<Entry> = relays.chain(endpoints).enumerate().map(entry).collect();
        let is_up = |entry: &&Entry| world.relays.get(number(entry.address)).is_none_or(|relay| relay.starts_up);
        let (mut map, now) = (Map::default(), Stamp::default());
        entries.iter().filter(is_up).for_each(|entry| map.list(entry));
        let surveyor = |anchor: &Entry| {
            let mut surveyor = Surveyor::new(anchor.key, &mut StdRng::from_seed(anchor.key.0));
            surveyor.update(now, &[], entries.iter().filter(is_up));
            (number(anchor.address), surveyor)
        };
        let surveyors = entries.iter().filter(|entry| entry.is_anchor()).map(surveyor).collect();
        let (links, random) = (Links::new(&world.settings)?, StdRng::seed_from_u64(world.settings.seed));
        Ok(Self { world, entries, map, now, random, links, surveyors, steps: 0 })
    }

    pub fn endpoint_of(&self, client: &Client) -> usize {
        self.world.relays.len() + client.endpoint.unwrap_or(0)
    }

    pub fn goal(&self, client: &Client) -> Goal {
        let never = client.policy.never.iter().map(|country| country.to_string().parse().expect("an ISO code"));
        let policy = Policy::new(never, client.policy.never_twice);
        Goal {
            town: client.hint().map(|town| Disc::coarse(point(town)).centre).into(),
            endpoint: self.entries[self.endpoint_of(client)].key,
            policy,
        }
    }

    /// A node's true place.
    pub fn place(&self, node: usize) -> Place {
        match node.checked_sub(self.world.relays.len()) {
            Some(endpoint) => self.world.endpoints[endpoint].place,
            None => self.world.relays[node].place,
        }
    }

    /// There and back, without jitter.
    pub fn link_us(&self, from: Place, to: Place) -> f64 {
        self.links.plain(from, to).delay_us + self.links.plain(to, from).delay_us
    }

    /// There and back to each of these places, with jitter at its mean.
    pub fn mean_links_us(&self, from: Place, places: &[Place]) -> Vec<f64> {
        places.iter().map(|&to| self.link_us(from, to) + 2e3 * self.world.settings.network.jitter_ms).collect()
    }

    /// One exchange with a node, whose own delay and jitter count.
    pub fn ping_us(&self, from: Place, node: usize, random: &mut impl Rng) -> f64 {
        let added_ms = self.world.relays.get(node).map_or(0.0, |relay| relay.added_delay_ms);
        self.link_us(from, self.place(node))
            + 1e3 * (added_ms + two_jitters(random) * self.world.settings.network.jitter_ms)
    }

    /// Roughly the share of exchanges over so many links that are in time, if their mean leaves this much slack. It
    /// is nothing where most are late, since a client does not use such a circuit.
    pub fn share_in_time(&self, slack_us: f64, links: usize, from: Option<&Client>) -> f64 {
        let last_mile_ms = from.map_or(0.0, |client| client.last_mile.jitter_ms);
        let variance = 2.0 * (links as f64 * self.world.settings.network.jitter_ms.powi(2) + last_mile_ms.powi(2));
        let deviations = slack_us / 1e3 / variance.sqrt();
        if deviations > 0.0 { 1.0 - LATE_AT_THE_MEAN * (-LATE_DECAY * deviations).exp() } else { 0.0 }
    }

    /// Lets [`STEP`] pass, and has the surveyors do what falls due.
    fn step(&mut self) {
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);

        let mut surveyors = std::mem::take(&mut self.surveyors);
        let (mut dropped, batch) = (Vec::new(), self.steps.is_multiple_of(STEPS_PER_BATCH));
        let mut random = StdRng::from_rng(&mut self.random);
        for (from, surveyor) in &mut surveyors {
            for (address, challenge) in surveyor.poll(self.now) {
                let rtt_us = self.ping_us(self.place(*from), number(address), &mut random);
                let answer = Answer { nonce: challenge.nonce, circuit_key: [0; 32], load: Load::default() };
                surveyor.answered(self.now + Duration::from_micros(rtt_us as u64), &answer);
            }
            if batch {
                self.map.surveyed(&self.entries[*from].key, &surveyor.take_timings(self.now));
            }
            surveyor.stand(Some(self.now));
            dropped.extend(surveyor.findings().iter().map(|finding| finding.key));
        }
        if self.steps.is_multiple_of(STEPS_PER_SECOND) {
            dropped.extend(self.map.tick().iter().map(|entry| entry.key));
        }
        if !dropped.is_empty() {
            dropped.iter().for_each(|key| self.map.unlist(key));
            surveyors.iter_mut().for_each(|(_, surveyor)| surveyor.update(self.now, &dropped, [].iter()));
        }
        self.surveyors = surveyors;
    }

    pub fn survey_for(&mut self, seconds: u64) {
        (0..seconds * STEPS_PER_SECOND).for_each(|_| self.step());
    }
}
