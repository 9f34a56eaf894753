//! Circuits that go a long way round, in a network that spans the world.

use std::collections::{BTreeMap, BTreeSet};

use alibi_protocol::advice::Hops;
use rand::Rng;

use super::*;

pub(crate) const FAR_CITIES: [(f64, f64); 14] = [
    LISBON,
    (21.3, -157.9),
    (34.05, -118.2),
    (40.7, -74.0),
    (-8.05, -34.9),
    (-33.4, -70.7),
    (-8.8, 13.2),
    (-33.9, 18.4),
    (-1.3, 36.8),
    (-20.2, 57.5),
    (-31.95, 115.9),
    (-33.9, 151.2),
    (1.3, 103.8),
    (41.9, 12.5),
];

/// Has every anchor time every node a few times, over links of this stretch.
pub(crate) fn survey_all(map: &mut Map, stretch: impl Fn(Point, Point) -> f64) {
    let mut entries = Vec::from_iter(map.entries().cloned());
    entries.sort_by_key(|entry| entry.key);
    for from in entries.iter().filter(|entry| entry.is_anchor()) {
        let timing = |to: &Entry| {
            let rtt_us = (f64::from(fibre_us(from.place(), to.place())) * stretch(from.place(), to.place())) as u32;
            Timing { node: RelayId::from(&to.key), heard: Heard::Far { rtt_us } }
        };
        map.surveyed(&from.key, &Vec::from_iter(entries.iter().map(timing)).repeat(5));
    }
    (0..5).for_each(|_| drop(map.tick()));
}

/// A third of the links are straight, and the rest far from it.
pub(crate) fn crooked(seed: u64) -> impl Fn(Point, Point) -> f64 {
    move |one, other| match Hash::of("test", &(seed, one.min(other), one.max(other))).0[0] {
        _ if one == other => 1.0,
        ..85 => 1.0,
        _ => 3.0,
    }
}

/// Towns in a row, with the bureau in the last. Only neighbours have a straight link.
const CHAIN: [(f64, f64); 7] = [(0., -60.), (0., -40.), (0., -20.), (0., 0.), (0., 20.), (0., 40.), (0., 60.)];

/// With so many landmarks in each town before the last, numbered from 100 times the town's own number.
fn chain(landmarks: [u32; 6]) -> Map {
    let mut map = map_of([&endpoint(ENDPOINT, "bureau", CHAIN[6])]);
    for ((first, town), count) in (0..).step_by(100).zip(CHAIN).zip(landmarks) {
        (first..first + count).for_each(|number| map.list(&landmark(number, town)));
        (first + 50..first + 54).for_each(|number| map.list(&volunteer(number, town)));
    }
    survey_chain(&mut map);
    map
}

fn survey_chain(map: &mut Map) {
    let number = |place: Point| CHAIN.iter().position(|&town| point(town).approx_distance_m(place) < 1e5).unwrap();
    survey_all(map, |one, other| if number(one).abs_diff(number(other)) <= 1 { 1.15 } else { 5.0 });
}

/// She forbids two far countries, and an area 1,500 km north of each town.
fn from(town: usize) -> Request {
    let mut goal = goal(CHAIN[town], &["RU", "CN"], false);
    goal.policy.areas = CHAIN.map(|(_, lon)| Disc::new(point((13.5, lon)), 1000)).into();
    Request::new(goal)
}

fn circuits(planning: &Planning, map: &Map, request: &Request, random: &mut StdRng) -> Vec<Vec<Entry>> {
    let Answer::Plan(plan) = planning.answer(map, request, random) else { return Vec::new() };
    assert!(alibi_base::codec::encode(&plan).len() < 3_000);
    plan.routes.iter().map(|route| plan.hops(route).unwrap().into_iter().cloned().collect()).collect()
}

#[test]
fn a_circuit_is_as_long_as_it_must_be_and_never_past_six() {
    let (map, planning, random) = (chain([2; 6]), Planning::new(Settings::default()), &mut StdRng::seed_from_u64(1));
    let lengths = |town| BTreeSet::from_iter(circuits(&planning, &map, &from(town), random).iter().map(Vec::len));
    let lengths = [5, 3, 2, 1, 0].map(lengths).map(Vec::from_iter);
    assert_eq!(lengths, [vec![3], vec![4], vec![5], vec![6], vec![]]);
}

