//! A host that stops all of her virtual machine's clocks, and may then run them fast. She is timed by `echo`.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{Reason, Timing, Verdict};
use alibi_records::receipts::Claim;

use super::history::Trip;
use super::sim::{CLIENT, Detour, ENDPOINT, LANDMARK, LINK, RELAYS, Sim};
use super::{RTT, TIMINGS, ask_twice, working, working_with};
use crate::Refusal;

const HOUR: Duration = Duration::from_secs(3600);
const SUSPENDED: Option<Verdict> = Some(Verdict::Unproved(Reason::Suspended));
/// Long enough to reach China, and for a leg to reach the other end's country.
const FAR: Duration = Duration::from_millis(70);
/// A first stage that ends at the endpoint, and one that ends at a landmark.
const ROUTES: [[u8; 3]; 2] = [[0, 4, 2], [0, LANDMARK as u8, 2]];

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

fn claim(sim: &Sim, tag: u64) -> (Claim, Verdict) {
    sim.bureau.receipts[&sim.history()[&tag].sent.unwrap().id]
}

/// A client on a virtual machine that has proved one round trip.
fn guest(seed: u64, never_twice: bool) -> Sim {
    working_with(seed, |profile| {
        ask_twice(profile, never_twice);
        profile.timing = Timing::Echo;
    })
}

fn on_route(seed: u64, timing: Timing, route: [u8; 3]) -> Sim {
    let mut sim = Sim::new(seed, |profile| profile.timing = timing);
    sim.bureau.routes = vec![route.into()];
    assert!(sim.try_one().is_proved());
    sim
}

/// Each detour's time passes while her clocks stand still, from each moment of the flight in turn.
#[test]
fn no_stop_hides_a_detour_at_any_moment_whichever_way_it_goes_and_however_long_it_lasts() {
    let ways = [(false, CLIENT), (true, CLIENT), (true, ENDPOINT)];
    for (seed, (never_twice, node)) in (50..).zip(ways) {
        for (outward, lasting) in [(true, false), (false, false), (true, true), (false, true)] {
            for (catches_up, links) in [0, 50].into_iter().flat_map(|rate| (0..14).map(move |links| (rate, links))) {
                let mut sim = guest(seed, never_twice);
                if never_twice {
                    // Under never-twice alone, only the first and last stages are judged.
                    sim.profile.policy.never.clear();
                    sim.restart();
                    assert!(sim.try_one().is_proved());
                }
                // The request's first link is behind it once it has left, and its cue may come by the detour too.
                let is_first_link = node == CLIENT && outward;
                let early = (!is_first_link).then(|| leave(&mut sim));
                sim.detour = detour(node, outward, lasting, FAR);
                let caught = early.unwrap_or_else(|| sim.offer());
                sim.run(if is_first_link { RTT } else { Duration::ZERO } + LINK * links + LINK / 2);
                sim.clock.catches_up = catches_up;
                sim.stop_clocks(FAR);
                sim.run_s(14);
                let trip = &sim.history()[&caught];
                let is_unsent = lasting && is_first_link && trip.refused.is_some();
                assert!(
                    is_unproved(trip) || is_unsent,
                    "{:?}",
                    (never_twice, node, outward, lasting, catches_up, links)
                );
            }
        }
    }
}

/// Her clocks stop for as long as the reply's detour takes, and have made the time up by the end of the next few cells.
#[test]
fn clocks_that_stop_and_catch_up_hide_no_detour_from_echo_though_they_do_from_her_own_timing() {
    for (seed, catches_up) in (0..10).zip([25, 33, 50, 100, 400].into_iter().cycle()) {
        for route in ROUTES {
            let [own, echo] = TIMINGS.map(|timing| {
                let mut sim = on_route(seed, timing, route);
                let caught = leave(&mut sim);
                sim.diversion_back = ms(45);
                sim.run(RTT - 3 * LINK / 2);
                sim.clock.catches_up = catches_up;
                sim.stop_clocks(ms(45));
                sim.run_s(8);
                claim(&sim, caught).1
            });
            assert_eq!((own.is_proved(), echo), (true, Verdict::Unproved(Reason::TooSlow)), "{catches_up}%");
        }
    }
}

