//! A client that has had nothing to send for a while.

use alibi_base::PublicKey;
use alibi_prover::Listing;

use super::sim::{CLIENT, ENDPOINT};
use super::*;
use crate::engine::state::REST_AFTER;

/// Has it do nothing for an hour, and checks that it sent nothing once its rest began.
#[track_caller]
fn rest(sim: &mut Sim) {
    sim.run(REST_AFTER + Duration::from_secs(5));
    let sent = std::rc::Rc::new(std::cell::Cell::new(0));
    let counted = sent.clone();
    let count = Box::new(move |from, _, _| {
        counted.set(counted.get() + u32::from(from == CLIENT));
        Some(Duration::ZERO)
    });
    let detour = std::mem::replace(&mut sim.detour, count);
    sim.run_s(3600);
    sim.detour = detour;
    assert_eq!(sent.get(), 0);
}

fn rested(seed: u64, timing: Timing) -> Sim {
    let mut sim = Sim::new(seed, |profile| profile.timing = timing);
    sim.load(30, 5.0);
    rest(&mut sim);
    sim
}

#[test]
fn an_idle_client_sends_nothing_and_wakes_in_one_round_trip_in_the_same_session() {
    for (seed, timing) in (0..4).flat_map(|seed| TIMINGS.map(|timing| (seed, timing))) {
        let mut sim = rested(seed, timing);
        let (start, cells, plans, tag) = (sim.now, sim.payload_cells.len(), sim.bureau.plans_asked, sim.offer());
        while sim.payload_cells.len() == cells && sim.now < start + 10 * RTT {
            sim.run(LINK / 4);
        }
        // Under `echo`, every request waits one first-stage RTT for its cue.
        let (took, cue) = (sim.now.at_least_since(start), RTT * u32::from(timing == Timing::Echo));
        println!("{timing:?}: payload left after {:.2} RTTs", took.div_duration_f64(RTT));
        assert!(took <= RTT + cue + LINK, "{timing:?} {took:?}");
        sim.run_s(60);
        assert!(sim.history()[&tag].is_proved());
        assert_eq!((sim.bureau.openings.len(), sim.bureau.plans_asked), (1, plans));
        assert_eq!(sim.core.circuits.iter().count(), 1, "one message earns no standby");
        rest(&mut sim);
    }
}

#[test]
fn a_client_that_wakes_sends_on_neither_its_old_lease_nor_an_older_snapshot() {
    for timing in TIMINGS {
        let mut sim = rested(5, timing);
        let cells = sim.payload_cells.len();
        sim.bureau.snapshot -= 1;
        assert!(sim.try_one().refused.is_some() && sim.payload_cells.len() == cells);
        // One that is refused rests too, and its refusal ends with the rest.
        rest(&mut sim);
        sim.bureau.snapshot += 2;
        assert!(sim.try_one().is_proved());
    }
}

#[test]
fn a_client_that_wakes_sends_no_payload_while_her_bureau_cannot_read_the_directory() {
    for (seed, timing) in (10..14).flat_map(|seed| TIMINGS.map(|timing| (seed, timing))) {
        let mut sim = rested(seed, timing);
        let cells = sim.payload_cells.len();
        sim.bureau.cut_off_since = Some(sim.now);
        sim.run_s(30);
        assert!(sim.try_one().refused.is_some() && sim.payload_cells.len() == cells, "{seed} {timing:?}");
    }
}

#[test]
fn a_client_that_wakes_times_her_new_circuit_before_it_carries_payload() {
    for (seed, timing) in (20..28).flat_map(|seed| TIMINGS.map(|timing| (seed, timing))) {
        let mut sim = rested(seed, timing);
        let (cells, end, is_inward) = (sim.payload_cells.len(), [CLIENT, ENDPOINT][seed as usize % 2], seed % 4 < 2);
        sim.detour = Box::new(move |from, to, _| {
            Some(Duration::from_millis(30) * u32::from(end == if is_inward { to } else { from }))
        });
        assert!(sim.try_one().refused.is_some() && sim.payload_cells.len() == cells, "{seed} {timing:?}");
    }
}

#[test]
fn a_circuit_that_was_stopped_before_her_rest_stays_stopped() {
    for (seed, timing) in (30..38).flat_map(|seed| TIMINGS.map(|timing| (seed, timing))) {
        let mut sim = working_with(seed, |profile| (profile.timing, profile.max_unproved) = (timing, Some(0)));
        sim.diversion = Duration::from_millis(30);
        let late = sim.try_one();
        assert!(late.counted.is_some());
        sim.diversion = Duration::ZERO;
        for _ in 0..5 {
            rest(&mut sim);
            let trip = sim.try_one();
            assert!(trip.is_proved() && trip.circuit() != late.circuit(), "{seed} {timing:?}");
        }
    }
}

#[test]
fn a_client_wakes_to_a_restarted_bureau_and_to_sign_its_count() {
    let mut sim = rested(6, Timing::Own);
    sim.restart_endpoint();
    assert!(sim.try_one().is_proved());
    rest(&mut sim);
    sim.core.close();
    sim.run_s(35);
    assert!(sim.core.is_closed() && sim.bureau.openings.keys().eq(sim.bureau.counts.keys()));
}

#[test]
fn a_bureau_that_was_unlisted_when_her_rest_began_gets_her_first_message_after_it() {
    let mut sim = Sim::new(7, |_| {});
    assert!(sim.try_one().is_proved());
    let hers = std::mem::replace(&mut sim.bureau.listed[ENDPOINT].key, PublicKey([99; 32]));
    sim.bureau.snapshot += 1;
    rest(&mut sim);
    assert!(matches!(sim.core.leases.listing(&hers), Listing::Absent));
    (sim.bureau.listed[ENDPOINT].key, sim.bureau.snapshot) = (hers, sim.bureau.snapshot + 1);
    assert!(sim.try_one().is_proved());
}
