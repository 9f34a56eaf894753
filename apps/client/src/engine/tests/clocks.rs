//! A host that stops all of a virtual machine's clocks, at either end.

use std::time::Duration;

use alibi_base::{Stamp, codec};
use alibi_proof::{Disc, Reason, Verdict};
use alibi_records::snapshot::Kind;

use super::growth::travelling;
use super::history::Trip;
use super::sim::{CLIENT, Detour, ENDPOINT, LANDMARK, LINK, Sim, place};
use super::{RELAYS, RTT, ask_twice, working, working_with};
use crate::confirmation::sightings::{Reading, Sighting};
use crate::platform::store::Slot;
use crate::{Event, Expiry, Position, Refusal};

const HOUR: Duration = Duration::from_secs(3600);
const SUSPENDED: Option<Verdict> = Some(Verdict::Unproved(Reason::Suspended));
/// Long enough to reach China, and for a leg to reach the other end's country.
const FAR: Duration = Duration::from_millis(70);
const STOPS: [fn(&mut Sim, Duration); 2] = [Sim::stop_clocks, Sim::stop_endpoints_clocks];

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// Delays what a node sends, or else what it is sent. A `lasting` detour is a change of route, and takes every packet.
fn detour(node: usize, outward: bool, lasting: bool, by: Duration) -> Detour {
    Box::new(move |from, to, is_payload| {
        Some(by * u32::from((lasting || is_payload) && node == if outward { from } else { to }))
    })
}

fn straighten(sim: &mut Sim) {
    sim.detour = detour(CLIENT, true, false, Duration::ZERO);
}

fn is_unproved(trip: &Trip) -> bool {
    trip.verdict().is_some_and(|verdict| !verdict.is_proved())
}

/// Offers a round trip, and returns its tag as it leaves.
fn leave(sim: &mut Sim) -> u64 {
    let tag = sim.offer();
    sim.run(Duration::ZERO);
    while !sim.payload_cells.iter().any(|&(_, sent)| sent == tag) {
        sim.run(ms(1));
    }
    tag
}

/// Each detour's time passes while one end's clocks stand still, from each moment of the flight in turn.
#[test]
fn no_stop_of_either_end_hides_a_detour_at_any_moment_whichever_way_it_goes_and_however_long_it_lasts() {
    let ways = [(false, CLIENT), (true, CLIENT), (true, ENDPOINT)];
    for (seed, (never_twice, node)) in (50..).zip(ways) {
        for (outward, lasting) in [(true, false), (false, false), (true, true), (false, true)] {
            for (stop, links) in STOPS.into_iter().flat_map(|stop| (0..14).map(move |links| (stop, links))) {
                let mut sim = working_with(seed, |profile| ask_twice(profile, never_twice));
                if never_twice {
                    // Under never-twice alone, only the legs are judged.
                    sim.profile.policy.never.clear();
                    sim.restart();
                    assert!(sim.try_one().is_proved());
                }
                let caught = leave(&mut sim);
                sim.detour = detour(node, outward, lasting, FAR);
                // The request's first link is already behind it.
                let caught = if node == CLIENT && outward { leave(&mut sim) } else { caught };
                sim.run(LINK * links + LINK / 2);
                stop(&mut sim, FAR);
                sim.run_s(8);
                let trip = &sim.history()[&caught];
                assert!(is_unproved(trip), "{:?}", (never_twice, node, outward, lasting, links));
            }
        }
    }
}

