mod model;
mod released;
mod search;

use model::{ANCHORS, Event, Event::*, Model, Present, REPLICAS};

const HOUR_S: u32 = 3_600;

fn each(event: fn(usize) -> Event, count: usize) -> Vec<Event> {
    (0..count).map(event).collect()
}

/// Which anchors work under their surveys in the end.
fn surveyed_after(model: &mut Model<Present>, events: &[&[Event]]) -> [bool; ANCHORS] {
    events.concat().into_iter().chain([Rounds(30)]).for_each(|event| assert_eq!(model.undergo(event), None));
    std::array::from_fn(|anchor| model.works_as_surveyed(anchor))
}

fn surveyed(events: &[&[Event]]) -> [bool; ANCHORS] {
    surveyed_after(&mut Model::new(1), events)
}

#[test]
fn restarts_reboots_and_replacements_of_replicas_need_no_operator() {
    let (stops, starts) = (each(Stop, ANCHORS), each(Start, ANCHORS));
    let in_turn = |event: fn(usize) -> Event| Vec::from_iter((0..REPLICAS).flat_map(|it| [event(it), Rounds(2)]));
    for event in [Restart, Reboot, Replace] {
        assert_eq!(surveyed(&[&in_turn(event)]), [true; ANCHORS]);
        assert_eq!(surveyed(&[&each(Cut, REPLICAS), &[Wait(HOUR_S)], &each(event, REPLICAS)]), [true; ANCHORS]);
        assert_eq!(surveyed(&[&[Stop(0), Wait(HOUR_S)], &in_turn(event), &[Start(0)]]), [true; ANCHORS]);
        assert_eq!(surveyed(&[&stops, &[Wait(HOUR_S)], &each(event, REPLICAS), &starts]), [true; ANCHORS]);
    }
}

#[test]
fn nor_does_a_lost_old_or_damaged_file_or_a_dead_replica() {
    for fault in [Wipe(0), Damage(0), PutBack(0), Cut(0)] {
        let before = [Copy(0), Reboot(0), Rounds(3), Reboot(1), Rounds(3), Reboot(2), Rounds(3)];
        assert_eq!(surveyed(&[&before, &[Stop(0), fault, Wait(HOUR_S), Start(0)]]), [true; ANCHORS]);
    }
}

#[test]
fn replicas_whose_clocks_jump_one_at_a_time_end_no_survey() {
    for by_s in [-600, 600] {
        let jumps = Vec::from_iter((0..REPLICAS).flat_map(|replica| [Jump(replica, by_s), Rounds(2)]));
        assert_eq!(surveyed(&[&jumps]), [true; ANCHORS]);
    }
}

#[test]
fn drift_ends_no_survey_but_a_long_absence_excuses_no_sleep() {
    let away = |days: u32, gain_s| {
        let gains = Vec::from_iter((0..REPLICAS).map(|replica| Jump(replica, gain_s)));
        surveyed(&[&each(Stop, ANCHORS), &[Wait(days * 24 * HOUR_S)], &gains, &[Start(0)]])[0]
    };
    assert_eq!([away(1, 35), away(30, 55), away(30, 65)], [true, true, false]);
}

#[test]
fn only_the_sleeper_loses_its_survey_whatever_becomes_of_the_replicas() {
    for event in [Restart, Reboot, Replace] {
        let [first, ..] = surveyed(&[&[Stop(0), Sleep(0, HOUR_S)], &each(event, REPLICAS), &[Start(0)]]);
        assert!(!first);
    }
    assert_eq!(surveyed(&[&[Sleep(0, 7)]]), [false, true, true]);
}

