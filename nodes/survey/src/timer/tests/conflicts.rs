//! Answers that come sooner than light allows. Each takes a false survey, or a false statement that a machine is steady.

use alibi_proof::Point;
use alibi_records::registration::Standing;

use super::world::*;

/// One in which no anchor is a newcomer.
fn seasoned(cities: &[usize]) -> World {
    let mut world = World::of(cities);
    world.now = world.now + std::time::Duration::from_secs(600);
    world.run(1);
    world.is_sound = false;
    world
}

#[test]
fn a_newcomers_wrong_survey_stops_only_itself_before_it_is_listed() {
    for cities in [&[PARIS][..], &[PARIS, PARIS, FRANKFURT, MADRID]] {
        let (mut world, newcomer) = (World::of(cities), cities.len());
        world.enrol([(city(WARSAW), city(PARIS))]);
        world.start(newcomer);
        for _ in 0..40 {
            world.step();
            assert!(
                (0..newcomer).all(|old| world.machines[old].running.as_ref().unwrap().1.doubt(world.now).is_none())
            );
        }
        assert_eq!(world.run(5), [newcomer]);
    }
}

/// One answer in about twenty is too soon.
#[test]
fn an_error_that_jitter_mostly_hides_still_stops_only_the_newcomer() {
    for seed in 0..10 {
        let mut world = World::founded(&[FRANKFURT], seed);
        world.start(0);
        world.run(1);
        (world.jitter_us, world.is_sound) = (3_000, false);
        world.enrol([(city(PARIS), Point::from_degrees(49.1, 3.4).unwrap())]);
        world.start(1);
        assert_eq!(world.run(60), [1], "seed {seed}");
    }
}

#[test]
fn a_disc_that_a_newcomer_proved_falls_with_it_and_stops_nobody() {
    let mut world = World::of(&[PARIS, PARIS]);
    world.is_sound = false;
    (0..2).for_each(|old| world.kill(old));
    world.enrol([(city(WARSAW), city(PARIS))]);
    world.start(2);
    world.run(1);
    world.reboot(1, city(PARIS));
    world.run(1);
    assert_eq!(world.place(1).unwrap().disc.centre, city(WARSAW));
    world.kill(2);
    world.start(0);
    assert_eq!(world.run(2), [2]);
    assert_eq!(world.place(1).unwrap().disc.centre, city(PARIS));
}

#[test]
fn between_equals_both_stop_and_only_its_own_survey_frees_each() {
    let mut world = seasoned(&[PARIS, FRANKFURT]);
    world.machines[0].truth = city(FRANKFURT);
    assert_eq!(world.run(2), [0, 1]);
    world.reboot(0, city(PARIS));
    world.start(1);
    assert_eq!(world.run(3), [0, 1]);
    world.resurvey(&[1], true);
    assert_eq!(world.run(3), [0]);
    assert_eq!(world.place(0), Err(Standing::Contradicted));
    world.resurvey(&[0], true);
    assert_eq!(world.run(3), [0; 0]);
}

#[test]
fn a_machine_that_moves_while_it_runs_stops_within_seconds_with_those_that_it_is_too_near_to() {
    let mut world = seasoned(&[PARIS, FRANKFURT, WARSAW, MADRID, STOCKHOLM]);
    world.machines[3].truth = city(FRANKFURT);
    assert!(world.run(3).contains(&3));
    assert_eq!(world.run(30), [0, 1, 2, 3, 4]);
    // A later survey outweighs a stopped one.
    world.resurvey(&[0, 1, 2, 4], true);
    assert_eq!(world.run(10), [3]);
}

#[test]
fn misplaced_instances_do_not_outvote_their_only_witness_whoever_starts_first() {
    for order in [[0, 1, 2], [2, 0, 1], [0, 2, 1]] {
        let mut world = World::founded(&[MADRID, MADRID, FRANKFURT], 1);
        world.is_sound = false;
        world.machines[..2].iter_mut().for_each(|instance| instance.truth = city(PARIS));
        for machine in order {
            world.start(machine);
            world.run(2);
        }
        assert_eq!(world.run(2), [0, 1, 2], "{order:?}");
    }
}