#[test]
fn a_stop_at_any_moment_of_a_flight_is_unproved_however_long_and_whatever_detour_it_hides() {
    for (seed, stop_ms) in (50..).zip([25, 100, 1_000, 20_000, 170_000, 200_000, 8 * 3_600_000]) {
        for (eighths, back, never_twice) in [(1, false, false), (4, true, false), (7, false, true), (7, true, false)] {
            let mut sim = working_with(seed, |profile| ask_twice(profile, never_twice));
            // The entry's own acknowledgement would give away a detour on a timed leg.
            let detour = if never_twice { Duration::ZERO } else { ms(stop_ms.min(100)) };
            *if back { &mut sim.diversion_back } else { &mut sim.diversion } = detour;
            let caught = leave(&mut sim);
            sim.run(RTT * eighths / 8);
            sim.stop_clocks(ms(stop_ms));
            sim.run(RTT);
            (sim.diversion, sim.diversion_back) = Default::default();
            sim.run_s(10);
            let (claim, verdict) = sim.bureau.receipts[&sim.history()[&caught].sent.unwrap().id];
            let reason = verdict.reason();
            let is_named = match reason {
                Some(Reason::Suspended) => true,
                // A relay saw it, or delay could mimic it.
                Some(Reason::LegTooSlow) => never_twice,
                Some(Reason::TooSlow) => stop_ms == 25,
                // The circuit is gone, so no clock can tell.
                Some(Reason::TimedOut) => stop_ms >= 200_000,
                // The shortest detour is within the limit, and must then count in full.
                None => stop_ms == 25 && claim.measured.unwrap().rtt_us > (RTT + ms(25)).as_micros() as u32,
                _ => false,
            };
            assert!(is_named, "{reason:?} for {stop_ms} ms at {eighths}/8");
            assert!(sim.try_one().is_proved() || sim.try_one().is_proved());
        }
    }
}

#[test]
fn a_stop_that_is_too_short_to_hide_a_detour_counts_in_full_in_the_signed_time() {
    for (stop_ms, lone) in [(4, true), (4, false), (10, true), (10, false)] {
        let mut sim = if lone { Sim::new(59, |_| {}) } else { working(59) };
        sim.diversion_back = ms(stop_ms);
        let caught = leave(&mut sim);
        if lone {
            sim.core.close();
        }
        sim.run(RTT / 2);
        sim.stop_clocks(ms(stop_ms));
        sim.run_s(4);
        let (claim, verdict) = sim.bureau.receipts[&sim.history()[&caught].sent.unwrap().id];
        assert!(verdict.is_proved() && claim.measured.unwrap().rtt_us > (RTT + ms(stop_ms)).as_micros() as u32);
    }
}

#[test]
fn a_stop_that_was_seen_does_not_hide_the_next() {
    for stop_ms in [65, 75, 200] {
        let mut sim = working_with(61, |profile| profile.max_unproved = Some(100));
        sim.stop_clocks(ms(200));
        leave(&mut sim);
        sim.run(RTT + LINK);
        sim.diversion = FAR;
        let caught = leave(&mut sim);
        sim.run(LINK);
        sim.stop_clocks(ms(stop_ms));
        sim.run_s(8);
        assert!(is_unproved(&sim.history()[&caught]), "{stop_ms}");
    }
}

#[test]
fn a_stop_in_a_stream_of_round_trips_costs_only_those_around_it() {
    for stop_ms in [8, 500] {
        let mut sim = working(60);
        sim.load(10, 20.0);
        sim.diversion = ms(8);
        let caught = leave(&mut sim);
        sim.diversion = Duration::ZERO;
        sim.run(RTT / 2);
        let at = sim.own_now();
        sim.stop_clocks(ms(stop_ms));
        sim.load(10, 20.0);
        sim.run_s(3);
        let trips = sim.history();
        let (claim, verdict) = sim.bureau.receipts[&trips[&caught].sent.unwrap().id];
        let counts_in_full = claim.measured.is_ok_and(|timings| timings.rtt_us > (RTT + ms(8)).as_micros() as u32);
        assert!(Some(verdict) == SUSPENDED || stop_ms == 8 && counts_in_full, "{claim:?}");
        let is_near = |sent: Stamp| sent < at + 2 * RTT && at < sent + ms(300);
        assert!(trips.values().all(|trip| trip.is_proved() || trip.sent.is_some_and(|sent| is_near(sent.at))));
    }
}

#[test]
fn neither_a_nap_nor_a_late_lease_while_she_is_idle_costs_a_proof() {
    for never_twice in [false, true] {
        let mut sim = working_with(80, |profile| ask_twice(profile, never_twice));
        sim.load(1, 5.0);
        sim.run_s(3);
        // Her raw clock alone misses a sleep.
        sim.nap(ms(2_000));
        sim.load(3, 3.0);
        sim.run_s(3);
        // A renewal is all that passes meanwhile.
        sim.detour = detour(CLIENT, false, true, FAR);
        sim.run_s(20);
        straighten(&mut sim);
        sim.load(2, 3.0);
        sim.run_s(4);
        let verdicts = Vec::from_iter(sim.history().values().map(Trip::verdict));
        assert!(verdicts.iter().all(|verdict| verdict.is_some_and(Verdict::is_proved)), "{never_twice}: {verdicts:?}");
    }
}