#[test]
fn clocks_that_slept_along_with_an_anchor_do_not_keep_its_survey() {
    let (sleep, along) = ([Stop(0), Sleep(0, HOUR_S)], Jump(0, -(HOUR_S as i32)));
    assert!(!surveyed(&[&sleep, &[along, Cut(1), Start(0)]])[0]);
    assert!(!surveyed(&[&sleep, &[along, Reboot(1), Cut(2), Start(0)]])[0]);
    // A second anchor has slept as long, every replica has rebooted, and the third anchor is silent.
    let both = [Stop(0), Stop(1), Stop(2), Sleep(0, HOUR_S), Lose(1, HOUR_S)];
    assert_eq!(surveyed(&[&both, &each(Reboot, REPLICAS), &[Start(0), Start(1)]]), [false; ANCHORS]);
    // The only replica that has not rebooted is on its own machine.
    let mut model = Model::with_a_replica_on_the_first_anchors_machine(1);
    assert!(!surveyed_after(&mut model, &[&[Stop(1), Stop(2)], &sleep, &[along, Reboot(1), Reboot(2), Start(0)]])[0]);
}

#[test]
fn nor_do_those_of_fellow_sleepers_while_another_machine_cannot_rule_the_sleep_out() {
    let in_turn = Vec::from_iter((0..REPLICAS).flat_map(|it| [Reboot(it), Rounds(5)]));
    for late in [vec![], each(Restart, REPLICAS)] {
        let two_anchors: [&[_]; 5] = [&[Doze(0b011, 0, HOUR_S)], &in_turn, &[PowerCycle(2), Rounds(5)], &late, &[Wake]];
        assert_eq!(surveyed(&two_anchors), [false; ANCHORS]);
        let with_a_replica =
            [Doze(0b001, 0b001, HOUR_S), Reboot(1), Reboot(2), PowerCycle(1), PowerCycle(2), Rounds(9)];
        assert_eq!(surveyed(&[&with_a_replica, &late, &[Wake]]), [false; ANCHORS]);
    }
    // Two replicas have slept along, and the third shows it.
    for anchors in [0b001, 0b011] {
        assert!(!surveyed(&[&[Doze(anchors, 0b011, HOUR_S), Rounds(3), Wake]])[0]);
    }
}

