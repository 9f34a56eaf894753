//! A steady anchor's routes grow for good, and then it restarts.

use super::*;

const RISE_US: u64 = 25_000;

fn on_longer_routes() -> Scene {
    let mut scene = Scene { steady: true, ..Scene::new(&WORLD) };
    assert_eq!(scene.run(120, |_| RISE_US), 1200);
    scene
}

impl Scene {
    fn restart_without_a_reboot(&mut self) {
        self.restart();
        self.check.follow(&self.view());
        self.check.take_over(&self.handed);
    }
}

#[test]
fn a_steady_anchor_restarts_on_its_new_times_while_its_machine_runs() {
    let mut scene = on_longer_routes();
    let memory = scene.memory.clone();
    for (rise_us, dead) in [(RISE_US, 1), (2 * RISE_US, 2), (0, 3)] {
        assert_eq!(scene.run(120, |_| rise_us), 1200);
        (scene.anchors[dead].alive, scene.anchors[dead].listed_run) = (false, None);
        scene.restart_without_a_reboot();
        assert!(scene.run(10, |_| rise_us) >= 80, "{rise_us} µs");
    }
    assert!(memory.iter().all(|(key, rtt_us)| scene.memory[key] == *rtt_us), "they leave no room after a reboot");
}

#[test]
fn times_that_were_handed_over_admit_no_other_times_no_sleeper_and_no_anchor_that_is_not_steady() {
    let changes: [fn(&mut Scene); 4] = [
        |scene| scene.go(0, MOROCCO),
        |scene| scene.go(0, "45.8,4.8"),
        |scene| scene.now.asleep_ns += 1,
        |scene| scene.steady = false,
    ];
    for (number, change) in changes.into_iter().enumerate() {
        for added_us in [RISE_US - 4_000, RISE_US] {
            let mut scene = on_longer_routes();
            scene.restart_without_a_reboot();
            change(&mut scene);
            assert_eq!(scene.run(130, |_| added_us), 0, "change {number}");
        }
    }
}

#[test]
fn a_handover_does_not_silence_a_witness_that_was_away_when_the_anchor_moved() {
    let mut scene = Scene::without_its_near_witnesses("36.8,10.2");
    scene.restart();
    scene.run(12, |_| 0);
    assert_eq!(scene.run(120, |_| 3 * RISE_US), 1200);
    scene.anchors[1..3].iter_mut().for_each(|anchor| (anchor.alive, anchor.listed_run) = (true, Some(0)));
    scene.restart_without_a_reboot();
    assert!(scene.run(30, |_| 3 * RISE_US) <= 90);
}

#[test]
fn a_site_in_its_own_town_bears_out_a_handover_only_if_the_anchor_knows_no_other() {
    let mut scene = Scene { steady: true, ..Scene::new(&[WORLD[0], "48.8,2.3"]) };
    assert_eq!(scene.run(120, |_| RISE_US), 1200);
    scene.restart_without_a_reboot();
    let (mut moved, mut rebooted) = (scene.clone(), scene.clone());
    assert!(scene.run(10, |_| RISE_US) >= 80);
    moved.go(0, "45.8,4.8");
    assert_eq!(moved.run(20, |_| RISE_US), 0);
    rebooted.restart();
    assert_eq!(rebooted.run(20, |_| RISE_US), 0);

    let mut scene = Scene { steady: true, ..Scene::new(&[WORLD[0], "48.8,2.3", WORLD[1]]) };
    assert_eq!(scene.run(120, |_| RISE_US), 1200);
    scene.restart_without_a_reboot();
    scene.anchors[2].alive = false;
    assert_eq!(scene.run(20, |_| RISE_US), 0);
}

/// It measures just what it would after a move whose ways were padded to those times.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_steady_anchor_returns_from_a_reboot_on_its_new_times() {
    let mut scene = on_longer_routes();
    scene.restart();
    assert!(scene.run(20, |_| RISE_US) > 0, "a known issue");
}
