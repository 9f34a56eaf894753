//! One anchor on virtual time, among others that answer from where they truly are.

mod dead;
mod disputes;
mod handovers;
mod moves;

use std::sync::Arc;

use alibi_base::Peer;
use alibi_onion::survey::Load;
use alibi_proof::Disc;
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::{Entry, Kind};

use alibi_world::{Links, Place, Settings};

use super::*;

/// The anchor under test is the first: Paris. Then London, Brussels, Frankfurt, Zurich, Milan, Marseille, Madrid,
/// Dublin, Oslo, Warsaw, Athens, Lisbon, Reykjavik, New York and Lagos.
const WORLD: [&str; 16] = [
    "48.9,2.4",
    "51.5,-0.1",
    "50.8,4.4",
    "50.1,8.7",
    "47.4,8.5",
    "45.5,9.2",
    "43.3,5.4",
    "40.4,-3.7",
    "53.3,-6.3",
    "59.9,10.8",
    "52.2,21.0",
    "38.0,23.7",
    "38.7,-9.1",
    "64.1,-21.9",
    "40.7,-74.0",
    "6.5,3.4",
];
const MOROCCO: &str = "31.6,-8.0";

#[derive(Clone)]
struct Other {
    surveyed: Point,
    truth: Point,
    run: u8,
    listed_run: Option<u8>,
    alive: bool,
    /// What its own routes add to every answer, and what it says that they add.
    added_us: u64,
    said_us: u32,
}

#[derive(Clone)]
struct Scene {
    now: Stamp,
    anchors: Vec<Other>,
    memory: HashMap<PublicKey, u32>,
    outdated: BTreeSet<PublicKey>,
    objectors: BTreeSet<PublicKey>,
    check: PlaceCheck,
    links: Arc<Links>,
    steady: bool,
    handed: Vec<(PublicKey, Option<u32>)>,
}

fn peer(number: u8) -> Peer {
    Peer { key: PublicKey([number; 32]), address: ([127, 0, 0, number], 1).into() }
}

impl Scene {
    fn new(places: &[&str]) -> Self {
        let places: Vec<Point> = places.iter().map(|place| place.parse().unwrap()).collect();
        Self::on(Links::new(&Settings::default()).unwrap().into(), &places)
    }

    /// A network in which the first anchor has learned its times.
    fn on(links: Arc<Links>, places: &[Point]) -> Self {
        let anchor = |&surveyed: &Point| Other {
            surveyed,
            truth: surveyed,
            run: 0,
            listed_run: Some(0),
            alive: true,
            added_us: 0,
            said_us: 0,
        };
        let (anchors, now): (Vec<_>, _) = (places.iter().map(anchor).collect(), Stamp::default() + RETRY);
        let check = PlaceCheck::new(now, peer(0).key, CircuitKey([0; 32]), anchors[0].surveyed, Recalled::default());
        let (memory, outdated, objectors) = Default::default();
        let mut scene =
            Self { now, anchors, memory, outdated, objectors, check, links, steady: false, handed: Vec::new() };
        assert_eq!(scene.run(10, |_| 0), 100);
        scene
    }

    fn recalled(&self) -> Recalled {
        let rtts_us = self.memory.iter().map(|(key, rtt_us)| (peer(key.0[0]), *rtt_us)).collect();
        Recalled { rtts_us, outdated: self.outdated.clone(), objectors: self.objectors.clone(), ..Recalled::default() }
    }

    fn restart(&mut self) {
        self.anchors[0].run += 1;
        let Other { run, surveyed, .. } = self.anchors[0];
        let check = PlaceCheck::new(self.now, peer(0).key, CircuitKey([run; 32]), surveyed, self.recalled());
        self.check = PlaceCheck { disputes: self.check.disputes.clone(), fellows: self.check.fellows.clone(), ..check };
    }