#[test]
fn an_hour_that_no_clock_counted_shows_even_if_the_replicas_restarted_in_it() {
    // Every anchor sleeps, so that only the replicas can show it. One of them stops the anchors, and two end the surveys.
    for event in [Mend, Restart, Reboot, Replace] {
        let (mut model, hour) = (Model::<Present>::new(1), [Wait(HOUR_S), Wake]);
        let events = [&[Doze(0b111, 0, 0)][..], &each(event, REPLICAS), &hour, &[Cut(1), Cut(2), Rounds(1)]].concat();
        events.into_iter().for_each(|event| assert_eq!(model.undergo(event), None));
        assert!((0..ANCHORS).all(|anchor| !model.works_as_surveyed(anchor)));
        assert_eq!(surveyed_after(&mut model, &[&[Mend(1), Rounds(1)], &each(Reboot, REPLICAS)]), [false; ANCHORS]);
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_uncounted_sleep_of_the_directory_ends_sound_surveys() {
    assert_eq!(surveyed(&[&[Doze(0, 0b111, 12), Wake]]), [true; ANCHORS], "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_reboot_of_the_directory_ends_sound_surveys_if_an_anchor_is_down() {
    assert_eq!(surveyed(&[&[Stop(2)], &each(Reboot, REPLICAS)]), [true, true, false], "a known issue");
}

#[test]
fn an_anchor_stops_at_the_first_accusation_even_if_no_other_replica_answers() {
    let mut model = Model::<Present>::new(1);
    [Cut(1), Cut(2), Sleep(0, HOUR_S), Rounds(1)].into_iter().for_each(|event| _ = model.undergo(event));
    assert_eq!([0, 1].map(|anchor| model.works_as_surveyed(anchor)), [false, true]);
}

#[test]
fn an_upgrade_keeps_each_survey_that_the_earlier_releases_readings_bear_out() {
    let upgraded = |events: &[&[Event]]| {
        let mut model = Model::<released::Released>::new(1);
        events.concat().into_iter().for_each(|event| _ = model.undergo(event));
        surveyed_after(&mut model.upgraded(), &[&each(Start, ANCHORS)])
    };
    let (stops, restarts) = (each(Stop, ANCHORS), each(Restart, REPLICAS));
    assert_eq!(upgraded(&[&restarts, &[Rounds(1)], &stops]), [true; ANCHORS]);
    assert_eq!(upgraded(&[&stops, &restarts]), [true; ANCHORS]);
    // The first anchor has read only one of the new processes.
    assert_eq!(upgraded(&[&[Restart(0), Rounds(1), Stop(0)], &restarts[1..], &[Rounds(1)], &stops]), [true; ANCHORS]);
    // That one has slept along, and the uptimes of the others show it.
    assert!(!upgraded(&[&stops, &[Doze(0b001, 0b001, 0)], &restarts[1..], &[Wait(HOUR_S), Wake]])[0]);
    assert_eq!(upgraded(&[&stops, &[Sleep(0, HOUR_S)]]), [false, true, true]);
    assert!(!upgraded(&[&stops, &[Sleep(0, HOUR_S)], &restarts])[0]);
    assert!(!upgraded(&[&stops, &[Sleep(0, HOUR_S), Wipe(0)]])[0]);
}

#[test]
fn a_quick_upgrade_keeps_the_survey_of_an_anchor_that_followed_a_new_replica_until_just_before() {
    // No other anchor has read both the old processes and the new. The first is upgraded alone.
    let is_kept = |before: &[Event], after: &[Event]| {
        let mut model = Model::<released::Released>::new(1);
        let upgrade = [before, &each(Restart, REPLICAS), after, &[Stop(0), Rounds(1)]].concat();
        upgrade.into_iter().for_each(|event| _ = model.undergo(event));
        let mut model = model.upgraded();
        // They show nothing of the sleeps, so the replicas must.
        model.fit_counters();
        let alone = surveyed_after(&mut model, &[&[Start(0)]])[0];
        assert_eq!(surveyed_after(&mut model, &[&each(Start, ANCHORS)]), [alone, true, true]);
        alone
    };
    assert!(is_kept(&[], &[Wait(6), Follow(1)]));
    assert!(!is_kept(&[], &[Wait(6)]));
    assert!(!is_kept(&[Stop(0), Sleep(0, HOUR_S)], &[Follow(1)]));
    // Its last reading is old enough to excuse the replicas' uptimes.
    assert!(!is_kept(&[Wait(800)], &[Follow(1), Sleep(0, 10)]));
    assert!(!is_kept(&[Wait(800)], &[Sleep(0, 600), Follow(1)]));
    // Here they show a sleep that ended just before its call.
    assert!(!is_kept(&[], &[Sleep(0, 15), Follow(1)]));
}

#[test]
fn an_upgrade_for_which_the_directory_was_down_a_while_ends_only_a_sleepers_survey() {
    let mut model = Model::<released::Released>::new(1);
    let events = [&[Wait(30)][..], &each(Restart, REPLICAS), &[Rounds(1)], &each(Stop, ANCHORS), &[Sleep(0, 7)]];
    events.concat().into_iter().for_each(|event| _ = model.undergo(event));
    let mut model = model.upgraded_after_asking_for(30_000);
    assert_eq!(surveyed_after(&mut model, &[&each(Start, ANCHORS)]), [false, true, true]);
}

/// The first anchor sleeps until the replicas have restarted, and 0.9.0 then runs on there until its upgrade.
fn misses_a_sleep_before_the_upgrade(mut model: Model<released::Released>, awake: Event) -> bool {
    let events = [&[Sleep(0, HOUR_S)][..], &each(Restart, REPLICAS), &[awake], &each(Stop, ANCHORS)];
    events.concat().into_iter().for_each(|event| _ = model.undergo(event));
    let mut model = model.upgraded();
    each(Start, ANCHORS).into_iter().chain([Rounds(30)]).any(|event| model.undergo(event).is_some())
}

#[test]
fn a_counter_shows_the_sleep_that_the_earlier_release_missed_and_no_call_counts_without_one() {
    assert!(!misses_a_sleep_before_the_upgrade(Model::with_counters(1), Follow(1)));
    assert!(!misses_a_sleep_before_the_upgrade(Model::with_counters(1), Rounds(2)));
    assert!(!misses_a_sleep_before_the_upgrade(Model::new(1), Follow(1)));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_sleep_that_the_earlier_release_missed_shows_with_no_counter() {
    assert!(!misses_a_sleep_before_the_upgrade(Model::new(1), Rounds(2)), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_quick_upgrade_keeps_a_survey_with_no_counter() {
    let mut model = Model::<released::Released>::new(1);
    let upgrade = [&each(Restart, REPLICAS)[..], &[Wait(6), Follow(1), Stop(0), Rounds(1)]].concat();
    upgrade.into_iter().for_each(|event| _ = model.undergo(event));
    assert!(surveyed_after(&mut model.upgraded(), &[&[Start(0)]])[0], "a known issue");
}

#[test]
fn one_voucher_no_longer_suffices_once_an_upgraded_anchor_has_its_own_ties() {
    let mut model = Model::<released::Released>::new(1);
    each(Stop, ANCHORS).into_iter().for_each(|event| _ = model.undergo(event));
    let mut model = model.upgraded();
    assert_eq!(surveyed_after(&mut model, &[&each(Start, ANCHORS)]), [true; ANCHORS]);
    let along = [Doze(0b001, 0b001, HOUR_S), Reboot(1), Reboot(2), PowerCycle(1), PowerCycle(2), Rounds(9), Wake];
    assert_eq!(surveyed_after(&mut model, &[&along]), [false; ANCHORS]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_woken_anchor_with_no_counter_works_until_its_next_round() {
    let mut model = Model::<Present>::new(1);
    model.undergo(Lose(0, HOUR_S));
    assert!(!model.works_as_surveyed(0), "a known issue");
}

/// The whole network sleeps. Or most replicas do, and the last reboots. Or every anchor does, and the replicas reboot.
fn sleeps_that_no_other_machine_shows() -> [Vec<Event>; 3] {
    [
        vec![Doze(0b111, 0b111, HOUR_S), Wake],
        vec![Stop(1), Stop(2), Doze(0b001, 0b011, HOUR_S), Wake, Reboot(2)],
        [vec![Doze(0b111, 0, HOUR_S), Wake], each(Reboot, REPLICAS)].concat(),
    ]
}

#[test]
fn a_counter_shows_the_sleeps_that_no_other_machine_does_and_ends_no_sound_survey() {
    let (stops, starts) = (each(Stop, ANCHORS), each(Start, ANCHORS));
    for sleep in sleeps_that_no_other_machine_shows() {
        assert!(!surveyed_after(&mut Model::with_counters(1), &[&sleep])[0]);
        assert!(
            !surveyed_after(&mut Model::with_counters(1), &[&[Copy(0), Stop(0)], &sleep, &[PutBack(0), Start(0)]])[0]
        );
    }
    let outage: [&[_]; 4] = [&stops, &[Wait(HOUR_S)], &each(Reboot, REPLICAS), &starts];
    assert_eq!(surveyed_after(&mut Model::with_counters(1), &outage), [true; ANCHORS]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_shared_sleep_shows_on_a_machine_with_no_counter() {
    let is_missed = |sleep: Vec<Event>| {
        let mut model = Model::<Present>::new(1);
        sleep.into_iter().chain([Rounds(30)]).any(|event| model.undergo(event).is_some())
    };
    let missed = sleeps_that_no_other_machine_shows().map(is_missed);
    assert_eq!(missed, [false; 3], "a known issue");
}
