//! Restarts, reboots, suspends and clones. The world checks every disc against the truth throughout.

use alibi_onion::survey::{Answer, Load, answer};
use alibi_records::registration::Standing;
use alibi_records::snapshot::Root;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::world::*;

const ALL: [usize; 5] = [PARIS, FRANKFURT, WARSAW, MADRID, STOCKHOLM];

fn is_proved(world: &World, anchor: usize) -> bool {
    world.place(anchor).unwrap().is_proved
}

#[test]
fn a_restart_needs_no_neighbour_and_no_old_time() {
    let mut world = World::of(&ALL);
    (1..5).for_each(|neighbour| world.kill(neighbour));
    world.machines[0].delay_us = 40_000;
    world.start(0);
    assert_eq!(world.run(1), [0; 0]);
    assert_eq!(world.radius_km(0), 1);
}

#[test]
fn no_anchor_stops_because_times_rose_or_neighbours_died() {
    let mut world = World::of(&ALL);
    (world.machines[0].delay_us, world.machines[1].delay_us, world.jitter_us) = (4_000, 80_000, 50_000);
    assert_eq!(world.run(30), [0; 0]);
    (2..5).for_each(|neighbour| world.kill(neighbour));
    assert_eq!(world.run(30), [0; 0]);
    assert!((0..2).all(|anchor| world.machines[anchor].running.as_ref().unwrap().1.doubt(world.now).is_none()));
}

#[test]
fn a_rebooted_anchor_gets_the_narrowest_disc_and_keeps_it_through_restarts_and_its_timers_death() {
    let mut world = World::of(&[PARIS, FRANKFURT, WARSAW, PARIS]);
    world.reboot(0, city(PARIS));
    assert_eq!(world.run(2), [0; 0]);
    let place = world.place(0).unwrap();
    assert_eq!((place.root.anchor, place.is_proved, world.radius_km(0)), (key(3), true, 31));
    (1..4).for_each(|other| world.kill(other));
    world.start(0);
    world.run(1);
    assert_eq!(world.place(0), Ok(place));
    world.resurvey(&[0], true);
    assert!((0..20).all(|_| (world.step(), world.place(0).is_ok()).1), "it stays listed through its trial");
    assert_eq!(world.radius_km(0), 1);
}

#[test]
fn a_disc_narrows_when_a_sibling_returns() {
    let mut world = World::of(&[PARIS, FRANKFURT, PARIS]);
    world.kill(2);
    world.reboot(0, city(PARIS));
    world.run(2);
    assert!((700..800).contains(&world.radius_km(0)), "{}", world.radius_km(0));
    world.start(2);
    world.run(2);
    assert_eq!(world.radius_km(0), 31);
}

#[test]
fn a_move_of_any_length_in_a_reboot_or_a_suspend_is_inside_the_disc_whatever_the_delay() {
    for (delay_us, to) in [(0, "50.15,8.75"), (0, "49.6,6.1"), (30_000, "55.7,37.6"), (4_000, "48.9,2.4")] {
        for arrive in [World::reboot, World::wake] {
            let mut world = World::of(&[FRANKFURT, FRANKFURT]);
            // Radio is nearly as fast as light.
            (world.machines[0].delay_us, world.metres_per_us) = (delay_us, 149.0);
            arrive(&mut world, 0, to.parse().unwrap());
            assert_eq!(world.run(2), [0; 0]);
            assert!(is_proved(&world, 0));
        }
    }
}

#[test]
fn neither_earlier_delay_nor_a_neighbours_survey_or_reboot_gives_a_moved_anchor_its_old_disc() {
    let mut world = World::of(&[PARIS, FRANKFURT, WARSAW]);
    world.machines[0].delay_us = 25_000;
    world.run(5);
    world.machines[0].delay_us = 0;
    world.reboot(0, city(MADRID));
    world.run(2);
    world.machines[1].claimed = "50.101,8.7".parse().unwrap();
    world.start(1);
    world.resurvey(&[1, 2], true);
    world.reboot(2, city(WARSAW));
    assert_eq!(world.run(3), [0; 0]);
    assert!(world.radius_km(0) > 1400);
}

#[test]
fn anchors_that_all_reboot_vouch_for_nobody_until_one_is_surveyed() {
    let mut world = World::of(&[PARIS, PARIS, FRANKFURT]);
    (0..3).for_each(|machine| world.reboot(machine, city(WARSAW)));
    assert_eq!(world.run(5), [0, 1, 2]);
    assert_eq!(world.place(0), Err(Standing::Unconfirmed));
    world.machines[2].claimed = city(WARSAW);
    world.start(2);
    world.run(1);
    world.resurvey(&[2], true);
    assert_eq!(world.run(2), [0; 0]);
    assert_eq!(world.place(0).unwrap().disc.centre, city(WARSAW));
}

