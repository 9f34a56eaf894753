//! A small network whose true times are known, and tests that drive planner and chooser through their public calls.

mod finding;
mod forecasts;
mod learning;
pub(crate) mod long;
mod outages;
mod slander;

use alibi_base::{Hash, PublicKey};
use alibi_proof::{Disc, Point, Policy};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{Map, Planning, Settings};
use alibi_protocol::advice::{Answer, Goal, Heard, Ping, Plan, RelayId, Request, Timing};

pub(crate) const ENDPOINT: u32 = 1_000_000;
const LISBON: (f64, f64) = (38.72, -9.14);
const PARIS: (f64, f64) = (48.86, 2.35);
const MADRID: (f64, f64) = (40.42, -3.7);

pub(crate) fn key(number: u32) -> PublicKey {
    PublicKey(Hash::of("test", &number).0)
}

pub(crate) fn id(number: u32) -> RelayId {
    RelayId::from(&key(number))
}

pub(crate) fn point((lat, lon): (f64, f64)) -> Point {
    Point::from_degrees(lat, lon).unwrap()
}

/// A node that is its own operator.
pub(crate) fn node(number: u32, kind: Kind) -> Entry {
    let (key, address) = (key(number), (number.to_be_bytes(), 9000).into());
    Entry { key, address, circuit_key: CircuitKey(key.0), operator: key, capacity: 10_000, kind }
}

pub(crate) fn volunteer(number: u32, place: (f64, f64)) -> Entry {
    node(number, Kind::Volunteer { claimed: point(place), ipv6: None })
}

pub(crate) fn unsteady_landmark(number: u32, place: (f64, f64)) -> Entry {
    node(number, Kind::Landmark { surveyed: Disc::new(point(place), 1000), steady: false, root: None })
}

pub(crate) fn landmark(number: u32, place: (f64, f64)) -> Entry {
    node(number, Kind::Landmark { surveyed: Disc::new(point(place), 1000), steady: true, root: None })
}

pub(crate) fn endpoint(number: u32, name: &str, place: (f64, f64)) -> Entry {
    node(
        number,
        Kind::Endpoint { name: name.into(), surveyed: Disc::new(point(place), 1000), steady: true, root: None },
    )
}

pub(crate) fn goal(client: (f64, f64), never: &[&str], never_twice: bool) -> Goal {
    let policy = Policy::new(never.iter().map(|code| code.parse().unwrap()), never_twice);
    Goal { town: Some(point(client)).into(), endpoint: key(ENDPOINT), policy }
}

pub(crate) fn map_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Map {
    let mut map = Map::default();
    entries.into_iter().for_each(|entry| map.list(entry));
    map
}

/// A nearly straight fibre's RTT.
pub(crate) fn fibre_us(from: Point, to: Point) -> u32 {
    (from.approx_distance_m(to) * 1.05 / 100.0) as u32 + 500
}

/// Has the endpoint time every volunteer a few times. `extra_us` is what one adds.
pub(crate) fn survey(map: &mut Map, extra_us: impl Fn(&Entry) -> u32) {
    let mut entries: Vec<Entry> = map.entries().cloned().collect();
    entries.sort_by_key(|entry| entry.key);
    let from = entries.iter().find(|entry| entry.key == key(ENDPOINT)).unwrap().place();
    let timing = |entry: &Entry| Timing {
        node: RelayId::from(&entry.key),
        heard: Heard::Near { rtt_us: fibre_us(from, entry.place()) + extra_us(entry), load: 0 },
    };
    let timings: Vec<Timing> = entries.iter().filter(|entry| !entry.is_anchor()).map(timing).collect();
    (0..5).for_each(|_| map.surveyed(&key(ENDPOINT), &timings));
}

/// A hundred volunteers in Madrid and Paris, numbered from 0, any of which can take Lisbon to Paris far from China.
struct Iberia {
    map: Map,
    planning: Planning,
    random: StdRng,
}

