//! London, whose only witness to the north-west, Dublin, is down and dropped.

use super::*;

const TUNIS: &str = "36.8,10.2";
const ROME_AND_LISBON: [&str; 2] = ["41.9,12.5", WORLD[12]];

fn without_dublin([one, other]: [&str; 2]) -> Scene {
    let mut scene = Scene::new(&[WORLD[1], WORLD[8], one, other]);
    (scene.anchors[1].alive, scene.anchors[1].listed_run) = (false, None);
    assert_eq!(scene.run(20, |_| 0), 200);
    scene
}

/// Lima and Almaty lie at right angles to its way to Tunis.
#[test]
fn far_sites_stand_in_for_a_dropped_witness_only_if_their_times_are_unchanged() {
    for (later_us, starts) in [(3_900, false), (0, true)] {
        let mut scene = without_dublin(["-12.0,-77.0", "43.2,76.9"]);
        if !starts {
            scene.go(0, TUNIS);
            scene.hide_from([2, 3]);
        }
        scene.anchors[2].added_us += later_us;
        scene.restart();
        assert_eq!(scene.run(20, |_| 0) > 0, starts);
    }
}

#[test]
fn a_brief_lapse_ends_once_the_other_times_are_unchanged() {
    for (place, returns) in [(WORLD[6], false), (WORLD[1], true)] {
        let mut scene = without_dublin(ROME_AND_LISBON);
        assert!(scene.run(12, |_| 20_000) < 100);
        scene.go(0, place);
        assert_eq!(scene.run(10, |_| 0) > 0, returns);
    }
}

#[test]
fn no_delay_ends_a_lapse_in_which_it_could_be_carried_toward_the_living() {
    let mut scene = without_dublin(ROME_AND_LISBON);
    scene.run(610, |_| 20_000);
    scene.go(0, WORLD[6]);
    scene.hide_from([2, 3]);
    assert_eq!(scene.run(20, |_| 0), 0);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_anchor_restarts_while_its_only_witness_on_one_side_is_down() {
    let mut scene = without_dublin(ROME_AND_LISBON);
    scene.restart();
    assert!(scene.run(20, |_| 0) > 0, "a known issue: it looks just like a move toward the others, with delay added");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_anchor_returns_from_a_brief_lapse_with_every_witness_down() {
    let mut scene = Scene::new(&[WORLD[1], WORLD[8]]);
    (scene.anchors[1].alive, scene.anchors[1].listed_run) = (false, None);
    scene.run(40, |_| 0);
    assert_eq!(scene.run(20, |_| 0), 200, "it carries on alone");
    scene.now = scene.now + Duration::from_secs(12);
    assert!(scene.run(20, |_| 0) > 0, "a known issue: a stall is all that a move to another host would show");
}