    fn view(&self) -> View {
        let (mut view, mut entries) = (View::default(), Vec::new());
        for (Peer { key, address }, anchor) in (0..).map(peer).zip(&self.anchors) {
            let surveyed = Disc::new(anchor.surveyed, 1000);
            Arc::make_mut(&mut view.roster).insert(Member {
                key,
                name: String::new(),
                role: Role::Landmark { surveyed, steady: self.steady },
            });
            entries.extend(anchor.listed_run.map(|run| {
                let (circuit_key, kind) =
                    (CircuitKey([run; 32]), Kind::Landmark { surveyed, steady: false, root: None });
                Entry { key, address, circuit_key, operator: key, capacity: 1, kind }
            }));
        }
        View { anchors: Arc::new(entries.into()), ..view }
    }

    /// Returns for how many tenths of a second the place was confirmed. `added_us` is given the count of answers.
    fn run(&mut self, seconds: u32, added_us: impl Fn(u64) -> u64) -> usize {
        let (view, mut answers) = (self.view(), 0);
        self.check.follow(&view);
        let step = |_: &u32| {
            self.now = self.now + RETRY;
            let challenges = if self.check.deadline() <= self.now { self.check.poll(self.now) } else { Vec::new() };
            self.handed = self.check.hand_over(self.now).unwrap_or(std::mem::take(&mut self.handed));
            for (_, Challenge { node, nonce }) in challenges {
                let other = &self.anchors[usize::from(node.0[0])];
                if other.alive {
                    answers += 1;
                    let rtt_us = self.rtt_us(self.anchors[0].truth, other.truth);
                    let answer = Answer {
                        nonce,
                        circuit_key: [other.run; 32],
                        load: Load { rise_us: other.said_us, ..Load::default() },
                    };
                    self.check.answered(
                        self.now + Duration::from_micros(rtt_us + other.added_us + added_us(answers)),
                        &answer,
                    );
                }
            }
            let learned = self.check.learned().rtts_us;
            if !learned.is_empty() {
                learned.iter().for_each(|(witness, _)| _ = self.outdated.remove(witness));
                self.memory.extend(learned);
                self.check.recall(self.recalled());
                self.check.follow(&view);
            }
            self.now < self.check.confirmed_until()
        };
        (0..seconds * 10).filter(step).count()
    }

    fn rtt_us(&self, here: Point, there: Point) -> u64 {
        let [here, there] = [here, there].map(|at| Place::new(at.lat(), at.lon()));
        (self.links.plain(here, there).delay_us + self.links.plain(there, here).delay_us) as u64
    }

    /// London, taken to `place` with Dublin and Edinburgh down, which are behind its way to Tunis. No other site shows it.
    fn without_its_near_witnesses(place: &str) -> Self {
        let places = [WORLD[1], WORLD[8], "55.9,-3.2", WORLD[14], WORLD[9], "36.8,3.1"];
        let mut scene = Scene { steady: true, ..Scene::new(&places) };
        scene.anchors[1..3].iter_mut().for_each(|anchor| (anchor.alive, anchor.listed_run) = (false, None));
        scene.go(0, place);
        scene.hide_from([3, 4, 5]);
        scene
    }

    /// Has the ways to these take just as long from where it is as they did from its surveyed place.
    fn hide_from<const N: usize>(&mut self, witnesses: [u8; N]) {
        for number in witnesses {
            let [old_us, new_us] = self.times_us(number.into());
            self.anchors[usize::from(number)].added_us = old_us.saturating_sub(new_us);
            self.memory.insert(peer(number).key, old_us.max(new_us) as u32);
        }
    }

    fn go(&mut self, number: usize, place: &str) {
        self.anchors[number].truth = place.parse().unwrap();
    }
}