#[test]
fn rolling_reboots_need_no_person() {
    let mut world = World::of(&[PARIS, PARIS, FRANKFURT, FRANKFURT, MADRID]);
    for round in 1..=3 {
        for machine in 0..5 {
            world.reboot(machine, world.machines[machine].truth);
            assert_eq!(world.run(1), [0; 0]);
        }
        assert!((0..4).all(|anchor| is_proved(&world, anchor) && world.radius_km(anchor) <= 1 + 61 * round));
    }
}

/// A disc may rest on only so many timers, and these are more.
#[test]
fn round_after_round_of_reboots_needs_no_person() {
    let (mut world, mut random) = (World::of(&[PARIS; 12]), StdRng::seed_from_u64(1));
    let mut order = Vec::from_iter(0..12);
    world.jitter_us = 100;
    for round in 0..20 {
        order.shuffle(&mut random);
        for &machine in &order {
            world.reboot(machine, city(PARIS));
            let returns = (0..40).any(|_| (world.step(), world.place(machine).is_ok()).1);
            assert!(returns, "round {round}");
        }
    }
    assert!((0..12).any(|anchor| world.place(anchor).unwrap().root.timers.len() == Root::MOST_TIMERS));
}

#[test]
fn a_proved_disc_falls_with_its_root_or_any_timer_but_not_with_their_reboots() {
    let falls: [fn(&mut World, usize); 3] = [
        World::revoke,
        |world, anchor| world.resurvey(&[anchor], false),
        |world, anchor| {
            world.machines[anchor].claimed = city(MADRID);
            world.resurvey(&[anchor], true);
        },
    ];
    for (fall, anchor) in falls.into_iter().flat_map(|fall| [(fall, 0), (fall, 1)]) {
        let mut world = World::of(&[PARIS, PARIS, PARIS]);
        world.kill(2);
        world.reboot(1, city(PARIS));
        world.run(1);
        world.reboot(0, city(PARIS));
        world.run(1);
        world.resurvey(&[0], true);
        world.kill(0);
        world.reboot(2, city(PARIS));
        world.run(1);
        world.kill(1);
        let root = world.place(2).unwrap().root;
        assert!(root.anchor == key(0) && root.rests_on(&key(1)) && world.radius_km(2) == 61);
        fall(&mut world, anchor);
        assert_eq!(world.place(2), Err(Standing::Unconfirmed));
    }
}

#[test]
fn only_a_steady_anchor_proves_a_disc_and_calling_one_steady_names_no_earlier_boot() {
    let mut world = World::of(&[PARIS, PARIS]);
    world.resurvey(&[1], false);
    world.reboot(0, city(PARIS));
    assert_eq!(world.run(3), [0]);
    world.kill(1);
    world.resurvey(&[1], true);
    world.start(1);
    assert_eq!(world.run(3), [0, 1]);
    world.resurvey(&[1], true);
    assert_eq!(world.run(2), [0; 0]);
}

#[test]
fn steadiness_outlasts_a_reboot_but_passes_to_no_other_machine() {
    let mut world = World::of(&[PARIS, PARIS]);
    let is_steady = |world: &mut World| {
        assert_eq!(world.run(2), [0; 0]);
        world.surveys.is_steady(&key(0))
    };
    world.reboot(0, city(PARIS));
    assert!(is_steady(&mut world));
    world.machines[0].host = "another at its address";
    world.reboot(0, city(PARIS));
    assert!(!is_steady(&mut world));
    world.machines[0].host = "";
    world.reboot(0, city(PARIS));
    assert!(is_steady(&mut world));

    let copy = world.clone_of(0, city(PARIS));
    world.start(copy);
    assert!(!is_steady(&mut world));
    world.call_steady(0, true);
    assert!(!is_steady(&mut world));
    world.reboot(1, city(PARIS));
    assert_eq!(world.run(3), [1], "the copy proves no disc");
    world.resurvey(&[copy], true);
    assert!(is_steady(&mut world));
    world.register(0);
    assert!(!is_steady(&mut world));
}

#[test]
fn after_a_restore_no_machine_is_steady_until_it_is_surveyed() {
    let mut world = World::of(&[PARIS, PARIS]);
    world.surveys.void(0);
    world.resurvey(&[1], true);
    assert_eq!(world.run(3), [0; 0]);
    assert_eq!([0, 1].map(|anchor| world.surveys.is_steady(&key(anchor))), [false, true]);
}

#[test]
fn a_word_on_steadiness_gives_no_place_and_lifts_no_stop() {
    let mut world = World::of(&[PARIS, FRANKFURT]);
    world.reboot(0, city(MADRID));
    for steady in [true, false, true] {
        world.call_steady(0, steady);
        assert!(world.run(2).is_empty() && is_proved(&world, 0));
    }
    (world.is_sound, world.machines[0].truth) = (false, city(FRANKFURT));
    world.resurvey(&[0], true);
    for steady in [true, false, true, true] {
        assert_eq!(world.run(2), [0]);
        world.call_steady(0, steady);
    }
}