/// Whatever her own date does, and whichever command sends the claim, on whichever boot.
#[test]
fn a_round_trip_that_no_endpoint_bears_out_is_unproved() {
    for (date_set_right, boot) in [(false, ""), (true, ""), (false, "another")] {
        let mut sim = working(67);
        sim.core.see_date(100 * HOUR, sim.own_now());
        let caught = leave(&mut sim);
        sim.run(RTT - RTT / 16);
        sim.dead.extend(0..=RELAYS);
        sim.stop_clocks(HOUR);
        sim.run_s(1);
        sim.core.see_date(100 * HOUR + ms(1_000), sim.own_now());
        sim.core.see_date(100 * HOUR + ms(1_000) + HOUR * u32::from(date_set_right), sim.own_now());
        sim.core.abandon();
        sim.run_s(1);
        let trip = sim.history()[&caught].clone();
        sim.dead.clear();
        sim.shared.boot = boot.into();
        sim.restart();
        sim.run_s(10);
        assert!(trip.replied.is_some() && !sim.bureau.receipts[&trip.sent.unwrap().id].1.is_proved());
    }
}

/// The mock log panics if one round trip gets two different claims.
#[test]
fn a_verdict_is_signed_once_whatever_her_clocks_do_after_it() {
    for stop_ms in [0, 20, 100, 5_000] {
        let mut sim = working(68);
        sim.core.see_date(HOUR, sim.own_now());
        let (early, receipts) = (leave(&mut sim), sim.bureau.receipts.len());
        while sim.bureau.receipts.len() == receipts {
            sim.run(ms(1));
        }
        sim.detour = Box::new(|_, to, _| (to != CLIENT).then_some(Duration::ZERO));
        sim.stop_clocks(ms(stop_ms));
        sim.core.see_date(2 * HOUR, sim.own_now());
        sim.run(ms(200));
        straighten(&mut sim);
        sim.run_s(10);
        assert!(sim.history()[&early].is_proved() && sim.try_one().is_proved());
    }
}

