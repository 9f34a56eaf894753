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
    assert_eq!(upgraded(&[&stops, &[Sleep(0, HOUR_S)]]), [false, true, true]);
    assert!(!upgraded(&[&stops, &[Sleep(0, HOUR_S)], &restarts])[0]);
    assert!(!upgraded(&[&stops, &[Sleep(0, HOUR_S), Wipe(0)]])[0]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_woken_anchor_works_until_its_next_round() {
    let mut model = Model::<Present>::new(1);
    model.undergo(Lose(0, HOUR_S));
    assert!(!model.works_as_surveyed(0), "a known issue");
}
