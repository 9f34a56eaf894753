//! A world's nodes as the directory would list them, surveyed over the world's own links.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::{Hash, PublicKey, Stamp};
use alibi_onion::survey::{Answer, Load};
use alibi_planner::Map;
use alibi_proof::{Disc, Point, Policy};
use alibi_protocol::advice::{Feedback, Goal};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use alibi_survey::Surveyor;
use alibi_world::{Client, Links, Place, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::uplink::Uplink;

pub const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_SECOND: u64 = 50;
/// Timings and feedback reach the map in batches, as in a planner.
const STEPS_PER_BATCH: u64 = 25;
/// On a busy machine this share of packets is also held for this many times the usual lateness, on average.
const STALLED_SHARE: f64 = 0.005;
const STALL: f64 = 40.0;
const ANCHOR_RADIUS_M: u32 = 1000;

/// Nodes are numbered as the world's relays, and then its endpoints.
pub struct Stage<'a> {
    pub world: &'a World,
    pub entries: Vec<Entry>,
    pub uplinks: Vec<Uplink>,
    pub map: Map,
    pub now: Stamp,
    pub random: StdRng,
    pub challenges: u64,
    pub feedback: Vec<Feedback>,
    pub late_us: f64,
    links: Links,
    surveyors: Vec<(usize, Surveyor)>,
    steps: u64,
}

fn point(place: Place) -> Point {
    Point::from_degrees(place.lat, place.lon).expect("a world's places are on the map")
}

pub fn key(name: &str) -> PublicKey {
    PublicKey(Hash::of("example", name).0)
}

/// A node's address is its number.
pub fn number(address: SocketAddr) -> usize {
    match address.ip() {
        IpAddr::V4(ip) => ip.to_bits() as usize,
        IpAddr::V6(_) => unreachable!("the stage gives none"),
    }
}

impl<'a> Stage<'a> {
    pub fn new(world: &'a World) -> anyhow::Result<Self> {
        let surveyed = |place| Disc::new(point(place), ANCHOR_RADIUS_M);
        let relays = world.relays.iter().map(|relay| {
            let kind = match relay.landmark {
                true => Kind::Landmark { surveyed: surveyed(relay.place), steady: false },
                false => Kind::Volunteer { claimed: point(relay.claimed) },
            };
            (&relay.name, &relay.operator, relay.claimed_capacity, kind)
        });
        let endpoints = world.endpoints.iter().map(|endpoint| {
            let kind =
                Kind::Endpoint { name: endpoint.name.clone(), surveyed: surveyed(endpoint.place), steady: false };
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
            let mut surveyor = Surveyor::new(anchor.key, &mut rand::rng());
            surveyor.update(now, &[], entries.iter().filter(is_up));
            (number(anchor.address), surveyor)
        };
        let surveyors = entries.iter().filter(|entry| entry.is_anchor()).map(surveyor).collect();
        let (links, random) = (Links::new(&world.settings)?, StdRng::seed_from_u64(world.settings.seed));
        let uplinks = world.relays.iter().map(Uplink::new).collect();
        Ok(Self {
            world,
            entries,
            uplinks,
            map,
            now,
            random,
            challenges: 0,
            feedback: Vec::new(),
            late_us: 0.0,
            links,
            surveyors,
            steps: 0,
        })
    }

    pub fn endpoint_of(&self, client: &Client) -> usize {
        self.world.relays.len() + client.endpoint.unwrap_or(0)
    }

    pub fn goal(&self, client: &Client) -> Goal {
        let never = client.policy.never.iter().map(|country| country.to_string().parse().expect("an ISO code"));
        let policy = Policy::new(never, client.policy.never_twice);
        Goal { client: Disc::coarse(point(client.place)), endpoint: self.entries[self.endpoint_of(client)].key, policy }
    }

    /// A node's true place.
    pub fn place(&self, node: usize) -> Place {
        match node.checked_sub(self.world.relays.len()) {
            Some(endpoint) => self.world.endpoints[endpoint].place,
            None => self.world.relays[node].place,
        }
    }

    /// Has a node send a packet, and returns how long it holds it.
    pub fn send_us(&mut self, node: usize) -> f64 {
        let Some(uplink) = self.uplinks.get_mut(node) else { return 0.0 };
        uplink.packets += 1;
        self.world.relays[node].added_delay_ms * 1e3 + uplink.wait_us(&mut self.random)
    }

    /// There and back, without jitter.
    pub fn link_us(&self, from: Place, to: Place) -> f64 {
        self.links.plain(from, to).delay_us + self.links.plain(to, from).delay_us
    }

    /// There and back to each of these places, with jitter at its mean.
    pub fn mean_links_us(&self, from: Place, places: &[Place]) -> Vec<f64> {
        places.iter().map(|&to| self.link_us(from, to) + 2e3 * self.world.settings.network.jitter_ms).collect()
    }

    /// What jitter and lateness add to this many packets in a row.
    pub fn jitter_us(&mut self, packets: usize) -> f64 {
        let mut draw = || -(0..packets).map(|_| 1.0 - self.random.random::<f64>()).product::<f64>().ln();
        let usual_us = draw() * self.world.settings.network.jitter_ms * 1e3 + draw() * self.late_us;
        let stalled = self.random.random_bool(STALLED_SHARE * packets as f64);
        usual_us - f64::from(stalled) * (1.0 - self.random.random::<f64>()).ln() * STALL * self.late_us
    }

    /// Lets [`STEP`] pass, and has the surveyors do what falls due.
    pub fn step(&mut self) {
        self.uplinks.iter_mut().for_each(|uplink| uplink.end_step(self.now));
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);

        let mut surveyors = std::mem::take(&mut self.surveyors);
        let (mut dropped, batch) = (Vec::new(), self.steps.is_multiple_of(STEPS_PER_BATCH));
        if batch {
            self.feedback.drain(..).for_each(|feedback| self.map.heard(&feedback));
        }
        for (from, surveyor) in &mut surveyors {
            for (address, challenge) in surveyor.poll(self.now) {
                let to = number(address);
                let packets_per_s = match self.uplinks.get_mut(to) {
                    Some(uplink) if !uplink.is_up => continue,
                    uplink => uplink.map_or(0, |uplink| uplink.admission.load(self.now)),
                };
                let rtt_us = self.link_us(self.place(*from), self.place(to)) + self.send_us(to) + self.jitter_us(2);
                let answer = Answer {
                    nonce: challenge.nonce,
                    circuit_key: [0; 32],
                    load: Load { packets_per_s, ..Load::default() },
                };
                surveyor.answered(self.now + Duration::from_micros(rtt_us as u64), &answer);
                self.challenges += 1;
            }
            if batch {
                self.map.surveyed(&self.entries[*from].key, &surveyor.take_timings());
            }
            dropped.extend(surveyor.findings(self.now).iter().map(|finding| finding.key));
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
