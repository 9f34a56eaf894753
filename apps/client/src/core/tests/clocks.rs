//! A host that stops all of a virtual machine's clocks.

use std::time::Duration;

use alibi_base::{Stamp, codec};
use alibi_proof::{Reason, Verdict};

use super::growth::travelling;
use super::sim::Sim;
use super::{RTT, ask_twice, working, working_with};
use crate::store::Slot;
use crate::{Expiry, Position, Refusal};

const HOUR: Duration = Duration::from_secs(3600);
const SUSPENDED: Option<Verdict> = Some(Verdict::Unproved(Reason::Suspended));

#[test]
fn a_stop_at_any_moment_of_a_flight_is_unproved_however_long_and_whatever_detour_it_hides() {
    for (seed, stop_ms) in (50..).zip([25, 100, 1_000, 20_000, 170_000, 200_000, 8 * 3_600_000]) {
        for (eighths, back, never_twice) in [(1, false, false), (4, true, false), (7, false, true), (7, true, false)] {
            let mut sim = working_with(seed, |profile| ask_twice(profile, never_twice));
            let stop = Duration::from_millis(stop_ms);
            // The entry's own acknowledgement would give away a detour on a timed leg.
            let detour = if never_twice { Duration::ZERO } else { stop.min(Duration::from_millis(100)) };
            *if back { &mut sim.diversion_back } else { &mut sim.diversion } = detour;
            let caught = sim.offer();
            sim.run(RTT * eighths / 8);
            sim.stop_clocks(stop);
            sim.run(RTT);
            (sim.diversion, sim.diversion_back) = Default::default();
            sim.run_s(10);
            let verdict = sim.history()[&caught].verdict();
            let seen_by_a_relay = never_twice && verdict == Some(Verdict::Unproved(Reason::LegTooSlow));
            assert!(verdict == SUSPENDED || seen_by_a_relay, "{verdict:?} for {stop_ms} ms at {eighths}/8");
            // A reply that waited for the client shows only the start of the stop, and the next one finds the rest.
            assert!(sim.try_one().is_proved() || sim.try_one().is_proved());
        }
    }
}

#[test]
fn a_lone_message_is_checked_as_well() {
    let mut sim = Sim::new(59, |_| {});
    let caught = sim.offer();
    sim.core.close();
    while sim.payload_cells.is_empty() {
        sim.run(Duration::from_millis(1));
    }
    sim.run(RTT / 2);
    sim.stop_clocks(Duration::from_millis(10));
    sim.run_s(2);
    assert_eq!(sim.history()[&caught].verdict(), SUSPENDED);
}

#[test]
fn a_stop_in_a_stream_of_round_trips_costs_only_those_that_are_unsaved() {
    let mut sim = working(60);
    sim.load(10, 20.0);
    let caught = sim.offer();
    sim.run(RTT / 2);
    sim.stop_clocks(Duration::from_millis(8));
    sim.load(10, 20.0);
    sim.run_s(3);
    let trips = sim.history();
    assert_eq!(trips[&caught].verdict(), SUSPENDED);
    // Claims gather for under two seconds, and a stop this short takes three more pairs in turn to show.
    let at = trips[&caught].sent.unwrap().at;
    let is_near = |sent: Stamp| sent < at + 10 * RTT && at < sent + Duration::from_secs(2);
    assert!(trips.values().all(|trip| trip.is_proved() || trip.sent.is_some_and(|sent| is_near(sent.at))));
}

#[test]
fn a_leap_of_her_own_date_withdraws_a_claim_that_no_endpoint_will_see_before_she_stops() {
    let mut sim = working(61);
    sim.core.see_date(100 * HOUR, sim.own_now());
    let caught = sim.offer();
    sim.run(RTT - RTT / 16);
    sim.dead.extend(0..=super::RELAYS);
    sim.stop_clocks(HOUR);
    sim.run_s(1);
    sim.core.see_date(101 * HOUR, sim.own_now());
    sim.run_s(1);
    let id = sim.history()[&caught].sent.unwrap().id;
    sim.dead.clear();
    sim.restart();
    sim.run_s(10);
    assert_eq!(Some(sim.bureau.receipts[&id].1), SUSPENDED);
}

#[test]
fn a_claim_left_unsaved_is_checked_by_the_next_command_on_the_same_boot() {
    for (stop, boot, proved) in [(HOUR, "", false), (Duration::ZERO, "", true), (HOUR, "another", true)] {
        let mut sim = working(67);
        let caught = sim.offer();
        sim.run(RTT - RTT / 16);
        sim.dead.extend(0..=super::RELAYS);
        sim.stop_clocks(stop);
        sim.run_s(5);
        let id = sim.history()[&caught].sent.unwrap().id;
        sim.dead.clear();
        sim.shared.boot = boot.into();
        sim.restart();
        sim.run_s(10);
        assert_eq!(sim.bureau.receipts[&id].1.reason(), (!proved).then_some(Reason::Suspended));
    }
}