#[test]
fn neither_a_leap_of_her_date_nor_delay_that_changes_sides_costs_a_proof() {
    let mut sim = working(69);
    for round in 0..6 {
        sim.detour = detour(CLIENT, round % 2 == 0, true, ms(10));
        sim.load(3, 10.0);
        sim.core.see_date(HOUR * round, sim.own_now());
    }
    sim.run_s(5);
    assert!(sim.history().values().all(Trip::is_proved));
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
fn a_stop_of_the_endpoint_does_not_prolong_a_lease() {
    for (idle_s, stop_s) in [(1, 14), (1, 3), (5, 9)] {
        let mut sim = working(70);
        sim.load(1, 2.0);
        let cut = sim.now;
        sim.bureau.cut_off_since = Some(cut);
        sim.run_s(idle_s);
        sim.stop_endpoints_clocks(Duration::from_secs(stop_s));
        sim.load(45, 2.0);
        sim.run_s(15);
        let last =
            sim.history().values().filter(|trip| trip.is_proved()).filter_map(|trip| trip.replied).max().unwrap();
        assert!((20..30).contains(&last.at_most_since(cut).as_secs()), "{:?}", last.at_most_since(cut));
    }
}

#[test]
fn a_stop_at_any_moment_before_her_first_message_does_not_prolong_her_lease() {
    // A circuit that is being built outlasts this one.
    for links in 0..40 {
        let mut sim = Sim::new(71, |_| {});
        sim.offer();
        sim.run(LINK * links);
        let cut = sim.now;
        sim.bureau.cut_off_since = Some(cut);
        sim.stop_clocks(Duration::from_secs(27));
        sim.run_s(4);
        assert!(!sim.try_one().is_proved(), "{links}");
    }
    for links in 0..40 {
        let mut sim = Sim::new(71, |_| {});
        let tag = sim.offer();
        sim.run(LINK * links);
        sim.bureau.snapshot += 1;
        sim.stop_clocks(Duration::from_secs(45));
        sim.run_s(14);
        let trip = &sim.history()[&tag];
        let is_over = trip.replied.is_some_and(|at| at <= Stamp::default() + Duration::from_secs(1000) + LINK * links);
        assert!(is_over || !trip.is_proved() || trip.sent.unwrap().snapshot == 11, "{links}");
        assert!(sim.try_one().is_proved());
    }
}

#[test]
fn a_session_opens_again_before_payload_leaves_after_a_stop_of_days() {
    for date_set_right in [false, true] {
        let mut sim = working(72);
        sim.core.see_date(HOUR, sim.own_now());
        sim.stop_clocks(72 * HOUR);
        sim.bureau.log_down = true;
        if date_set_right {
            sim.core.see_date(73 * HOUR, sim.own_now());
        } else {
            // Her lease's renewal shows that the circuit is gone.
            sim.run_s(30);
        }
        assert!(matches!(sim.try_one().refused, Some(Refusal::NotOpened(_))));
        sim.bureau.log_down = false;
        assert!(sim.try_one().is_proved() && sim.bureau.openings.values().eq([&1]));
    }
}

#[test]
fn claims_that_she_withdraws_are_counted_at_once() {
    let mut sim = working_with(73, |profile| (profile.max_unproved, profile.stop_after) = (Some(0), Some(1)));
    sim.bureau.log_down = true;
    sim.load(1, 10.0);
    sim.run(ms(400));
    let (told, cells) = (sim.events.len(), sim.payload_cells.len());
    let moved = Position { disc: alibi_proof::Disc::coarse(super::place("52.40,13.06")).into(), ..super::berlin(1) };
    sim.core.confirm_position(moved, sim.own_now(), &mut sim.shared);
    sim.load(5, 10.0);
    assert!(sim.events[told..].iter().any(|(_, event)| matches!(event, Event::Counted { .. })));
    assert_eq!(sim.payload_cells.len(), cells);
}

#[test]
fn payload_waits_while_a_withheld_ack_may_yet_pass_the_count() {
    let mut sim = working_with(74, |profile| {
        ask_twice(profile, true);
        (profile.max_unproved, profile.stop_after) = (Some(0), Some(1));
    });
    let (mut is_owed, cells) = (false, sim.payload_cells.len());
    sim.detour = Box::new(move |from, to, is_payload| {
        is_owed |= from == CLIENT && is_payload;
        (to != CLIENT || is_payload || !std::mem::take(&mut is_owed)).then_some(Duration::ZERO)
    });
    for _ in 0..20 {
        sim.offer();
        sim.run(ms(60));
    }
    assert!(sim.payload_cells.len() <= cells + 3, "an ack is overdue one time-out after the reply");
}

#[test]
fn the_rest_of_a_request_waits_once_the_lease_has_run_out() {
    let mut sim = working(81);
    sim.load(1, 2.0);
    sim.bureau.cut_off_since = Some(sim.now);
    sim.core.set_pace(ms(60));
    sim.load(26, 2.0);
    sim.request_bytes = 60_000;
    sim.offer();
    sim.run(ms(2_100));
    let cells = sim.payload_cells.len();
    sim.run_s(2);
    assert!(sim.history().values().last().unwrap().sent.is_some() && sim.payload_cells.len() == cells);
}

#[test]
fn the_rest_of_a_request_waits_while_its_circuit_is_unfit() {
    let mut sim = working(75);
    sim.core.set_pace(ms(20));
    sim.diversion = ms(35);
    sim.offer();
    sim.run(LINK);
    (sim.diversion, sim.request_bytes) = (Duration::ZERO, 60_000);
    sim.offer();
    // The late reply leaves the circuit unfit, and its probes are lost.
    sim.run(RTT + ms(35) - LINK - LINK / 2);
    sim.detour = Box::new(|from, _, is_payload| (from != CLIENT || is_payload).then_some(Duration::ZERO));
    sim.run(LINK);
    let cells = sim.payload_cells.len();
    sim.run(ms(200));
    assert!(cells < 60 && sim.payload_cells.len() == cells, "{cells}, and then {}", sim.payload_cells.len());
}

#[test]
fn an_earlier_stop_of_the_endpoint_does_not_hide_hers() {
    for stop_ms in [15, 300] {
        let mut sim = working_with(79, |profile| profile.max_unproved = Some(100));
        sim.load(1, 5.0);
        sim.run_s(3);
        sim.stop_endpoints_clocks(ms(stop_ms));
        for _ in 0..3 {
            leave(&mut sim);
            sim.run_s(1);
        }
        sim.diversion = ms(35);
        let caught = leave(&mut sim);
        sim.run(LINK);
        sim.stop_clocks(ms(35));
        sim.run_s(8);
        assert!(is_unproved(&sim.history()[&caught]), "{stop_ms}");
    }
}

/// A never-twice client whose circuits have had this `reserve` from the start. It is `None` if that has her refused.
fn with_delay_in_reserve(seed: u64, reserve: Detour) -> Option<Sim> {
    let mut sim = Sim::new(seed, |profile| {
        ask_twice(profile, true);
        profile.policy.never.clear();
    });
    sim.detour = reserve;
    let first = sim.try_one();
    assert!(first.is_proved() || first.sent.is_none());
    first.is_proved().then_some(sim)
}

/// Diverts her next request on the entry leg, and stops her clocks for as long.
fn assert_a_stop_hides_nothing_on_the_leg(mut sim: Sim, by: Duration) {
    sim.diversion = by;
    let caught = leave(&mut sim);
    sim.run(LINK);
    sim.stop_clocks(by);
    sim.run_s(8);
    let (claim, verdict) = sim.bureau.receipts[&sim.history()[&caught].sent.unwrap().id];
    let true_us = (2 * LINK + by).as_micros() as u32;
    assert!(!verdict.is_proved() || claim.measured.unwrap().entry_rtt_us >= Some(true_us), "{claim:?}");
}

#[test]
fn a_short_stop_of_the_endpoint_counts_in_full_on_its_leg() {
    for links in 0..14 {
        let mut sim = working_with(82, |profile| ask_twice(profile, true));
        let caught = leave(&mut sim);
        sim.detour = detour(ENDPOINT, true, false, ms(1));
        sim.run(LINK * links + LINK / 2);
        sim.stop_endpoints_clocks(ms(1));
        sim.run_s(8);
        let (claim, _) = sim.bureau.receipts[&sim.history()[&caught].sent.unwrap().id];
        assert!(
            claim.measured.unwrap().exit_rtt_us >= Some((2 * LINK + ms(1)).as_micros() as u32),
            "{links}: {claim:?}"
        );
    }
}

/// The way back has always had delay to spare, and one cell that answers no question comes without it.
#[test]
fn one_quick_cell_hides_no_stop_on_a_leg() {
    for by in [ms(1), FAR] {
        let in_reserve = || -> Detour {
            Box::new(move |from, to, _| Some(by * u32::from(from % 3 == 2 && to % 3 == 1 && to < RELAYS)))
        };
        let Some(mut sim) = with_delay_in_reserve(78, in_reserve()) else {
            assert_eq!(by, FAR);
            continue;
        };
        let (_, receipts) = (leave(&mut sim), sim.bureau.receipts.len());
        while sim.bureau.receipts.len() == receipts {
            sim.run(ms(1));
        }
        straighten(&mut sim);
        sim.run(ms(100));
        sim.detour = in_reserve();
        assert_a_stop_hides_nothing_on_the_leg(sim, by);
    }
}

/// A client whose endpoint has its clock checked by a directory that is so far away.
fn checked(seed: u64, check_time: Duration, never_twice: bool) -> Sim {
    let mut sim = Sim::new(seed, |profile| ask_twice(profile, never_twice));
    sim.check_time = Some(check_time);
    assert!(sim.try_one().is_proved());
    sim
}

/// In a stream the next request is the later cell, and nothing is asked.
#[test]
fn a_stop_of_both_ends_that_is_longer_than_a_call_to_the_directory_hides_no_detour() {
    for (stop, is_stream) in [FAR, ms(5_000)].into_iter().flat_map(|stop| [(stop, false), (stop, true)]) {
        for (node, links) in (0..8).flat_map(|links| [(CLIENT, links), (ENDPOINT, links)]) {
            let mut sim = checked(76, ms(30), false);
            sim.load(u64::from(is_stream), 100.0);
            sim.detour = detour(node, false, false, FAR);
            let caught = leave(&mut sim);
            sim.run(LINK * links + LINK / 2);
            sim.stop_both_ends_clocks(stop);
            sim.run(RTT);
            straighten(&mut sim);
            sim.load(u64::from(is_stream), 100.0);
            sim.run_s(8);
            assert!(is_unproved(&sim.history()[&caught]), "{:?}", (stop, is_stream, node, links));
        }
    }
}

#[test]
fn a_stop_of_both_ends_does_not_prolong_a_lease_and_costs_only_a_circuit() {
    for is_told in [true, false] {
        let mut sim = checked(85, ms(30), false);
        sim.bureau.snapshot += 1;
        sim.stop_both_ends_clocks(Duration::from_secs(40));
        // Relays may drop the cell that ends her circuit.
        sim.detour = Box::new(move |from, _, _| (is_told || from != ENDPOINT).then_some(Duration::ZERO));
        sim.run(ms(200));
        straighten(&mut sim);
        let trips = [(); 3].map(|()| sim.try_one());
        assert!(trips.iter().all(|trip| !trip.is_proved() || trip.sent.unwrap().snapshot == 11), "{is_told}");
        assert!(trips[2].is_proved());
    }
}

#[test]
fn a_lease_from_before_a_stop_that_was_found_counts_on_no_new_circuit() {
    let mut sim = checked(87, ms(30), false);
    sim.run_s(1);
    // Her entries fall silent, so she hears nothing of the stop, and has no cause to doubt her lease.
    let is_entry = |node: &usize| sim.core.circuits.iter().any(|it| it.relays[0] == sim.bureau.listed[*node].key);
    sim.dead = (0..RELAYS).filter(is_entry).collect();
    sim.bureau.snapshot += 1;
    sim.stop_both_ends_clocks(Duration::from_secs(40));
    let trips = [(); 3].map(|()| sim.try_one());
    sim.run_s(5);
    assert!(sim.history().values().skip(1).all(|trip| !trip.is_proved() || trip.sent.unwrap().snapshot == 11));
    assert!(trips[2].is_proved());
}

#[test]
fn a_directory_that_turns_far_holds_no_payload_back_for_long() {
    for never_twice in [false, true] {
        let mut sim = checked(89, ms(1), never_twice);
        sim.load(2, 20.0);
        sim.check_time = Some(ms(600));
        sim.load(20, 20.0);
        sim.run_s(5);
        let trips = sim.history();
        assert!(trips.values().all(Trip::is_proved));
        let left = Vec::from_iter(trips.values().skip(1).map(|trip| trip.sent.unwrap().at));
        let longest = left.windows(2).map(|two| two[1].at_most_since(two[0])).max().unwrap();
        assert!(longest < ms(1_000), "{never_twice}: {longest:?}");
    }
}

#[test]
fn a_far_directory_delays_verdicts_and_costs_no_proof() {
    for (check_ms, never_twice) in [(1, false), (30, true), (300, false), (300, true)] {
        let mut sim = checked(86, ms(check_ms), never_twice);
        for rate in [0.5, 5.0, 50.0] {
            sim.load(20, rate);
        }
        sim.run_s(5);
        assert!(sim.history().values().all(Trip::is_proved), "{check_ms} ms");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_stop_of_both_ends_that_is_no_longer_than_a_call_to_the_directory_hides_no_detour() {
    assert_both_ends_stopping_hides_no_detour(checked(76, FAR, false));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_both_ends_stopping_with_no_third_clock_in_reach_hides_no_detour() {
    assert_both_ends_stopping_hides_no_detour(working(76));
}

fn assert_both_ends_stopping_hides_no_detour(mut sim: Sim) {
    sim.diversion = FAR;
    let caught = leave(&mut sim);
    sim.run(LINK);
    sim.stop_both_ends_clocks(FAR);
    sim.run_s(8);
    assert!(is_unproved(&sim.history()[&caught]), "a known issue");
}

/// From Singapore, a circuit has room to prove with 20 ms in reserve. In a stop her leg then goes as far as the Chagos
/// Islands, which count as a country that the exit leg can reach.
#[test]
fn a_large_reserve_on_a_circuit_that_proves_hides_no_detour_in_a_stop() {
    const TO_CHAGOS: Duration = Duration::from_millis(42);
    // It is nearly as quick as light, but for what the link between the entry and the middle keeps each way.
    let way = |out_ms: u64, back_ms: u64| -> Detour {
        Box::new(move |from, to, _| {
            Some(ms(match [from, to].map(|node| (node < RELAYS).then_some(node % 3)) {
                [Some(0), Some(1)] => out_ms,
                [Some(1), Some(0)] => back_ms,
                [Some(1), Some(2)] | [Some(2), Some(1)] => 41,
                _ => 0,
            }))
        })
    };
    for changes_sides in [true, false] {
        let mut sim = Sim::new(79, |profile| {
            (profile.policy.never_twice, profile.position.disc) = (true, Disc::coarse(place("1.35,103.82")).into());
            profile.policy.never.clear();
        });
        sim.detour = if changes_sides { way(20, 0) } else { way(0, 20) };
        assert!(sim.try_one().is_proved());
        let (_, receipts) = (leave(&mut sim), sim.bureau.receipts.len());
        if changes_sides {
            sim.run_s(1);
        } else {
            // Only the cell that says it is saved comes quickly.
            while sim.bureau.receipts.len() == receipts {
                sim.run(ms(1));
            }
            sim.detour = way(0, 0);
            sim.run(ms(150));
        }
        (sim.detour, sim.diversion) = (way(0, 20), TO_CHAGOS);
        let caught = leave(&mut sim);
        sim.run(LINK);
        sim.stop_clocks(TO_CHAGOS);
        sim.run_s(8);
        let (claim, verdict) = sim.bureau.receipts[&sim.history()[&caught].sent.unwrap().id];
        assert_eq!(verdict, Verdict::Unproved(Reason::LegTooSlow), "{changes_sides}: {claim:?}");
        assert!(claim.measured.unwrap().entry_rtt_us >= Some((2 * LINK + TO_CHAGOS).as_micros() as u32), "{claim:?}");
    }
}

/// The way to the middle relay has always had delay to spare. It moves to the way back as her clocks stop.
#[test]
fn delay_that_changes_sides_hides_no_stop_on_a_leg() {
    for by in [ms(1), FAR] {
        let in_reserve = |outward: bool| -> Detour {
            let (entry, middle) = (|node| node < RELAYS && node % 3 == 0, |node| node < RELAYS && node % 3 == 1);
            Box::new(move |from, to, _| {
                Some(by * u32::from(if outward { entry(from) && middle(to) } else { middle(from) && entry(to) }))
            })
        };
        let Some(mut sim) = with_delay_in_reserve(77, in_reserve(true)) else {
            assert_eq!(by, FAR);
            continue;
        };
        leave(&mut sim);
        sim.run_s(1);
        sim.detour = in_reserve(false);
        assert_a_stop_hides_nothing_on_the_leg(sim, by);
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
    let heard: Sighting = codec::decode(&sim.disk[&Slot::Sightings]).unwrap();
    let floors = Some(heard.floors(&Reading::new(sim.shared.boot.clone(), sim.own_now(), own_date(sim, off))));
    let (serial, date) = (sim.profile.position.serial + 1, Some(own_date(sim, off)));
    sim.profile.position = Position { serial, date, floors, ..travelling(0) };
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
    assert_eq!(run_command(&mut sim, Duration::ZERO), None);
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
    for (ahead, was_ahead) in [7, 8, 9].into_iter().flat_map(|hours| [(hours * HOUR, false), (hours * HOUR, true)]) {
        let mut sim = Sim::new(66, |_| {});
        assert_eq!(run_command(&mut sim, ahead * u32::from(was_ahead)), None);
        confirm(&mut sim, ahead);
        sim.stop_clocks(8 * HOUR);
        let refused = run_command(&mut sim, ahead);
        assert!(matches!(refused, Some(Refusal::Unconfirmed { within_km: 8_000.. })), "{refused:?}");
        confirm(&mut sim, ahead);
        assert_eq!(run_command(&mut sim, ahead), None);
    }
}

/// To her, a bureau whose machine has restarted is one that she has not met.
#[test]
fn a_slow_date_at_a_bureau_that_she_has_not_met_hides_no_stop() {
    let mut sim = Sim::new(83, |_| {});
    sim.set_endpoints_date(100 * HOUR);
    assert_eq!(run_command(&mut sim, 100 * HOUR), None);
    confirm(&mut sim, 100 * HOUR);
    sim.stop_clocks(8 * HOUR);
    sim.restart_endpoint();
    sim.far_boot = "another";
    sim.set_endpoints_date(92 * HOUR);
    let refused = run_command(&mut sim, 100 * HOUR);
    assert!(matches!(refused, Some(Refusal::Unconfirmed { within_km: 8_000.. })), "{refused:?}");
    confirm(&mut sim, 100 * HOUR);
    assert_eq!(run_command(&mut sim, 100 * HOUR), None);
}

#[test]
fn a_stop_of_both_ends_between_two_commands_ages_her_position() {
    let mut sim = Sim::new(84, |_| {});
    assert_eq!(run_command(&mut sim, Duration::ZERO), None);
    confirm(&mut sim, Duration::ZERO);
    sim.stop_both_ends_clocks(8 * HOUR);
    let refused = run_command(&mut sim, Duration::ZERO);
    assert!(matches!(refused, Some(Refusal::Unconfirmed { within_km: 8_000.. })), "{refused:?}");
}

#[test]
fn a_circuit_from_before_the_directory_restarted_ends_no_position_that_she_confirms_afterwards() {
    let mut sim = Sim::new(88, |_| {});
    (sim.far_boot, sim.directory_boot) = ("later", "later");
    assert_eq!(run_command(&mut sim, Duration::ZERO), None);
    confirm(&mut sim, Duration::ZERO);
    let position = std::mem::replace(&mut sim.profile.position, super::berlin(0));
    (sim.far_boot, sim.directory_boot) = ("", "");
    assert_eq!(run_command(&mut sim, Duration::ZERO), None);
    (sim.far_boot, sim.directory_boot) = ("later", "later");
    // The answer comes by the old circuit.
    sim.core.circuits.iter_mut().for_each(|circuit| circuit.wire.compare_clocks(Stamp::default()));
    sim.core.confirm_position(position, sim.own_now(), &mut sim.shared);
    assert!(sim.try_one().is_proved());
}

#[test]
fn a_position_expires_if_no_clock_that_she_heard_has_run_on() {
    let mut sim = Sim::new(66, |_| {});
    assert_eq!(run_command(&mut sim, Duration::ZERO), None);
    confirm(&mut sim, Duration::ZERO);
    (sim.far_boot, sim.directory_boot) = ("another", "another");
    assert_eq!(run_command(&mut sim, Duration::ZERO), Some(Refusal::Position(Expiry::Undated)));
    confirm(&mut sim, Duration::ZERO);
    assert_eq!(run_command(&mut sim, Duration::ZERO), None);
}

#[test]
fn a_stop_within_the_first_stage_or_beyond_it_is_not_called_a_wrong_position() {
    for stop in (1..30).map(ms) {
        let mut sim = Sim::new(1, |_| {});
        let Kind::Landmark { steady, .. } = &mut sim.bureau.listed[LANDMARK].kind else { unreachable!() };
        *steady = true;
        (sim.bureau.planned, sim.bureau.routes) = (sim.bureau.listed[..RELAYS].to_vec(), vec![[0, LANDMARK as u8, 2]]);
        sim.run_s(2);
        leave(&mut sim);
        sim.stop_clocks(stop);
        sim.run_s(10);
        let verdict = sim.events.iter().find_map(|(_, event)| match event {
            Event::Ended { verdict, .. } => Some(*verdict),
            _ => None,
        });
        assert!(verdict == SUSPENDED || stop < RTT / 2 && verdict.unwrap().is_proved(), "{stop:?}: {verdict:?}");
        assert!(sim.try_one().sent.is_some());
    }
}
