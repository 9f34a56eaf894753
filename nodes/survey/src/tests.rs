//! A few anchors and relays on virtual time, with a planner's map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::View;
use alibi_onion::survey::{Answer, Load};
use alibi_planner::Map;
use alibi_proof::{Disc, Point};
use alibi_protocol::advice::{Heard, Timing};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Surveyor;

/// Nodes 0 to 4 are landmarks in these cities, and nodes 5 to 24 are volunteers in them.
const CITIES: [(f64, f64); 5] = [(48.9, 2.4), (50.1, 8.7), (52.2, 21.0), (40.4, -3.7), (59.3, 18.1)];
const STEP: Duration = Duration::from_millis(10);

struct World {
    now: Stamp,
    entries: Vec<Entry>,
    truth: Vec<Point>,
    surveyors: Vec<Surveyor>,
    map: Map,
    /// By arrival, with the surveyor that it is for.
    answers: BTreeMap<(Stamp, u64), (usize, Answer)>,
    /// Those that are dropped for good, and those that are unlisted for any reason.
    dropped: BTreeSet<u8>,
    unlisted: BTreeSet<u8>,
    /// The surveyor whose clock stops for the whole of some flights, and the share of them.
    stutter: Option<(usize, f64)>,
    /// The surveyor whose place is not confirmed from that moment on.
    unconfirmed: Option<(usize, Stamp)>,
    /// The surveyors that reach no planner.
    mute: Vec<usize>,
    reported: Vec<Timing>,
    random: StdRng,
}

fn city(number: u8) -> Point {
    let (lat, lon) = CITIES[usize::from(number) % CITIES.len()];
    Point::from_degrees(lat, lon).unwrap()
}

fn entry(number: u8, place: Point, is_anchor: bool) -> Entry {
    let (key, address) = (PublicKey([number; 32]), ([127, 0, 0, number], 9000).into());
    let kind = match is_anchor {
        true => Kind::Landmark { surveyed: Disc::new(place, 1000), steady: false, root: None },
        false => Kind::Volunteer { claimed: place, ipv6: None },
    };
    Entry { key, address, circuit_key: CircuitKey(key.0), operator: key, capacity: 1000, kind }
}

impl World {
    fn new() -> Self {
        Self::with(&[0, 1, 2, 3, 4], 20, 1)
    }

    /// The first nodes are landmarks in these cities, and the rest volunteers.
    fn with(anchors: &[u8], volunteers: u8, seed: u64) -> Self {
        let (mut random, now, mut map) = (StdRng::seed_from_u64(seed), Stamp::default(), Map::default());
        let truth: Vec<_> = anchors.iter().copied().chain(0..volunteers).map(city).collect();
        let entries: Vec<_> = (0..).zip(&truth).map(|(n, &at)| entry(n, at, usize::from(n) < anchors.len())).collect();
        let start = |it: &Entry| Surveyor::new(it.key, &mut random);
        let surveyors = entries[..anchors.len()].iter().map(start).collect();
        entries.iter().for_each(|entry| map.list(entry));
        let (answers, dropped, unlisted, stutter, unconfirmed, mute) = Default::default();
        let mut world = Self {
            now,
            entries,
            truth,
            surveyors,
            map,
            answers,
            dropped,
            unlisted,
            stutter,
            unconfirmed,
            mute,
            reported: Vec::new(),
            random,
        };
        world.publish();
        world
    }

    fn view(&self) -> View {
        let mut view = View::default();
        let listed = self.entries.iter().filter(|entry| !self.unlisted.contains(&entry.key.0[0])).cloned();
        view.anchors = Arc::new(Vec::from_iter(listed.clone().filter(Entry::is_anchor)).into());
        View { entries: listed.map(|entry| (entry.key, entry)).collect(), ..view }
    }

    fn publish(&mut self) {
        let view = self.view();
        for entry in &self.entries {
            if view.entries.contains_key(&entry.key) { self.map.list(entry) } else { self.map.unlist(&entry.key) }
        }
        self.surveyors.iter_mut().for_each(|surveyor| surveyor.reset(self.now, &view));
    }

    /// Runs for a while, and returns who is unlisted. `reaches` says whether a surveyor gets a node's answers.
    fn run(&mut self, seconds: u32, paused: Option<usize>, reaches: impl Fn(usize, u8) -> bool) -> Vec<u8> {
        for step in 0..seconds * 100 {
            self.now = self.now + STEP;
            while let Some(first) = self.answers.first_entry().filter(|first| first.key().0 <= self.now) {
                let ((arrival, _), (to, answer)) = first.remove_entry();
                if paused != Some(to) {
                    self.surveyors[to].answered(arrival, &answer);
                }
            }
            for from in (0..self.surveyors.len()).filter(|&from| paused != Some(from)) {
                self.challenge(from, &reaches);
                if step % 25 == 0 {
                    self.report(from);
                }
            }
            if step % 100 == 0 {
                self.dropped.extend(self.map.tick().iter().map(|entry| entry.key.0[0]));
            }
            if step % 25 == 0 && self.unlisted != self.dropped {
                self.unlisted = self.dropped.clone();
                self.publish();
            }
        }
        self.unlisted.iter().copied().collect()
    }