#[test]
fn two_sites_that_move_at_once_do_not_outvote_their_only_witness() {
    let mut world = seasoned(&[MADRID, STOCKHOLM, FRANKFURT]);
    (world.machines[0].truth, world.machines[1].truth) = ("43.0,0.0".parse().unwrap(), "62.0,21.0".parse().unwrap());
    world.machines[1].delay_us = 30_000;
    assert_eq!(world.run(3), [0, 2]);
    (world.machines[1].truth, world.machines[1].delay_us) = (city(FRANKFURT), 0);
    world.kill(0);
    assert_eq!(world.run(3), [0, 1, 2]);
}

#[test]
fn an_anchor_that_is_not_steady_takes_the_blame_for_its_move_and_for_its_clock() {
    let faults: [fn(&mut Machine); 2] = [|it| it.truth = city(FRANKFURT), |it| it.stutter = 0.2];
    for fault in faults {
        let mut world = seasoned(&[PARIS, FRANKFURT, WARSAW]);
        world.resurvey(&[0], false);
        world.now = world.now + std::time::Duration::from_secs(600);
        world.run(1);
        fault(&mut world.machines[0]);
        assert_eq!(world.run(20), [0]);
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_anchor_that_is_wrongly_stated_steady_stops_no_other_by_its_clock() {
    let mut world = seasoned(&[PARIS, FRANKFURT, WARSAW]);
    world.machines[0].stutter = 0.2;
    let stopped = world.run(20);
    assert!(stopped.contains(&0));
    assert_eq!(stopped, [0], "a known issue");
}

#[test]
fn an_anchor_stops_before_the_directory_knows_and_a_restart_or_the_others_death_clears_nothing() {
    let mut world = seasoned(&[PARIS, FRANKFURT]);
    (world.cut_off, world.machines[0].truth) = ([0, 1].into(), city(FRANKFURT));
    assert_eq!(world.run(2), [0; 0]);
    assert_eq!(world.machines[0].running.as_ref().unwrap().1.doubt(world.now), Some(Standing::Contradicted));
    world.kill(1);
    world.cut_off.clear();
    world.start(0);
    assert_eq!(world.run(1), [0, 1]);
}

#[test]
fn late_word_of_a_conflict_does_not_undo_the_survey_that_mended_it() {
    let mut world = seasoned(&[PARIS, FRANKFURT]);
    (world.cut_off, world.machines[0].truth) = ([1].into(), city(FRANKFURT));
    assert_eq!(world.run(2), [0, 1]);
    world.machines[0].claimed = city(FRANKFURT);
    world.start(0);
    world.resurvey(&[0, 1], true);
    world.cut_off.clear();
    assert_eq!(world.run(3), [0; 0]);
}

#[test]
fn a_new_place_that_the_anchor_does_not_yet_claim_stops_nobody() {
    let mut world = World::of(&[PARIS, PARIS]);
    world.machines[0].claimed = city(WARSAW);
    world.resurvey(&[0], true);
    assert_eq!(world.run(3), [0]);
    assert_eq!(world.place(0), Err(Standing::NeedsSurvey));
    world.reboot(0, city(WARSAW));
    assert_eq!(world.run(2), [0; 0]);
}

/// Short of that, the survey is trusted.
#[test]
fn a_moved_anchor_is_stopped_once_it_answers_sooner_than_light_allows() {
    let is_stopped = ["49.1,3.7", "49.8,7.0"].map(|place| {
        let mut world = seasoned(&[PARIS, FRANKFURT]);
        (world.metres_per_us, world.machines[0].truth) = (70.0, place.parse().unwrap());
        world.run(10).contains(&0)
    });
    assert_eq!(is_stopped, [false, true]);
}

/// One that is stated steady is trusted not to be paused.
#[test]
fn an_anchor_that_is_paused_proves_nothing_false_unless_it_is_stated_steady() {
    let mut world = seasoned(&[PARIS, PARIS]);
    world.call_steady(0, false);
    world.machines[0].stutter = 1.0;
    world.reboot(1, city(WARSAW));
    assert!(world.run(3).contains(&1) || world.radius_km(1) > 1_300);
}
