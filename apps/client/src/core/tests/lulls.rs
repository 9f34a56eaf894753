//! What a client does when its circuit turns late.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::history::Trip;
use super::sim::Sim;
use super::working;
use crate::Refusal;

/// A client whose exit has just turned slow.
fn slowed(seed: u64, ms: RangeInclusive<u64>) -> Sim {
    let mut sim = working(seed);
    let exit = sim.history()[&1].sent.unwrap().relays[2];
    sim.slow = sim.bureau.listed.iter().position(|entry| entry.key == exit).map(|relay| (relay, ms));
    sim
}

fn offer_each_half_second(sim: &mut Sim, count: usize) {
    for _ in 0..count {
        sim.offer();
        sim.run(std::time::Duration::from_millis(500));
    }
}

/// How many circuits carried payload, and how many round trips were sent and not Proved.
fn cost(sim: &mut Sim) -> (usize, usize) {
    sim.run_s(5);
    let trips = sim.history();
    let circuits: BTreeSet<_> = trips.values().filter_map(Trip::circuit).collect();
    (circuits.len(), trips.values().filter(|trip| trip.sent.is_some() && !trip.is_proved()).count())
}

#[test]
fn a_passing_queue_costs_one_round_trip_and_no_circuit() {
    for seed in 200..210 {
        let mut sim = slowed(seed, 30..=150);
        offer_each_half_second(&mut sim, 5);
        sim.slow = None;
        offer_each_half_second(&mut sim, 10);
        assert!(sim.try_one().is_proved());
        assert_eq!(cost(&mut sim), (1, 1), "seed {seed}");
        assert!(sim.history().values().filter_map(|trip| trip.refused.as_ref()).all(Refusal::is_busy));
    }
}

#[test]
fn a_steady_detour_is_left_after_one_round_trip_with_no_offer_refused() {
    for seed in 210..220 {
        let mut sim = slowed(seed, 30..=30);
        offer_each_half_second(&mut sim, 10);
        assert_eq!(cost(&mut sim), (2, 1), "seed {seed}");
        assert!(sim.history().values().all(|trip| trip.refused.is_none()), "seed {seed}");
    }
}

#[test]
fn a_queue_that_lasts_is_left_too_and_is_seldom_probed() {
    for seed in 220..230 {
        let mut sim = slowed(seed, 30..=150);
        let before = sim.packet_count;
        sim.offer();
        sim.run_s(2);
        (0..100).for_each(|_| _ = sim.offer());
        sim.run(std::time::Duration::from_millis(500));
        assert!(sim.packet_count - before <= 8 * 8, "{} packets", sim.packet_count - before);
        offer_each_half_second(&mut sim, 30);
        assert!(sim.try_one().is_proved());
        assert_eq!(cost(&mut sim), (2, 1), "seed {seed}");
    }
}