    fn challenge(&mut self, from: usize, reaches: impl Fn(usize, u8) -> bool) {
        let surveyor = &mut self.surveyors[from];
        let confirmed = self.unconfirmed.filter(|&(who, _)| who == from).map_or(self.now, |(_, since)| since);
        surveyor.stand(Some(confirmed));
        let challenges = surveyor.poll(self.now).into_iter();
        for (_, challenge) in challenges.filter(|it| reaches(from, it.1.node.0[0])) {
            let way_m = self.truth[from].approx_distance_m(self.truth[usize::from(challenge.node.0[0])]);
            let rtt_us = 300 + (way_m / 100.0) as u64;
            let stopped = self.stutter.is_some_and(|(who, share)| who == from && self.random.random_bool(share));
            let answer = Answer { nonce: challenge.nonce, circuit_key: challenge.node.0, load: Load::default() };
            let arrival = self.now + Duration::from_micros(if stopped { 1 } else { rtt_us });
            self.answers.insert((arrival, answer.nonce), (from, answer));
        }
    }

    fn report(&mut self, from: usize) {
        let (key, surveyor) = (self.entries[from].key, &mut self.surveyors[from]);
        let timings = surveyor.take_timings(self.now);
        if !timings.is_empty() && !self.mute.contains(&from) {
            self.map.surveyed(&key, &timings);
            self.reported.extend(timings);
            surveyor.stand_in_for(self.now, self.map.briefing().mute);
        }
        self.dropped.extend(surveyor.findings().iter().map(|finding| finding.key.0[0]));
    }
}

#[test]
fn a_dead_relay_is_dropped_and_no_other() {
    assert_eq!(World::new().run(15, None, |_, node| node != 7), [7]);
}

#[test]
fn a_dead_relay_is_dropped_although_none_of_its_watchers_reaches_a_planner() {
    for (mute, seconds) in [(2, 50), (4, 110)] {
        let mut world = World::new();
        world.run(5, None, |_, _| true);
        world.mute = (0..mute).collect();
        assert_eq!(world.run(seconds, None, |_, node| node != 5), [5]);
        world.mute.clear();
        world.run(5, None, |_, _| true);
        assert!(world.map.briefing().mute.is_empty());
    }
}

#[test]
fn a_planner_that_hears_nobody_asks_nobody_to_stand_in() {
    let mut world = World::new();
    world.run(5, None, |_, _| true);
    world.mute = (0..5).collect();
    assert!(world.run(100, None, |_, _| true).is_empty() && world.map.briefing().mute.is_empty());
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
fn stops_of_a_landmark_s_clock_while_it_times_volunteers_cost_nobody() {
    let mut world = World::new();
    world.stutter = Some((0, 0.05));
    assert_eq!(world.run(60, None, |from, node| from > 0 || node >= 5), [0; 0]);
}

#[test]
fn a_landmark_that_cannot_confirm_its_place_accuses_no_volunteer() {
    let mut world = World::new();
    world.run(5, None, |_, _| true);
    (world.truth[3], world.unconfirmed) = (city(0), Some((3, world.now)));
    assert_eq!(world.run(30, None, |from, node| node >= 5 || from != 3 && node != 3), [0; 0]);
}

/// The others take the site for dead. What it found meanwhile counts against nobody, then or once it is back.
#[test]
fn a_site_that_is_cut_off_from_a_working_network_gets_nobody_outside_it_dropped() {
    let mut world = World::with(&[0, 0, 1, 2, 3], 5, 1);
    world.run(5, None, |_, _| true);
    let unlisted = world.run(25, None, |from, node| (from < 2) == (node < 2));
    assert!(unlisted.iter().all(|&node| node < 2), "{unlisted:?}");
    let unlisted = world.run(25, None, |_, _| true);
    assert!(unlisted.iter().all(|&node| node < 2), "{unlisted:?}");
}

#[test]
fn a_site_that_is_cut_off_gets_nobody_dropped() {
    let mut world = World::with(&[0, 0, 1, 2, 3], 5, 1);
    world.run(5, None, |_, _| true);
    assert_eq!(world.run(25, None, |from, node| from < 2 && node < 2), [0; 0]);
}

#[test]
fn a_dead_site_is_dropped_however_many_anchors_it_has_and_then_a_dead_volunteer_beside_it() {
    let mut world = World::with(&[0, 0, 0, 0, 0, 1, 2, 3], 5, 1);
    world.run(5, None, |_, _| true);
    assert_eq!(world.run(70, None, |from, node| from >= 5 && node >= 5 && node != 8), [0, 1, 2, 3, 4, 8]);
}

#[test]
fn a_relay_that_dies_with_its_whole_site_is_reported_from_another() {
    let mut world = World::with(&[0, 0, 1, 2, 3], 5, 1);
    world.run(5, None, |_, _| true);
    let relay = (&world.entries[5].key).into();
    world.run(4, None, |from, node| from >= 2 && ![0, 1, 5].contains(&node));
    assert!(world.reported.contains(&Timing { node: relay, heard: Heard::Nothing }));
}
