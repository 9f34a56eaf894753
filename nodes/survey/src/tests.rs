//! A few anchors and relays on virtual time, with a planner's map and the directory's own weighing of charges.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::{Accusation, Charges, Sighting, View};
use alibi_onion::survey::{Answer, Load};
use alibi_planner::Map;
use alibi_proof::{Disc, Point};
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Lookout, Surveyor};

/// Nodes 0 to 4 are landmarks in these cities, and nodes 5 to 24 are volunteers in them.
const CITIES: [(f64, f64); 5] = [(48.9, 2.4), (50.1, 8.7), (52.2, 21.0), (40.4, -3.7), (59.3, 18.1)];
const STEP: Duration = Duration::from_millis(10);

struct World {
    now: Stamp,
    entries: Vec<Entry>,
    truth: Vec<Point>,
    surveyors: Vec<(Surveyor, Lookout)>,
    map: Map,
    roster: Arc<Roster>,
    charges: Charges,
    /// By arrival, with the surveyor that it is for.
    answers: BTreeMap<(Stamp, u64), (usize, Answer)>,
    /// Those that are dropped for good, and those that are unlisted for any reason.
    dropped: BTreeSet<u8>,
    unlisted: BTreeSet<u8>,
    /// The most that a queue adds to a time.
    jitter_us: u64,
    /// The surveyor whose clock stops for the whole of some flights, and the share of them.
    stutter: Option<(usize, f64)>,
    /// The surveyor whose place is not confirmed from that moment on.
    unconfirmed: Option<(usize, Stamp)>,
    /// The surveyor whose clock has lost so many microseconds, between two challenges.
    lost: Option<(usize, u64)>,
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
        let start =
            |it: &Entry| (Surveyor::new(it.key, &mut random), Lookout::new(it.key, it.place(), &[], &mut random));
        let surveyors = entries[..anchors.len()].iter().map(start).collect();
        entries.iter().for_each(|entry| map.list(entry));
        let (roster, charges, answers, dropped, unlisted, jitter_us, stutter, unconfirmed, lost) = Default::default();
        let mut world = Self {
            now,
            entries,
            truth,
            surveyors,
            map,
            roster,
            charges,
            answers,
            dropped,
            unlisted,
            jitter_us,
            stutter,
            unconfirmed,
            lost,
            random,
        };
        world.publish();
        world
    }

    fn view(&self) -> View {
        let mut view = View::default();
        for Entry { key, kind, .. } in &self.entries {
            if let &Kind::Landmark { surveyed, steady, root: None } = kind {
                let member = Member { key: *key, name: String::new(), role: Role::Landmark { surveyed, steady } };
                Arc::make_mut(&mut view.roster).insert(member);
            }
        }
        let listed = self.entries.iter().filter(|entry| !self.unlisted.contains(&entry.key.0[0])).cloned();
        view.anchors = Arc::new(Vec::from_iter(listed.clone().filter(Entry::is_anchor)).into());
        View { entries: listed.map(|entry| (entry.key, entry)).collect(), ..view }
    }

    fn publish(&mut self) {
        let view = self.view();
        self.roster = view.roster.clone();
        for entry in &self.entries {
            if view.entries.contains_key(&entry.key) { self.map.list(entry) } else { self.map.unlist(&entry.key) }
        }
        for (surveyor, lookout) in &mut self.surveyors {
            surveyor.reset(self.now, &view);
            lookout.follow(self.now, &view);
        }
    }

    /// Runs for a while, and returns who is unlisted. `reaches` says whether a surveyor gets a node's answers.
    fn run(&mut self, seconds: u32, paused: Option<usize>, reaches: impl Fn(usize, u8) -> bool) -> Vec<u8> {
        for step in 0..seconds * 100 {
            self.now = self.now + STEP;
            while let Some(first) = self.answers.first_entry().filter(|first| first.key().0 <= self.now) {
                let ((arrival, _), (to, answer)) = first.remove_entry();
                if paused != Some(to) {
                    let (surveyor, lookout) = &mut self.surveyors[to];
                    lookout.answered(arrival, &answer);
                    surveyor.answered(arrival, &answer).into_iter().for_each(|timed| lookout.timed(timed));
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
            if step % 25 == 0 {
                let charged =
                    (0..self.surveyors.len()).filter(|&n| self.charges.suspension(&self.entries[n].key).is_some());
                let unlisted = charged.map(|number| number as u8).chain(self.dropped.iter().copied()).collect();
                if std::mem::replace(&mut self.unlisted, unlisted) != self.unlisted {
                    self.publish();
                }
            }
        }
        self.unlisted.iter().copied().collect()
    }

    fn challenge(&mut self, from: usize, reaches: impl Fn(usize, u8) -> bool) {
        let (surveyor, lookout) = &mut self.surveyors[from];
        let confirmed = self.unconfirmed.filter(|&(who, _)| who == from).map_or(self.now, |(_, since)| since);
        surveyor.stand((!lookout.is_in_doubt()).then_some(confirmed));
        let challenges = surveyor.poll(self.now).into_iter().chain(lookout.poll(self.now));
        for (_, challenge) in challenges.filter(|it| reaches(from, it.1.node.0[0])) {
            let way_m = self.truth[from].approx_distance_m(self.truth[usize::from(challenge.node.0[0])]);
            let rtt_us = 300 + (way_m / 100.0) as u64 + self.random.random_range(0..=self.jitter_us);
            let stopped = self.stutter.is_some_and(|(who, share)| who == from && self.random.random_bool(share));
            let lost_us = |node| self.lost.filter(|&(who, _)| who == node).map_or(0, |(_, lost_us)| lost_us);
            let clock_us = self.now.raw_ns / 1_000 + rtt_us / 2 + lost_us(from) - lost_us(challenge.node.0[0].into());
            let load = Load { clock_us, ..Load::default() };
            let answer = Answer { nonce: challenge.nonce, circuit_key: challenge.node.0, load };
            let arrival = self.now + Duration::from_micros(if stopped { 1 } else { rtt_us });
            self.answers.insert((arrival, answer.nonce), (from, answer));
        }
    }

    fn report(&mut self, from: usize) {
        let (key, sightings) = (self.entries[from].key, self.surveyors[from].1.unreported());
        if !sightings.is_empty() {
            let date = Duration::from_nanos(self.now.raw_ns);
            self.charges
                .hear(&Accusation { timer: key, address: None, sightings: sightings.clone(), date }, &self.roster);
        }
        let (surveyor, lookout) = &mut self.surveyors[from];
        lookout.hear(
            self.now,
            &sightings,
            &self.charges.case(&key, &self.roster, |key| Some(self.entries[usize::from(key.0[0])].address)),
        );
        self.map.surveyed(&key, &surveyor.take_timings());
        self.dropped.extend(surveyor.findings().iter().map(|finding| finding.key.0[0]));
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
fn stops_of_a_landmark_s_clock_cost_only_that_landmark_however_many_they_are() {
    for seed in 0..5 {
        let mut world = World::with(&[0, 1, 2, 3, 4], 20, seed);
        world.run(5, None, |_, _| true);
        world.stutter = Some((0, 0.05));
        assert_eq!(world.run(150, None, |_, _| true), [0], "seed {seed}");
    }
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

#[test]
fn an_anchor_stops_on_its_first_short_time_before_the_directory_knows() {
    let mut world = World::new();
    world.truth[0] = city(1);
    let is_in_doubt = |_| {
        world.now = world.now + STEP;
        world.challenge(0, |_, _| true);
        let (surveyor, lookout) = &mut world.surveyors[0];
        for ((arrival, _), (_, answer)) in std::mem::take(&mut world.answers) {
            surveyor.answered(arrival, &answer).into_iter().for_each(|timed| lookout.timed(timed));
        }
        lookout.is_in_doubt()
    };
    assert!((0..150).any(is_in_doubt));
}

#[test]
fn one_short_time_stands_against_the_accused_until_it_has_timed_its_accuser() {
    let mut world = World::with(&[0, 1], 0, 1);
    world.run(5, None, |_, _| true);
    let sightings = vec![Sighting { target: world.entries[1].key, firm: false, position: 0 }];
    let accusation = Accusation { timer: world.entries[0].key, address: None, sightings, date: Duration::ZERO };
    world.charges.hear(&accusation, &world.roster);
    // The accuser is away for longer than a trial lasts.
    for (seconds, is_up) in [(90, false), (15, true)] {
        assert_eq!(world.run(seconds, Some(0), |_, _| is_up), [0]);
        assert_eq!(world.surveyors[1].1.open_disputes().is_empty(), is_up);
    }
}

#[test]
fn two_instances_that_moved_together_go_with_their_only_witness() {
    let mut world = World::with(&[0, 0, 1], 0, 1);
    world.run(5, None, |_, _| true);
    world.truth[..2].fill(city(1));
    assert_eq!(world.run(5, None, |_, _| true), [0, 1, 2]);
}

#[test]
fn a_suspended_witness_soon_catches_a_second_instance_that_follows_the_first() {
    let mut world = World::with(&[0, 0, 1], 0, 1);
    for (instance, unlisted) in [(0, &[0, 2][..]), (1, &[0, 1, 2])] {
        world.truth[instance] = city(1);
        assert_eq!(world.run(5, None, |_, _| true), unlisted);
    }
}

#[test]
fn a_steady_landmark_whose_clock_loses_time_is_suspended_though_no_answer_is_too_soon() {
    let mut world = World::new();
    for entry in &mut world.entries[..5] {
        entry.kind = Kind::Landmark { surveyed: entry.surveyed().unwrap(), steady: true, root: None };
    }
    world.publish();
    assert_eq!(world.run(10, None, |_, _| true), [0; 0]);
    world.lost = Some((0, 50_000));
    assert_eq!(world.run(5, None, |_, _| true), [0]);
}

#[test]
fn witnesses_that_are_not_listed_have_a_misplaced_anchor_suspended() {
    let mut world = World::with(&[3, 0, 1, 2], 0, 1);
    (world.truth[0], world.dropped, world.unlisted) = (city(1), [1, 2, 3].into(), [1, 2, 3].into());
    world.publish();
    assert_eq!(world.run(3, None, |_, _| true), [0, 1, 2, 3]);
    world.dropped.clear();
    assert_eq!(world.run(3, None, |_, _| true), [0]);
}

/// One answer in about twenty is too soon, so that a witness's own are never enough.
#[test]
fn an_error_that_jitter_mostly_hides_never_costs_the_witness_alone() {
    for seed in 0..20 {
        let mut world = World::with(&[0, 1], 0, seed);
        (world.truth[0], world.jitter_us) = (Point::from_degrees(49.1, 3.4).unwrap(), 3_000);
        assert_eq!(world.run(100, None, |_, _| true), [0, 1], "seed {seed}");
    }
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
fn two_anchors_that_contradict_only_each_other_are_both_dropped() {
    let mut world = World::new();
    world.truth[0] = Point::from_degrees(48.9, 3.6).unwrap();
    assert_eq!(world.run(30, None, |from, node| from < 2 && node < 2 || node >= 5), [0, 1]);
}
