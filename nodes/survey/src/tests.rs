//! A few surveyors and relays on virtual time, with a planner's map and a directory that does as it is told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_onion::survey::{Answer, Load};
use alibi_planner::Map;
use alibi_proof::{Disc, Point};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};

use crate::surveyor::Surveyor;

/// Nodes 0 to 4 are landmarks in these cities, and nodes 5 to 24 are volunteers in them.
const CITIES: [(f64, f64); 5] = [(48.9, 2.4), (50.1, 8.7), (52.2, 21.0), (40.4, -3.7), (59.3, 18.1)];
const STEP: Duration = Duration::from_millis(10);

struct World {
    now: Stamp,
    truth: Vec<Point>,
    surveyors: Vec<Surveyor>,
    map: Map,
    /// By arrival, with the surveyor that it is for.
    answers: BTreeMap<(Stamp, u64), (usize, Answer)>,
    dropped: BTreeSet<u8>,
}

fn city(number: u8) -> Point {
    let (lat, lon) = CITIES[usize::from(number) % CITIES.len()];
    Point::from_degrees(lat, lon).unwrap()
}

fn entry(number: u8) -> Entry {
    let (key, address) = (PublicKey([number; 32]), ([127, 0, 0, number], 9000).into());
    let kind = match number {
        ..5 => Kind::Landmark { surveyed: Disc::new(city(number), 1000), steady: false },
        _ => Kind::Volunteer { claimed: city(number), ipv6: None },
    };
    Entry { key, address, circuit_key: CircuitKey(key.0), operator: key, capacity: 1000, kind }
}

impl World {
    fn new() -> Self {
        let (entries, now): (Vec<Entry>, _) = ((0..25).map(entry).collect(), Stamp::default());
        let mut surveyors: Vec<Surveyor> =
            entries[..5].iter().map(|entry| Surveyor::new(entry.key, &mut rand::rng())).collect();
        surveyors.iter_mut().for_each(|surveyor| surveyor.update(now, &[], entries.iter()));
        let mut map = Map::default();
        entries.iter().for_each(|entry| map.list(entry));
        let (answers, dropped) = Default::default();
        Self { now, truth: (0..25).map(city).collect(), surveyors, map, answers, dropped }
    }

    /// Runs for a while, and returns who has been dropped. `reaches` says whether a surveyor gets a node's answers.
    fn run(&mut self, seconds: u32, paused: Option<usize>, reaches: impl Fn(usize, u8) -> bool) -> Vec<u8> {
        for step in 0..seconds * 100 {
            self.now = self.now + STEP;
            while let Some(first) = self.answers.first_entry().filter(|first| first.key().0 <= self.now) {
                let ((arrival, _), (to, answer)) = first.remove_entry();
                if paused != Some(to) {
                    self.surveyors[to].answered(arrival, &answer);
                }
            }
            let mut doomed = Vec::new();
            for (from, surveyor) in self.surveyors.iter_mut().enumerate().filter(|&(from, _)| paused != Some(from)) {
                for (_, challenge) in surveyor.poll(self.now).into_iter().filter(|it| reaches(from, it.1.node.0[0])) {
                    let way_m = self.truth[from].approx_distance_m(self.truth[usize::from(challenge.node.0[0])]);
                    let arrival = self.now + Duration::from_micros(300 + (way_m / 100.0) as u64);
                    let answer =
                        Answer { nonce: challenge.nonce, circuit_key: challenge.node.0, load: Load::default() };
                    self.answers.insert((arrival, answer.nonce), (from, answer));
                }
                self.map.surveyed(&entry(from as u8).key, &surveyor.take_timings());
                doomed.extend(surveyor.findings(self.now).iter().map(|finding| finding.key));
            }
            if step % 100 == 0 {
                doomed.extend(self.map.tick().iter().map(|entry| entry.key));
            }
            for key in doomed {
                self.dropped.insert(key.0[0]);
                self.map.unlist(&key);
                self.surveyors.iter_mut().for_each(|surveyor| surveyor.update(self.now, &[key], [].iter()));
            }
        }
        self.dropped.iter().copied().collect()
    }
}

#[test]
fn a_dead_relay_is_dropped_and_no_other() {
    assert_eq!(World::new().run(15, None, |_, node| node != 7), [7]);
}

#[test]
fn a_cut_off_or_paused_surveyor_gets_nobody_dropped() {
    let mut world = World::new();
    assert_eq!(world.run(60, None, |from, _| from > 1), [0; 0]);
    assert_eq!(world.run(60, None, |from, node| from != 1 || node < 5), [0; 0]);
    assert_eq!(world.run(30, Some(1), |_, _| true), [0; 0]);
    assert_eq!(world.run(60, None, |_, _| true), [0; 0]);
}

#[test]
fn a_volunteer_that_lies_about_its_place_is_dropped() {
    let mut world = World::new();
    world.truth[5] = city(2);
    assert_eq!(world.run(120, None, |_, _| true), [5]);
}

#[test]
fn a_landmark_that_moved_is_dropped_and_the_honest_nodes_near_it_are_not() {
    let mut world = World::new();
    world.run(20, None, |_, _| true);
    world.truth[3] = city(1);
    assert_eq!(world.run(7, None, |_, _| true), [3]);
    assert_eq!(world.run(60, None, |_, _| true), [3]);
}

#[test]
fn one_short_time_costs_only_the_landmark_that_took_it_and_a_second_costs_both() {
    for (short_times, dropped) in [(1, &[0][..]), (2, &[0, 1])] {
        let mut world = World::new();
        world.run(20, None, |_, _| true);
        for _ in 0..short_times {
            let (now, asked) = (0..)
                .map(|step| world.now + STEP * step)
                .find_map(|now| Some((now, world.surveyors[0].poll(now).into_iter().find(|it| it.1.node.0[0] == 1)?.1)))
                .unwrap();
            let answer = Answer { nonce: asked.nonce, circuit_key: asked.node.0, load: Load::default() };
            world.surveyors[0].answered(now, &answer);
        }
        assert_eq!(world.run(30, None, |_, _| true), dropped);
    }
}

#[test]
fn two_anchors_that_contradict_only_each_other_are_both_dropped() {
    let mut world = World::new();
    world.truth[0] = Point::from_degrees(48.9, 3.6).unwrap();
    assert_eq!(world.run(30, None, |from, node| from < 2 && node < 2 || node >= 5), [0, 1]);
}