/// The mock log panics if one round trip gets two different claims.
#[test]
fn a_claim_that_reached_the_endpoint_before_the_stop_is_not_signed_again() {
    for stop_ms in [20, 100, 5_000] {
        let mut sim = working(68);
        let early = sim.offer();
        sim.run(RTT + RTT / 8);
        let caught = sim.offer();
        sim.run(RTT / 8);
        sim.core.see_date(HOUR, sim.own_now());
        sim.core.see_date(2 * HOUR, sim.own_now());
        sim.run(Duration::ZERO);
        sim.stop_clocks(Duration::from_millis(stop_ms));
        sim.run_s(5);
        let trips = sim.history();
        assert!(trips[&early].is_proved() && trips[&caught].verdict() == SUSPENDED);
    }
}

#[test]
fn jitter_queues_and_changes_of_route_are_never_taken_for_a_stop() {
    for (seed, never_twice) in [(62, false), (63, true)] {
        let mut sim = working_with(seed, |profile| {
            ask_twice(profile, never_twice);
            profile.max_unproved = Some(1_000);
        });
        for (jitter_us, queue_ms) in [(0, 2), (0, 0), (3_000, 0), (0, 3), (500, 0)] {
            (sim.last_mile.1, sim.queue) = (Duration::from_micros(jitter_us), Duration::from_millis(queue_ms));
            sim.load(60, 2.0);
        }
        sim.run_s(10);
        let trips = sim.history();
        assert!(trips.values().filter(|trip| trip.is_proved()).count() > 150);
        assert!(trips.values().all(|trip| trip.verdict() != SUSPENDED && trip.sent.is_some() == trip.saved.is_some()));
    }
}

#[test]
fn her_disc_grows_by_the_endpoints_clock_while_her_own_are_stopped() {
    let mut sim = working_with(64, |profile| profile.position = travelling(0));
    sim.stop_clocks(Duration::from_secs(120));
    assert_eq!(sim.try_one().verdict(), SUSPENDED, "her lease and her disc were older than she knew");
    assert!(sim.try_one().is_proved());
    assert!(sim.core.watch.grown_km() >= Some(15 + 120 * 1_000 / 3_600));

    sim.stop_clocks(8 * HOUR);
    assert!(!sim.try_one().is_proved());
    assert!(matches!(sim.try_one().refused, Some(Refusal::Unconfirmed { within_km: 8_000.. })));
}

/// She confirms her place while her date is `off` from her steady clock, as `alibi confirm` does.
fn confirm(sim: &mut Sim, off: Duration) {
    let date_leads = sim.disk.get(&Slot::DateLeads).map(|leads| codec::decode(leads).unwrap()).unwrap_or_default();
    let (serial, date) = (sim.profile.position.serial + 1, Some(own_date(sim, off)));
    sim.profile.position = Position { serial, date, date_leads, ..travelling(0) };
}

fn own_date(sim: &Sim, off: Duration) -> Duration {
    Duration::from_nanos(sim.own_now().raw_ns) + off
}

fn run_command(sim: &mut Sim, off: Duration) -> Option<Refusal> {
    sim.restart();
    sim.core.see_date(own_date(sim, off), sim.own_now());
    let trip = sim.try_one();
    assert!(trip.is_proved() || trip.sent.is_none());
    trip.refused
}

#[test]
fn a_stop_between_two_commands_shows_and_one_more_confirmation_mends_it() {
    let mut sim = Sim::new(65, |_| {});
    for _ in 0..2 {
        confirm(&mut sim, Duration::ZERO);
        sim.stop_clocks(8 * HOUR);
        for _ in 0..2 {
            let refused = run_command(&mut sim, Duration::ZERO);
            assert!(matches!(refused, Some(Refusal::Unconfirmed { within_km: 8_000.. })), "{refused:?}");
        }
        confirm(&mut sim, Duration::ZERO);
        assert_eq!(run_command(&mut sim, Duration::ZERO), None);
    }
}

#[test]
fn a_date_that_is_ahead_cannot_hide_a_stop() {
    let mut sim = Sim::new(66, |_| {});
    confirm(&mut sim, 9 * HOUR);
    sim.stop_clocks(8 * HOUR);
    assert_eq!(run_command(&mut sim, 9 * HOUR), Some(Refusal::Position(Expiry::WrongDate)));
    confirm(&mut sim, 9 * HOUR);
    assert_eq!(run_command(&mut sim, 9 * HOUR), None);
}