#[test]
fn a_stop_at_any_moment_of_a_flight_counts_in_full_however_long_and_whatever_detour_it_hides() {
    for (seed, stop_ms) in (50..).zip([4, 10, 25, 100, 1_000, 20_000, 170_000, 200_000, 8 * 3_600_000]) {
        for (eighths, back, never_twice) in [(1, false, false), (4, true, false), (7, false, true), (7, true, false)] {
            let (mut sim, by) = (guest(seed, never_twice), ms(stop_ms.min(100)));
            *if back { &mut sim.diversion_back } else { &mut sim.diversion } = by;
            let caught = leave(&mut sim);
            sim.run(RTT * eighths / 8);
            sim.stop_clocks(ms(stop_ms));
            sim.run(3 * RTT);
            (sim.diversion, sim.diversion_back) = Default::default();
            sim.run_s(40);
            let (claim, verdict) = claim(&sim, caught);
            // The shortest detours are within the limit.
            let counts_in_full = || claim.measured.unwrap().stages()[0] >= (4 * LINK + by).as_micros() as u32;
            assert!(
                !verdict.is_proved() || stop_ms <= 25 && counts_in_full(),
                "{claim:?} for {stop_ms} ms at {eighths}/8"
            );
            assert!(sim.try_one().is_proved() || sim.try_one().is_proved());
        }
    }
}

#[test]
fn a_stop_that_was_seen_does_not_hide_the_next() {
    for stop_ms in [65, 75, 200] {
        let mut sim = working_with(61, |profile| (profile.timing, profile.max_unproved) = (Timing::Echo, Some(100)));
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
        let mut sim = guest(60, false);
        sim.load(10, 20.0);
        leave(&mut sim);
        sim.run(RTT / 2);
        let at = sim.own_now();
        sim.stop_clocks(ms(stop_ms));
        sim.load(10, 20.0);
        sim.run_s(3);
        let is_near = |sent: Stamp| sent < at + 2 * RTT && at < sent + ms(300);
        assert!(sim.history().values().all(|trip| trip.is_proved() || trip.sent.is_some_and(|sent| is_near(sent.at))));
    }
}

#[test]
fn under_her_own_timing_the_shortest_suspend_in_flight_is_unproved_even_if_a_slew_cancels_it() {
    let mut sim = working(45);
    let caught = sim.offer();
    sim.run(RTT / 2);
    sim.clock.slept += Duration::from_micros(500);
    assert!(sim.try_one().is_proved());
    assert_eq!(sim.history()[&caught].verdict(), SUSPENDED);
}

#[test]
fn probes_that_give_no_time_are_not_taken_for_a_region_that_is_too_near() {
    let mut sim = Sim::new(1, |profile| profile.timing = alibi_proof::Timing::Own);
    for step in 0..4_000 {
        if step % 100 == 0 {
            sim.offer();
        }
        sim.run(ms(10));
        sim.clock.slept += Duration::from_micros(500);
    }
    let refusals = sim.history().into_values().filter_map(|trip| trip.refused);
    let causes =
        Vec::from_iter(refusals.filter_map(|it| if let crate::Refusal::Plan(it) = it { Some(it.cause) } else { None }));
    assert!(
        !causes.is_empty() && causes.iter().all(|it| *it == alibi_protocol::advice::Cause::ProbesFail),
        "{causes:?}"
    );
}

#[test]
fn an_endpoint_that_sleeps_at_any_moment_of_a_flight_proves_nothing_until_it_has_started_anew() {
    for (timing, links) in TIMINGS.into_iter().flat_map(|timing| (0..4).map(move |links| (timing, links))) {
        let mut sim = on_route(82, timing, ROUTES[0]);
        let caught = leave(&mut sim);
        sim.run(LINK * links + LINK / 2);
        sim.far_slept += FAR;
        assert!(!sim.try_one().is_proved(), "{timing:?}, {links}");
        sim.restart_endpoint();
        sim.run_s(60);
        assert!(sim.try_one().is_proved() && is_unproved(&sim.history()[&caught]), "{timing:?}, {links}");
    }
}

