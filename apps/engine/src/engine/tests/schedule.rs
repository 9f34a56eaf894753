//! What claims and `echo` cost in packets, and how long they may wait to cost less.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_proof::{Timing, Verdict};
use alibi_prover::SignedClaim;

use super::history::Trip;
use super::sim::{CLIENT, ENDPOINT, Sim};
use super::{RTT, working, working_with};
use crate::Event;
use crate::slot::Slot;

fn echoed(seed: u64, max_unproved: Option<u32>) -> Sim {
    working_with(seed, |profile| (profile.timing, profile.max_unproved) = (Timing::Echo, max_unproved))
}

/// The cells that leave her during a load.
fn cells_of(sim: &mut Sim, seconds: u64, rate: f64) -> f64 {
    let cells = std::rc::Rc::new(std::cell::Cell::new([0, 0]));
    let counted = cells.clone();
    sim.detour = Box::new(move |from, to, is_payload| {
        let [payload, all] = counted.get();
        counted
            .set([payload + u32::from(from == CLIENT && is_payload), all + u32::from(from == CLIENT || to == CLIENT)]);
        Some(Duration::ZERO)
    });
    sim.load(seconds, rate);
    let [payload, all] = cells.get();
    f64::from(all) / f64::from(payload)
}

#[test]
fn a_slow_log_costs_no_more_cells_than_one_for_each_run_and_holds_up_no_message() {
    for (seed, delay_ms) in [(1, 1_500), (2, 3_000), (3, 4_500)] {
        let mut sim = working(seed);
        sim.load(20, 3.0);
        let (runs, calm) = (sim.bureau.runs, cells_of(&mut sim, 240, 3.0));
        let calm_runs = sim.bureau.runs - runs;
        sim.bureau.log_delay = Duration::from_millis(delay_ms);
        let slow = cells_of(&mut sim, 240, 3.0);
        let slow_runs = sim.bureau.runs - runs - calm_runs;
        assert!(slow < calm + 0.5 && slow_runs < calm_runs * 5 / 4, "{calm} to {slow}, {calm_runs} to {slow_runs}");
        sim.run_s(10);
        assert!(sim.history().values().all(Trip::is_proved));
    }
}

#[test]
fn one_hiccup_makes_no_later_receipt_wait_longer() {
    for seed in 0..10 {
        let mut sim = working(seed);
        sim.load(20, 0.5);
        sim.run_s(3);
        sim.slow = Some((ENDPOINT, 25..=25));
        sim.offer();
        sim.run(RTT);
        sim.slow = None;
        sim.run_s(2);
        assert!(sim.core.traffic.queues.has_met_one(sim.now), "seed {seed}");
        let first = sim.offer();
        sim.load(20, 0.5);
        sim.run_s(4);
        let wait = |(_, trip): (_, &Trip)| trip.saved.unwrap().0.at_least_since(trip.replied.unwrap());
        let longest = sim.history().range(first..).map(wait).max().unwrap();
        assert!(longest < Duration::from_millis(2_100), "seed {seed}: {longest:?}");
    }
}

#[test]
fn under_echo_the_next_cue_brings_a_busy_senders_verdict() {
    for (max_unproved, rate, most_cells) in
        [(None, 5.0, 5.3), (Some(3), 5.0, 5.3), (Some(0), 5.0, 6.3), (None, 0.2, 8.0)]
    {
        let mut sim = echoed(4, max_unproved);
        let cells = cells_of(&mut sim, (600.0 / rate) as u64, rate);
        assert!(cells < most_cells, "{cells} cells at {rate} a second, with {max_unproved:?}");
        sim.run_s(3);
        let is_in_time = |trip: &Trip| trip.saved.unwrap().0 < trip.replied.unwrap() + Duration::from_millis(2_100);
        assert!(sim.history().values().all(|trip| trip.is_proved() && is_in_time(trip)));
    }
}

