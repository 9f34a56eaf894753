//! The directory has blamed another anchor for an answer that came too soon, and spared this one.

use super::*;

/// London is under test, with nobody behind it. Then Rome, Athens, Madrid and Warsaw.
const PLACES: [&str; 5] = ["51.5,-0.1", "41.9,12.5", "38.0,23.7", "40.4,-3.7", "52.2,21.0"];
const ROME: usize = 1;
const ATHENS: usize = 2;
/// Nearer than London to all of them.
const MILAN: &str = "45.5,9.2";

impl Scene {
    fn dispute(&mut self, other: usize, dispute: Dispute) {
        self.check.disputes.insert(peer(other as u8).key, dispute);
    }
}

fn each_kind(places: &[&str]) -> [Scene; 2] {
    [false, true].map(|steady| Scene { steady, ..Scene::new(places) })
}

#[test]
fn two_sites_that_move_at_once_do_not_outvote_their_lone_witness() {
    for (mut scene, restarts) in
        [3, 5].into_iter().flat_map(|n| each_kind(&PLACES[..n])).zip([false, true, true, false])
    {
        scene.go(0, MILAN);
        scene.go(ATHENS, "40.9,14.3");
        if restarts {
            scene.restart();
        } else {
            assert_eq!(scene.run(4, |_| 0), 40, "no way is longer, so nothing else stops it");
        }
        scene.dispute(ROME, Dispute::Firm);
        assert!(scene.run(60, |_| 0) <= if restarts { 0 } else { 80 });
        scene.restart();
        assert_eq!(scene.run(30, |_| 0), 0);
    }
}

#[test]
fn a_moved_anchor_stops_although_its_witness_dies_after_one_short_time() {
    for mut scene in [2, 5].into_iter().flat_map(|n| each_kind(&PLACES[..n])) {
        scene.go(0, MILAN);
        (scene.anchors[ROME].alive, scene.anchors[ROME].listed_run) = (false, None);
        scene.dispute(ROME, Dispute::Accused);
        assert!(scene.run(60, |_| 0) <= 80);
        scene.restart();
        assert_eq!(scene.run(30, |_| 0), 0);
    }
}

#[test]
fn an_anchor_that_stayed_goes_on_through_a_dispute_under_load_and_through_a_restart() {
    let mostly_late = |count: u64| if count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 62 == 0 { 500 } else { 30_000 };
    for (mut scene, dispute) in
        [Dispute::Accused, Dispute::Firm].into_iter().flat_map(|dispute| each_kind(&WORLD).map(|it| (it, dispute)))
    {
        scene.dispute(1, dispute);
        (scene.anchors[1].alive, scene.anchors[1].listed_run) = (false, None);
        assert_eq!(scene.run(60, mostly_late), 600);
        scene.anchors[2].alive = false;
        assert_eq!(scene.run(30, |_| 0), 300);
        scene.anchors[2].listed_run = None;
        scene.restart();
        assert!(scene.run(10, |_| 0) >= 80);
    }
}

#[test]
fn a_time_that_falls_far_is_remembered_once_nobody_has_disputed_it() {
    let (mut scene, rome) = (Scene::new(&PLACES), peer(ROME as u8).key);
    scene.memory.entry(rome).and_modify(|rtt_us| *rtt_us += 9_000);
    let inflated_us = scene.memory[&rome];
    scene.check.recall(Recalled { epoch: 1, ..scene.recalled() });
    for (seconds, rtt_us) in [(7, inflated_us), (13, inflated_us - 9_000)] {
        scene.run(seconds, |_| 0);
        assert_eq!(scene.memory[&rome], rtt_us);
    }
}

/// Every time but those to Rome is what it would be if Rome had moved.
#[test]
fn two_sites_that_move_at_once_stop_although_the_way_between_them_is_as_long_as_it_was() {
    let mut scene = Scene::new(&PLACES[..3]);
    scene.go(0, MILAN);
    let [old_us, new_us] = scene.times_us(ATHENS);
    scene.anchors[ATHENS].added_us = old_us - new_us;
    scene.dispute(ROME, Dispute::Firm);
    assert!(scene.run(20, |_| 0) <= 80);
}