#[test]
fn load_spreads_over_every_landmark_and_volunteer_of_a_long_way() {
    let (map, planning) = (chain([3; 6]), Planning::new(Settings::default()));
    let (mut uses, random) = (BTreeMap::<PublicKey, u32>::new(), &mut StdRng::seed_from_u64(1));
    for _ in 0..1200 {
        circuits(&planning, &map, &from(1), random)[0].iter().for_each(|hop| *uses.entry(hop.key).or_default() += 1);
    }
    for numbers in [100..103, 200..203, 300..303, 400..403, 500..503, 150..154] {
        let counts = Vec::from_iter(numbers.map(|number| uses.get(&key(number)).copied().unwrap_or(0)));
        assert!(counts.iter().all(|&count| 3 * count > 2 * counts.iter().max().unwrap()), "{counts:?}");
    }
}

#[test]
fn the_borders_are_searched_again_only_for_a_landmark_that_has_moved() {
    let (mut map, planning, random) =
        (chain([2; 6]), Planning::new(Settings::default()), &mut StdRng::seed_from_u64(1));
    let mut searches = |map: &Map, request: &Request| {
        let before = planning.border_searches();
        let circuits = circuits(&planning, map, request, &mut StdRng::seed_from_u64(random.random()));
        assert!(!circuits.is_empty() && circuits.concat().iter().all(|hop| map.find(&hop.key).unwrap().entry == *hop));
        planning.border_searches() - before
    };
    let from_cold = searches(&map, &from(1));
    [150, 250, 300].iter().for_each(|&number| map.unlist(&key(number)));
    map.list(&volunteer(151, CHAIN[4]));
    assert_eq!(searches(&map, &from(1)), 0);

    let mut other_set = from(1);
    other_set.goal.policy.never.pop_first();
    other_set.goal.policy.margin_ppm += 100;
    assert_eq!(searches(&map, &other_set), 0);

    map.list(&landmark(301, (0.3, 0.3)));
    survey_chain(&mut map);
    assert!((1..=from_cold / 3).contains(&searches(&map, &from(1))), "of {from_cold}");
}

/// Stops every circuit that she is offered, as a session does, and returns them in order.
fn stopped_in_a_small_network(jitter_us: u32) -> Vec<Hops<RelayId>> {
    let mut map = map_of([&endpoint(ENDPOINT, "paris", PARIS), &landmark(100, MADRID)]);
    (0..12).for_each(|number| map.list(&volunteer(number, if number < 5 { MADRID } else { PARIS })));
    survey_all(&mut map, |_, _| 1.5);
    let pings = (0..5).map(|number| Ping { relay: id(number), rtt_us: 48_000 }).collect();
    let mut request = Request { pings, jitter_us, ..Request::new(goal(MADRID, &["CN"], false)) };
    let (planning, random, mut stopped) =
        (Planning::new(Settings::default()), &mut StdRng::seed_from_u64(1), Vec::new());
    let mut names = BTreeSet::new();
    for _ in 0..200 {
        let mut tries = 3;
        for circuit in circuits(&planning, &map, &request, random) {
            let relays = Hops::from_iter(circuit.iter().map(|hop| RelayId::from(&hop.key)));
            let among = RelayId::of_circuits_among(&relays).find(|name| names.contains(name));
            match among {
                Some(name) if !request.shunned.contains(&name) => request.shunned.insert(0, name),
                None if tries > 0 => {
                    tries -= 1;
                    names.insert(RelayId::of_circuit(&relays));
                    stopped.push(relays);
                }
                _ => {}
            }
        }
        request.shunned.truncate(Request::MOST_STOPPED);
    }
    stopped
}

/// That network has 45 circuits of three relays by way of its landmark.
#[test]
fn a_client_whose_own_link_stops_circuit_after_circuit_is_offered_longer_ones() {
    let mobile = stopped_in_a_small_network(5_000);
    assert!(mobile[0].len() == 3 && mobile.len() > 250, "{}", mobile.len());
    let steady = stopped_in_a_small_network(0);
    assert!(steady.len() >= 45 && steady.iter().all(|relays| relays.len() == 3), "{}", steady.len());
}