#[test]
fn neither_a_nap_nor_a_late_lease_while_she_is_idle_costs_a_proof() {
    for (timing, never_twice) in TIMINGS.into_iter().flat_map(|timing| [(timing, false), (timing, true)]) {
        let mut sim = working_with(80, |profile| {
            ask_twice(profile, never_twice);
            profile.timing = timing;
        });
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

#[test]
fn a_reply_whose_echo_never_came_is_unproved_whichever_command_sends_the_claim() {
    let mut sim = on_route(67, Timing::Echo, ROUTES[0]);
    let caught = leave(&mut sim);
    sim.run(RTT - RTT / 16);
    sim.dead.extend(0..=RELAYS);
    sim.stop_clocks(HOUR);
    sim.run(LINK);
    sim.core.abandon();
    sim.run_s(1);
    let trip = sim.history()[&caught].clone();
    sim.dead.clear();
    sim.restart();
    sim.run_s(10);
    assert!(trip.replied.is_some() && !claim(&sim, caught).1.is_proved());
}

/// The mock log panics if one round trip gets two different claims.
#[test]
fn a_verdict_is_signed_once_whatever_her_clocks_do_after_it() {
    for stop_ms in [0, 20, 100, 5_000] {
        let mut sim = guest(68, false);
        let (early, receipts) = (leave(&mut sim), sim.bureau.receipts.len());
        while sim.bureau.receipts.len() == receipts {
            sim.run(ms(1));
        }
        sim.detour = Box::new(|_, to, _| (to != CLIENT).then_some(Duration::ZERO));
        sim.stop_clocks(ms(stop_ms));
        sim.run(ms(200));
        straighten(&mut sim);
        sim.run_s(10);
        assert!(sim.history()[&early].is_proved() && sim.try_one().is_proved());
    }
}

#[test]
fn delay_that_changes_sides_costs_no_proof() {
    let mut sim = guest(69, false);
    for round in 0..6 {
        sim.detour = detour(CLIENT, round % 2 == 0, true, ms(10));
        sim.load(3, 10.0);
    }
    sim.run_s(5);
    assert!(sim.history().values().all(Trip::is_proved));
}

#[test]
fn jitter_queues_and_changes_of_route_are_never_taken_for_a_stop() {
    let proved = |seed, never_twice| {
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
        assert!(trips.values().all(|trip| trip.verdict() != SUSPENDED && trip.sent.is_some() == trip.saved.is_some()));
        trips.values().filter(|trip| trip.is_proved()).count()
    };
    assert!((62..122).all(|seed| proved(seed, false) > 500));
    // With so little slack, one run proves anything from 85 to 220 by its draws alone.
    let each = Vec::from_iter((62..122).map(|seed| proved(seed, true)));
    assert!(each.iter().filter(|count| **count > 150).count() > 30, "{each:?}");
    assert!(each.iter().sum::<usize>() / 60 > 150 && each.iter().all(|count| *count > 50), "{each:?}");
}

#[test]
fn no_stops_of_her_clocks_prolong_a_lease() {
    for (stop_s, stops) in [(14, 1), (3, 1), (9, 3), (1, 25), (40, 1)] {
        let mut sim = guest(70, false);
        sim.load(1, 2.0);
        let cut = sim.now;
        sim.bureau.cut_off_since = Some(cut);
        for _ in 0..stops {
            sim.stop_clocks(Duration::from_secs(stop_s));
            sim.run(LINK);
        }
        let mut last_proved = Duration::ZERO;
        for _ in 0..40 {
            let (offered, tag) = (sim.now, sim.offer());
            sim.run_s(1);
            let is_proved = |(_, event): &(Stamp, crate::Event)| matches!(event, crate::Event::Ended { tag: it, verdict, .. } if *it == tag && verdict.is_proved());
            last_proved = if sim.events.iter().any(is_proved) { offered.at_most_since(cut) } else { last_proved };
        }
        let expected_s = if stop_s * stops < 28 { 20..30 } else { 0..1 };
        assert!(expected_s.contains(&last_proved.as_secs()), "{stops} of {stop_s} s: {last_proved:?}");
    }
}

#[test]
fn a_stop_at_any_moment_before_her_first_message_does_not_prolong_her_lease() {
    // A circuit that is being built outlasts this one.
    for links in 0..90 {
        let mut sim = Sim::new(71, |profile| profile.timing = Timing::Echo);
        sim.offer();
        sim.run(LINK * links);
        let cut = sim.now;
        sim.bureau.cut_off_since = Some(cut);
        sim.stop_clocks(Duration::from_secs(27));
        sim.run_s(4);
        assert!(!sim.try_one().is_proved(), "{links}");
    }
    for links in 0..90 {
        let mut sim = Sim::new(71, |profile| profile.timing = Timing::Echo);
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
    let mut sim = guest(72, false);
    sim.stop_clocks(72 * HOUR);
    sim.bureau.log_down = true;
    let cells = sim.payload_cells.len();
    assert!(matches!(sim.try_one().refused, Some(Refusal::NotOpened(_))) && sim.payload_cells.len() == cells);
    sim.bureau.log_down = false;
    assert!(sim.try_one().is_proved() && sim.bureau.openings.values().eq([&1]));
}

#[test]
fn payload_waits_while_withheld_times_may_yet_pass_the_count() {
    let mut sim = working_with(74, |profile| (profile.max_unproved, profile.stop_after) = (Some(0), Some(1)));
    // A long request's holds come in a cell of their own.
    sim.request_bytes = 60_000;
    sim.detour = Box::new(|_, to, is_payload| (to != CLIENT || is_payload).then_some(Duration::ZERO));
    for _ in 0..20 {
        sim.offer();
        sim.run(ms(60));
    }
    let sent = sim.history().values().skip(1).filter(|trip| trip.sent.is_some()).count();
    assert!(sent <= 3, "{sent} were sent, though the holds are overdue one time-out after the reply");
}

#[test]
fn the_rest_of_a_request_waits_once_the_lease_has_run_out() {
    let mut sim = working(81);
    sim.load(1, 2.0);
    sim.bureau.cut_off_since = Some(sim.now);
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

/// The way between her entry and the first landmark has always had delay to spare. It changes sides, or goes, just as
/// her request is diverted and her clocks stop.
#[test]
fn delay_in_reserve_hides_no_stop_in_the_first_stage() {
    let in_reserve = |outward: bool, by: Duration| -> Detour {
        let (entry, middle) = (|node| node < RELAYS && node % 3 == 0, |node| node < RELAYS && node % 3 == 1);
        Box::new(move |from, to, _| {
            Some(by * u32::from(if outward { entry(from) && middle(to) } else { middle(from) && entry(to) }))
        })
    };
    for (by, after) in [ms(1), ms(20)].into_iter().flat_map(|by| [(by, by), (by, Duration::ZERO)]) {
        let mut sim = Sim::new(77, |profile| profile.timing = Timing::Echo);
        (sim.bureau.routes, sim.detour) = (vec![ROUTES[1].into()], in_reserve(true, by));
        assert!(sim.try_one().is_proved());
        (sim.detour, sim.diversion) = (in_reserve(false, after), by);
        let caught = leave(&mut sim);
        sim.run(LINK);
        sim.stop_clocks(by);
        sim.run_s(8);
        let (claim, true_us) = (claim(&sim, caught).0, (4 * LINK + by + after).as_micros() as u32);
        assert!(claim.measured.unwrap().stages()[0] >= true_us, "{claim:?}");
    }
}