#[test]
fn a_program_that_waits_for_verdicts_does_not_wait_for_a_cue_that_it_has_yet_to_cause() {
    for at_once in [1, 2, 3] {
        let mut sim = echoed(5, None);
        let (mut offered, began, told) = (0, sim.now, sim.events.len());
        while offered < 100 * at_once {
            let ended = sim.events[told..].iter().filter(|(_, event)| matches!(event, Event::Ended { .. })).count();
            (offered..ended + at_once).for_each(|_| _ = sim.offer());
            offered = ended + at_once;
            sim.run(Duration::from_millis(1));
        }
        assert!(sim.now < began + 100 * 3 * RTT + Duration::from_secs(1), "{:?}", sim.now.at_least_since(began));
    }
}

#[test]
fn a_detour_stops_a_busy_senders_circuit_at_its_count() {
    for (seed, max_unproved, is_on_way_back) in
        [(6, None, true), (7, Some(3), true), (8, Some(1), false), (9, None, false)]
    {
        let mut sim = echoed(seed, max_unproved);
        sim.load(10, 4.0);
        *if is_on_way_back { &mut sim.diversion_back } else { &mut sim.diversion } = Duration::from_millis(60);
        let first = sim.offer();
        (0..10).for_each(|_| {
            sim.run(Duration::from_millis(250));
            sim.offer();
        });
        sim.run_s(5);
        let trips = sim.history();
        let on_it = trips.range(first..).map(|(_, trip)| trip).filter(|it| it.circuit() == trips[&first].circuit());
        let on_it = Vec::from_iter(on_it);
        let passed = on_it.get(max_unproved.unwrap_or(3) as usize).and_then(|trip| trip.replied);
        assert!(on_it.iter().all(|trip| !trip.is_proved() && passed.is_none_or(|at| trip.sent.unwrap().at <= at)));
        let (counted_at, _) = sim.events[trips[&first].counted.unwrap()];
        assert!(counted_at <= trips[&first].replied.unwrap() + RTT, "its verdict waited");
    }
}

#[test]
fn a_lost_cell_is_asked_after_before_its_circuit_seems_silent() {
    let mut sim = working_with(11, |profile| profile.max_unproved = Some(1_000));
    sim.last_mile.0 = 0.01;
    sim.load(300, 10.0);
    let lost = sim.history().values().filter(|trip| trip.counted.is_some()).count();
    let comebacks = sim.events.iter().filter(|(_, event)| matches!(event, Event::Ready(_))).count();
    assert!(lost > 40 && comebacks < 10, "{lost} were lost, and she was ready anew {comebacks} times");
}

/// A diversion looks like a queue at first.
#[test]
fn after_a_queue_each_unproved_claim_is_kept_at_once_and_they_share_cells() {
    let (mut unproved, mut cells) = (0, 0);
    for seed in 0..20 {
        let mut sim = working_with(seed, |profile| profile.max_unproved = Some(1_000));
        sim.load(10, 40.0);
        let first = sim.offer();
        sim.slow = Some((ENDPOINT, 100..=400));
        (0..20).for_each(|_| _ = (sim.offer(), sim.run(Duration::from_millis(2))));
        let mut moments = BTreeSet::new();
        for _ in 0..400 {
            sim.run(Duration::from_millis(10));
            let runs = sim.disk.iter().filter(|(slot, _)| matches!(slot, Slot::Run(_)));
            let kept = runs.flat_map(|(_, run)| SignedClaim::restore(run).unwrap().run().claims().to_vec());
            let kept = BTreeSet::from_iter(kept.map(|claim| claim.seq));
            for (_, event) in &sim.events {
                if let Event::Ended { id, verdict: Verdict::Unproved(_), .. } = event {
                    assert!(kept.contains(&id.seq) || sim.bureau.receipts.contains_key(id), "seed {seed}: {id}");
                }
            }
            moments.insert(sim.bureau.runs);
        }
        unproved += sim.history().range(first..).filter(|(_, trip)| trip.counted.is_some()).count();
        cells += moments.len();
    }
    assert!(unproved > 200 && 2 * cells < unproved, "{unproved} claims came at {cells} moments");
}