#[test]
fn no_delay_lets_in_an_anchor_that_restarted_elsewhere() {
    for place in [MOROCCO, "45.8,4.8", "51.5,-0.1", "48.4,-4.5", "48.6,7.8", "40.7,-74.0"] {
        for added_us in [0, 1_000, 5_000, 50_000, 1_500_000] {
            for steady in [false, true] {
                let mut scene = Scene { steady, ..Scene::new(&WORLD) };
                scene.anchors.iter_mut().for_each(|anchor| anchor.said_us = 5_000);
                scene.go(0, place);
                scene.restart();
                assert_eq!(scene.run(12, |_| added_us), 0, "{place} with {added_us} µs");
            }
        }
    }
}

#[test]
fn an_anchor_moved_while_it_runs_stops_and_learns_nothing_there() {
    let mut scene = Scene::new(&WORLD);
    let memory = scene.memory.clone();
    scene.go(0, MOROCCO);
    assert!(scene.run(60, |_| 5_000) <= 80);
    assert_eq!(scene.memory, memory);
    scene.go(0, WORLD[0]);
    assert!(scene.run(10, |_| 0) >= 70);
}

#[test]
fn load_costs_nothing_while_a_few_answers_are_prompt() {
    let mut scene = Scene::new(&WORLD);
    let mostly_late = |count: u64| if count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 62 == 0 { 500 } else { 30_000 };
    assert_eq!(scene.run(120, mostly_late), 1200);
}

#[test]
fn dead_neighbours_are_replaced_by_farther_ones() {
    let mut scene = Scene::new(&WORLD);
    [2, 3].into_iter().for_each(|number| scene.anchors[number].alive = false);
    assert_eq!(scene.run(30, |_| 0), 300);
    [2, 3].into_iter().for_each(|number| scene.anchors[number].listed_run = None);
    scene.restart();
    assert!(scene.run(10, |_| 0) >= 85);
}

#[test]
fn the_death_of_its_only_witness_does_not_stop_a_running_anchor() {
    let mut scene = Scene::new(&[WORLD[0], WORLD[3]]);
    scene.anchors[1].alive = false;
    assert_eq!(scene.run(30, |_| 0), 300);
}

#[test]
fn anchors_that_all_start_at_once_confirm_each_other() {
    let mut scene = Scene::new(&WORLD);
    scene.anchors[1..].iter_mut().for_each(|anchor| (anchor.run, anchor.listed_run) = (1, None));
    scene.restart();
    assert_eq!(scene.run(10, |_| 0), 99);
}

#[test]
fn anchors_moved_together_do_not_vouch_for_each_other() {
    let mut scene = Scene::new(&[WORLD[0], WORLD[0], WORLD[0], WORLD[0], WORLD[3]]);
    (0..4).for_each(|number| scene.go(number, MOROCCO));
    for alive in [true, false] {
        scene.anchors[4].alive = alive;
        scene.restart();
        assert_eq!(scene.run(30, |_| 0), 0);
    }
}

#[test]
fn a_lone_witness_that_restarted_elsewhere_does_not_stop_an_honest_anchor() {
    let mut scene = Scene::new(&[WORLD[0], WORLD[3]]);
    scene.go(1, MOROCCO);
    (scene.anchors[1].run, scene.anchors[1].listed_run) = (1, None);
    assert_eq!(scene.run(30, |_| 0), 300);
}

#[test]
fn a_witness_that_answered_too_soon_for_a_while_leaves_no_standard_behind() {
    let mut scene = Scene::new(&[WORLD[0], WORLD[10]]);
    for place in [WORLD[0], WORLD[10]] {
        scene.go(1, place);
        assert_eq!(scene.run(20, |_| 0), 200);
    }
}

#[test]
fn neither_a_cut_nor_the_objector_s_death_clears_a_moved_anchor() {
    let mut scene = Scene::new(&[WORLD[0], WORLD[3], WORLD[14]]);
    scene.go(0, MOROCCO);
    scene.restart();
    for (alive, listed_run) in [(false, Some(0)), (true, Some(0)), (false, None)] {
        (scene.anchors[1].alive, scene.anchors[1].listed_run) = (alive, listed_run);
        assert_eq!(scene.run(10, |_| 0), 0);
    }
}