#[test]
fn a_survey_is_open_only_for_the_very_first_boot() {
    let mut world = World::founded(&[PARIS, FRANKFURT, WARSAW, PARIS], 1);
    world.start(3);
    // The first was booted where the directory did not hear it.
    world.cut_off = [0].into();
    world.start(0);
    world.cut_off.clear();
    world.reboot(0, city(MADRID));
    world.start(1);
    world.run(2);
    let copies = [1, 2].map(|anchor| world.clone_of(anchor, city(STOCKHOLM)));
    world.start(copies[0]);
    assert_eq!(world.run(3), [2], "only the last has yet to start");
    assert!((0..2).all(|anchor| is_proved(&world, anchor)));

    // The last may have been booted before a restore that lost that.
    world.surveys.void(0);
    world.start(copies[1]);
    assert_eq!(world.run(3), [0, 1, 2, 3]);
}

#[test]
fn a_clone_has_its_own_disc_and_cannot_speak_for_the_surveyed_machine() {
    let mut world = World::of(&[PARIS, PARIS]);
    let clone = world.clone_of(0, city(WARSAW));
    world.start(clone);
    for _ in 0..2 {
        world.run(2);
        assert!(world.radius_km(0) > 2000);
        assert!(world.machines[0].running.as_ref().unwrap().1.doubt(world.now).is_some());
        world.register(0);
        world.run(2);
        assert_eq!(world.radius_km(0), 1);
        world.register(clone);
    }
    // It is now beside the clone, and only the surveyed machine is listed.
    world.register(0);
    world.reboot(1, city(WARSAW));
    world.run(2);
    assert!(world.radius_km(1) > 2000);
}

#[test]
fn nobody_answers_for_a_run_without_its_circuit_key() {
    let mut world = World::of(&[PARIS, PARIS]);
    let beside = world.clone_of(1, city(PARIS));
    world.start(beside);
    world.reboot(1, city(WARSAW));
    world.step();
    let keys = [1, beside].map(|machine| world.machines[machine].running.as_ref().unwrap().0.clone());
    let (now, timer) =
        (world.now + std::time::Duration::from_secs(1), &mut world.machines[0].running.as_mut().unwrap().1);
    timer.follow(now, world.surveys.clone());
    let (_, challenge) = timer.poll(now)[0];
    assert_eq!(answer(&keys[1], &challenge, Load::default), None);
    let real = Answer::decode(&answer(&keys[0], &challenge, Load::default).unwrap()).unwrap();
    let echo = Answer { circuit_key: keys[0].circuit_key(), ..real };
    assert_eq!([echo, real, real].map(|it| timer.answered(now, &it).is_some()), [false, true, false]);
}

#[test]
fn a_run_that_has_slept_carries_nothing_and_times_nobody() {
    let mut world = World::of(&[PARIS, PARIS]);
    world.now.asleep_ns += 1;
    world.reboot(1, city(PARIS));
    assert_eq!(world.run(2), [1]);
    assert_eq!(world.machines[0].running.as_ref().unwrap().1.doubt(world.now), Some(Standing::Unconfirmed));
}

#[test]
fn no_mix_of_reboots_moves_clones_and_true_surveys_gives_a_false_disc_or_a_stop() {
    let mut proved = 0;
    for seed in 0..20 {
        let (mut world, mut random) =
            (World::founded(&[PARIS, PARIS, FRANKFURT, WARSAW], seed), StdRng::seed_from_u64(seed));
        (0..4).for_each(|machine| world.start(machine));
        world.run(1);
        (0..4).for_each(|anchor| _ = world.clone_of(anchor, city(ALL[anchor])));
        for _ in 0..60 {
            let (machine, place) = (random.random_range(0..8), city(random.random_range(0..5)));
            match random.random_range(0..9) {
                0 => world.reboot(machine, place),
                1 => world.wake(machine, place),
                2 => world.kill(machine),
                3 => world.start(machine),
                4 => world.register(machine),
                5 => world.machines[machine].delay_us = random.random_range(0..20_000),
                6 => world.cut_off = [machine].into(),
                _ => {
                    world.machines[machine].claimed = world.machines[machine].truth;
                    world.start(machine);
                    world.resurvey(&[machine], random.random_bool(0.9));
                }
            }
            (0..random.random_range(0..16)).for_each(|_| world.step());
            assert!((0..4).all(|anchor| world.place(anchor) != Err(Standing::Contradicted)), "seed {seed}");
            proved += (0..4).filter(|&anchor| world.place(anchor).is_ok_and(|place| place.is_proved)).count();
        }
    }
    assert!(proved > 200, "{proved}");
}