/// Dublin is behind London, and has come along.
#[test]
fn a_site_that_is_too_near_to_the_same_witness_vouches_for_nobody() {
    const DUBLIN: usize = 2;
    for (mut scene, restarts) in each_kind(&[PLACES[0], PLACES[ROME], "53.3,-6.3"]).into_iter().zip([false, true]) {
        let [old_us, _] = scene.times_us(DUBLIN);
        scene.go(0, MILAN);
        scene.go(DUBLIN, "46.9,6.0");
        scene.anchors[DUBLIN].added_us = old_us - scene.times_us(DUBLIN)[1];
        if restarts {
            scene.restart();
        }
        assert!(scene.run(4, |_| 0) >= 30, "no way is longer, so nothing else stops it");
        scene.dispute(ROME, Dispute::Firm);
        scene.check.fellows.insert(peer(DUBLIN as u8).key);
        assert!(scene.run(20, |_| 0) <= 80);
        scene.restart();
        assert_eq!(scene.run(20, |_| 0), 0);
    }
}

#[test]
fn a_witness_that_moved_stops_no_steady_anchor_and_any_other_only_until_it_is_back() {
    for (mut scene, steady) in each_kind(&PLACES).into_iter().zip([false, true]) {
        scene.run(4, |_| 0);
        scene.go(ROME, "48.9,2.4");
        scene.dispute(ROME, Dispute::Firm);
        scene.run(10, |_| 0);
        assert_eq!(scene.run(20, |_| 0), if steady { 200 } else { 0 });
        scene.check.disputes.clear();
        assert_eq!(scene.run(20, |_| 0), if steady { 200 } else { 0 }, "its survey has found it in its place");
        scene.go(ROME, PLACES[ROME]);
        assert!(scene.run(10, |_| 0) >= 70);
    }
}

#[test]
fn a_queue_that_makes_up_the_old_time_frees_no_steady_anchor_that_has_restarted() {
    for is_at_start in [false, true] {
        let mut scene = Scene { steady: true, ..Scene::new(&PLACES[..2]) };
        scene.go(0, MILAN);
        scene.restart();
        let [old_us, new_us] = scene.times_us(ROME);
        scene.run(10, |_| if is_at_start { old_us - new_us } else { 0 });
        scene.dispute(ROME, Dispute::Firm);
        scene.run(10, |_| if is_at_start { 0 } else { old_us - new_us });
        assert_eq!(scene.run(30, |_| 0), 0);
    }
}

#[test]
fn a_witness_that_was_surveyed_wrongly_stops_nobody() {
    for mut scene in each_kind(&PLACES) {
        let (surveyed, truth) = ("48.9,22.4".parse().unwrap(), "48.9,2.4".parse().unwrap());
        scene.anchors.push(Other { surveyed, truth, ..scene.anchors[ROME].clone() });
        scene.run(4, |_| 0);
        scene.dispute(PLACES.len(), Dispute::Firm);
        scene.check.fellows.extend((1..PLACES.len() as u8).map(|number| peer(number).key));
        assert_eq!(scene.run(30, |_| 0), 300);
        scene.restart();
        assert!(scene.run(10, |_| 0) >= 80);
    }
}

/// It measures just the same if it has moved toward the witness itself, and a queue makes up part of the way.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_anchor_goes_on_once_a_witness_that_moved_is_back_on_shorter_routes() {
    let (mut scene, rome) = (Scene::new(&PLACES), peer(ROME as u8).key);
    scene.memory.entry(rome).and_modify(|rtt_us| *rtt_us += 9_000);
    scene.anchors[ROME].added_us = 9_000;
    scene.check.recall(Recalled { epoch: 1, ..scene.recalled() });
    assert!(scene.run(4, |_| 0) >= 30);
    scene.go(ROME, "48.9,2.4");
    scene.dispute(ROME, Dispute::Firm);
    scene.run(10, |_| 0);
    scene.check.disputes.clear();
    scene.go(ROME, PLACES[ROME]);
    scene.anchors[ROME].added_us = 0;
    let mut restarted = scene.clone();
    restarted.restart();
    assert!(restarted.run(10, |_| 0) >= 70);
    assert!(scene.run(60, |_| 0) > 0, "a known issue");
}