#[test]
fn a_witness_s_own_rise_stops_no_running_anchor_up_to_a_limit() {
    for (added_us, said_us, goes_on) in [(3_000, 3_000, true), (3_000, 0, false), (8_000, 8_000, false)] {
        let mut scene = Scene::new(&[WORLD[0], WORLD[3], WORLD[7]]);
        (scene.anchors[1].added_us, scene.anchors[1].said_us) = (added_us, said_us);
        assert_eq!(scene.run(30, |_| 0) == 300, goes_on, "{added_us} µs, of which it owned to {said_us}");
    }
}

#[test]
fn an_anchor_owns_only_to_a_rise_that_all_of_several_sites_show() {
    let rise_us = |places: &[&str], slow: usize| {
        let mut scene = Scene::new(places);
        scene.anchors[1..].iter_mut().take(slow).for_each(|anchor| anchor.added_us = 3_000);
        scene.run(5, |_| 0);
        scene.check.rise_us(scene.now)
    };
    assert_eq!([rise_us(&WORLD, 15), rise_us(&WORLD, 4), rise_us(&WORLD[..4], 3)], [3_000, 0, 0]);
}

#[test]
fn a_steady_anchor_outlasts_longer_routes_while_it_runs_but_they_leave_no_room_for_a_move() {
    for added_us in [4_000, 50_000] {
        let mut scene = Scene { steady: true, ..Scene::new(&WORLD) };
        // Not even if its witnesses are surveyed meanwhile.
        scene.outdated = scene.memory.keys().copied().collect();
        scene.check.recall(Recalled { epoch: 1, ..scene.recalled() });
        assert_eq!(scene.run(100, |_| added_us), 1000);
        for (place, confirmed) in [("45.8,4.8", 0..1), (MOROCCO, 0..1), (WORLD[0], 98..101)] {
            scene.go(0, place);
            scene.restart();
            assert!(confirmed.contains(&scene.run(10, |_| 0)), "{place} after {added_us} µs");
        }
    }
}

#[test]
fn a_witness_s_survey_frees_no_moved_anchor_and_one_in_its_place_learns_the_new_time() {
    let mut scene = Scene::new(&WORLD);
    let (memory, london) = (scene.memory.clone(), peer(1).key);
    (scene.outdated, scene.anchors[1].added_us) = (memory.keys().copied().collect(), 9_000);
    for (place, risen_us) in [(MOROCCO, 0), (WORLD[0], 9_000)] {
        scene.go(0, place);
        scene.restart();
        scene.anchors[0].listed_run = Some(scene.anchors[0].run);
        assert_eq!(scene.run(10, |_| 0) > 0, risen_us > 0);
        assert_eq!(scene.memory[&london], memory[&london] + risen_us);
    }
}

#[test]
fn an_objection_outlasts_both_the_objector_and_the_run_that_heard_it() {
    // The last two could stand in for Frankfurt, but their times are unchanged.
    let mut scene = Scene::new(&[WORLD[0], WORLD[3], WORLD[14], "69.6,19.0", "6.5,13.4"]);
    scene.go(0, "48.4,-4.5");
    scene.hide_from([2, 3, 4]);
    scene.restart();
    assert_eq!(scene.run(3, |_| 0), 0);
    scene.objectors = scene.check.new_objectors(scene.now).unwrap();
    (scene.anchors[1].alive, scene.anchors[1].listed_run) = (false, None);
    scene.restart();
    assert_eq!(scene.run(20, |_| 0), 0);
    scene.objectors.clear();
    scene.restart();
    assert!(scene.run(20, |_| 0) > 0, "nothing else keeps it out");
}

