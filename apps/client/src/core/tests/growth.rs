//! A reporter whose moves the machine cannot see.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_proof::{Policy, Reason, Verdict};
use alibi_protocol::advice::{Answer, Cause};

use super::sim::{LINK, Sim, berlin};
use super::{RTT, working, working_with};
use crate::{Position, Refusal};

pub fn travelling(minutes: u64) -> Position {
    Position { fixed: false, age: Duration::from_secs(60 * minutes), ..berlin(0) }
}

fn sleep(sim: &mut Sim, time: Duration) {
    sim.now.boot_ns += time.as_nanos() as u64;
    sim.now.asleep_ns += time.as_nanos() as u64;
}

#[test]
fn a_growing_disc_costs_no_round_trip_and_no_circuit_while_there_is_room() {
    let mut sim = working_with(40, |profile| profile.position = travelling(0));
    sim.load(150, 10.0);
    sim.run_s(3);
    let trips = sim.history();
    assert!(trips.values().all(|trip| trip.is_proved()));
    assert_eq!(trips.values().map(|trip| trip.sent.unwrap().relays).collect::<BTreeSet<_>>().len(), 1);
    let radii: BTreeSet<_> = sim.bureau.contexts.values().map(|context| context.client.radius_m / 1000).collect();
    assert_eq!(radii, [25, 35, 45, 55, 65].into());
}

#[test]
fn she_is_never_proved_once_she_could_have_reached_the_country_and_is_told_to_confirm() {
    let mut sim = Sim::new(41, |profile| profile.position = travelling(8 * 60));
    let trip = sim.try_one();
    assert!(trip.sent.is_none() && matches!(trip.refused, Some(Refusal::Unconfirmed { within_km: 8_000.. })));
    sim.core.confirm_position(Position { serial: 1, ..travelling(0) }, sim.now, &mut sim.shared);
    assert!(sim.try_one().is_proved());
}

#[test]
fn confirming_is_not_advised_when_it_would_change_nothing() {
    let never_germany = Policy::new(["DE".parse().unwrap()], false);
    let mut sim = Sim::new(42, |profile| (profile.position, profile.policy) = (travelling(60), never_germany));
    assert!(matches!(sim.try_one().refused, Some(cause) if !matches!(cause, Refusal::Unconfirmed { .. })));
}

#[test]
fn a_miss_that_her_disc_cannot_explain_keeps_its_cause() {
    for (by_us, advised) in [(500, true), (30_000, false)] {
        let mut sim = Sim::new(43, |profile| profile.position = travelling(5));
        sim.bureau.instead = Some(Answer::Refused(Cause::TooSlow { by_us }.into()));
        assert_eq!(matches!(sim.try_one().refused.unwrap(), Refusal::Unconfirmed { .. }), advised);
    }
}

#[test]
fn hours_of_short_sleeps_add_up() {
    let mut sim = working_with(43, |profile| profile.position = travelling(0));
    for _ in 0..120 {
        sleep(&mut sim, Duration::from_secs(240));
        sim.run(LINK);
    }
    assert!(sim.try_one().sent.is_none());
}

#[test]
fn a_reply_is_judged_by_the_disc_of_the_moment_when_it_came() {
    let date = Duration::from_secs(1000);
    let mut sim = working_with(44, |profile| profile.position = Position { date: Some(date), ..travelling(0) });
    let caught = sim.offer();
    sim.run(RTT - LINK / 2);
    sim.core.see_date(date + Duration::from_secs(8 * 3600), sim.now);
    sim.run_s(5);
    assert!(matches!(sim.history()[&caught].saved, Some((_, Verdict::Unproved(_)))));
}

#[test]
fn the_shortest_suspend_in_flight_is_unproved_even_if_a_slew_cancels_it() {
    let mut sim = working(45);
    let caught = sim.offer();
    sim.run(RTT / 2);
    sim.now.asleep_ns += 500_000;
    assert!(sim.try_one().is_proved());
    assert_eq!(sim.history()[&caught].verdict(), Some(Verdict::Unproved(Reason::Suspended)));
}