impl Iberia {
    fn new(change: impl Fn(u32, &mut Entry)) -> Self {
        let mut map = map_of([&endpoint(ENDPOINT, "paris", PARIS)]);
        for number in 0..100 {
            let mut entry = volunteer(number, if number % 2 == 0 { MADRID } else { PARIS });
            change(number, &mut entry);
            map.list(&entry);
        }
        survey(&mut map, |_| 0);
        Self { map, planning: Planning::new(Settings::default()), random: StdRng::seed_from_u64(1) }
    }

    fn goal() -> Goal {
        goal(LISBON, &["CN"], false)
    }

    fn answer(&mut self, request: &Request) -> Answer {
        self.planning.answer(&self.map, request, &mut self.random)
    }

    fn plan(&mut self) -> Plan {
        match self.answer(&Request::new(Self::goal())) {
            Answer::Plan(plan) => plan,
            other => panic!("{other:?}"),
        }
    }

    /// The share of first-choice hops that go to the volunteers with these numbers.
    fn share_of(&mut self, numbers: std::ops::Range<u32>) -> f64 {
        let keys: Vec<PublicKey> = numbers.map(key).collect();
        let mut hits = || {
            let plan = self.plan();
            plan.hops(&plan.routes[0]).unwrap().iter().filter(|hop| keys.contains(&hop.key)).count()
        };
        (0..2000).map(|_| hits()).sum::<usize>() as f64 / 6000.0
    }
}

#[test]
fn a_client_with_only_ipv6_is_told_when_no_entry_has_it() {
    let request = Request { ipv6_only: true, may_scout: true, ..Request::new(Iberia::goal()) };
    let answer = Iberia::new(|_, _| ()).answer(&request);
    assert_eq!(answer, Answer::Refused(alibi_protocol::advice::Cause::NoIpv6Entry.into()));
}

#[test]
fn a_refusal_names_no_bureau_to_which_there_is_no_route() {
    for (relays, works) in [(1, false), (3, true)] {
        let (mut network, goal) = (Iberia::new(|_, _| ()), goal((38.6, -8.9), &["FR"], false));
        network.map.list(&endpoint(300, "lisbon", LISBON));
        (0..relays).for_each(|number| network.map.list(&volunteer(301 + number, LISBON)));
        let there = network.answer(&Request::new(Goal { endpoint: key(300), ..goal.clone() }));
        let Answer::Refused(refusal) = network.answer(&Request::new(goal)) else { panic!("Paris is in France") };
        assert_eq!((matches!(there, Answer::Plan(_)), refusal.bureaus == ["lisbon"]), (works, works), "{there:?}");
    }
}

#[test]
fn a_bureau_that_a_refusal_names_survives_her_next_pings() {
    let (mut network, goal) = (Iberia::new(|_, _| ()), goal((38.6, -8.9), &["FR"], false));
    network.map.list(&endpoint(300, "lisbon", LISBON));
    (301..304).for_each(|number| network.map.list(&volunteer(number, LISBON)));
    let asking = |endpoint: u32, rtt_ms: u32| Request {
        pings: (301..304).map(|number| Ping { relay: id(number), rtt_us: rtt_ms * 1000 }).collect(),
        may_scout: false,
        ..Request::new(Goal { endpoint: key(endpoint), ..goal.clone() })
    };
    for rtt_ms in 1..10 {
        let Answer::Refused(refusal) = network.answer(&asking(ENDPOINT, rtt_ms)) else { panic!("Paris is in France") };
        let there = network.answer(&asking(300, rtt_ms + 1));
        assert!(refusal.bureaus.is_empty() || matches!(there, Answer::Plan(_)), "{rtt_ms} ms");
    }
}

#[test]
fn a_client_who_has_stopped_the_only_circuit_is_told_so() {
    let mut network = Iberia::new(|_, _| ());
    (3..100).for_each(|number| network.map.unlist(&key(number)));
    let shunned = vec![RelayId::of_circuit(&[0, 1, 2].map(id))];
    let answer = network.answer(&Request { shunned, ..Request::new(Iberia::goal()) });
    assert_eq!(answer, Answer::Refused(alibi_protocol::advice::Cause::AllStopped.into()));
}