#[test]
fn an_anchor_does_not_start_while_all_who_would_see_a_move_are_down_unless_they_are_revoked() {
    // The second has an instance beside it, which is moved along.
    for places in [&[WORLD[1], WORLD[8], "36.8,3.1"][..], &[WORLD[1], WORLD[8], "36.8,3.1", WORLD[1]]] {
        let mut scene = Scene::new(places);
        (scene.anchors[1].alive, scene.anchors[1].listed_run) = (false, None);
        assert_eq!(scene.run(20, |_| 0), 200);
        let mut moved = scene.clone();
        (0..places.len()).filter(|&it| places[it] == WORLD[1]).for_each(|number| moved.go(number, "36.8,10.2"));
        moved.restart();
        assert_eq!(moved.run(20, |_| 0), 0);
        scene.memory.remove(&peer(1).key);
        scene.restart();
        assert!(scene.run(10, |_| 0) >= 80);
    }
}

#[test]
fn witnesses_that_were_away_at_a_steady_anchors_start_have_their_say_when_they_return() {
    for (place, goes_on) in [("36.8,10.2", false), (WORLD[1], true)] {
        let mut scene = Scene::without_its_near_witnesses(place);
        scene.restart();
        assert!(scene.run(12, |_| 0) >= 80, "nobody is there to see it");
        scene.anchors[1..3].iter_mut().for_each(|it| (it.alive, it.run, it.listed_run) = (true, 1, Some(1)));
        scene.run(12, |_| 0);
        assert_eq!(scene.run(130, |_| 60_000), if goes_on { 1300 } else { 0 });
        assert_eq!(scene.handed.is_empty(), !goes_on);
    }
}

#[test]
fn first_times_that_were_delayed_fall_however_long_that_lasted_but_not_for_a_passing_short_cut() {
    let mut scene = Scene::new(&WORLD);
    let true_us = std::mem::take(&mut scene.memory);
    scene.restart();
    scene.anchors[0].listed_run = Some(1);
    scene.run(630, |_| 25_000);
    let delayed_us = scene.memory.clone();
    for seconds in [8, 15, 15, 28] {
        scene.run(seconds, |_| 0);
        scene.run(41, |_| 25_000);
    }
    assert_eq!(scene.memory, delayed_us);
    scene.run(50, |_| 0);
    assert_eq!(scene.memory, true_us);
}

#[test]
fn a_lapse_lets_no_passing_short_cut_become_the_standard_but_a_lasting_one_still_does() {
    let mut scene = Scene::new(&WORLD[..4]);
    let true_us = std::mem::take(&mut scene.memory);
    scene.restart();
    scene.anchors[0].listed_run = Some(1);
    scene.run(630, |_| 8_000);
    let delayed_us = scene.memory.clone();
    assert!(scene.run(12, |_| 28_000) < 100);
    for (seconds, added_us) in [(20, 8_000), (15, 0), (40, 8_000)] {
        scene.run(seconds, |_| added_us);
    }
    assert_eq!(scene.memory, delayed_us);
    scene.run(50, |_| 0);
    assert_eq!(scene.memory, true_us);
}

#[test]
fn a_steady_anchor_that_was_suspended_must_confirm_its_place_again() {
    let mut scene = Scene { steady: true, ..Scene::new(&WORLD) };
    scene.run(1, |_| 0);
    scene.go(0, MOROCCO);
    scene.now = Stamp { asleep_ns: 1, ..scene.now + RENEW_AFTER };
    assert_eq!(scene.run(30, |_| 0), 0);
}

#[test]
fn a_restart_does_not_wait_for_a_dead_witness_that_another_can_replace() {
    let places = [WORLD[0], WORLD[1], WORLD[2], WORLD[3], WORLD[5], WORLD[6], WORLD[7], WORLD[8]];
    for dead in 1..places.len() {
        let mut scene = Scene::new(&places);
        scene.anchors[dead].alive = false;
        scene.restart();
        assert!(scene.run(10, |_| 0) >= 80, "with {} dead", places[dead]);
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_small_move_of_the_same_machine_is_seen() {
    let mut scene = Scene::new(&WORLD);
    scene.go(0, "48.4,2.7");
    scene.restart();
    assert_eq!(scene.run(10, |_| 0), 0, "a known issue: routes differ by more than a move of 60 km does");
}
