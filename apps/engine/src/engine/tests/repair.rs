//! What the death of a relay costs the network, and how long it holds her up.

use std::time::Duration;

use super::history::Trip;
use super::sim::{RELAYS, Sim};
use super::storms::{PACKETS_A_CELL, usual};
use crate::Refusal;

/// The packets of the second after one message, and whether a circuit was begun in it.
fn cost_of_a_message(sim: &mut Sim) -> (u64, bool) {
    let (before, start) = (sim.packet_count, sim.now);
    sim.offer();
    sim.run_s(1);
    (sim.packet_count - before, sim.core.circuits.iter().any(|circuit| circuit.built > start))
}

#[test]
fn a_death_costs_a_few_cells_and_the_next_standby_is_seldom_built_at_once() {
    let (mut packets, mut builds, seeds) = (0, 0, 60);
    for seed in 0..seeds {
        let mut sim = usual(seed);
        let relay = sim.try_one().sent.unwrap().relays[seed as usize % 3];
        sim.run_s(3);
        sim.dead.insert(relay);
        let (cost, built) = cost_of_a_message(&mut sim);
        (packets, builds) = (packets + cost, builds + u64::from(built));
        sim.load(30, 1.0);
        assert_eq!(sim.core.circuits.chosen().count(), 2, "seed {seed}");
    }
    println!("{} packets each, and {builds} circuits in all", packets / seeds);
    assert!(packets < seeds * 8 * PACKETS_A_CELL && builds < seeds / 4);
}

#[test]
fn with_all_of_her_plans_entries_dead_she_soon_has_another_plan_and_blames_no_planner() {
    for seed in 0..20 {
        let mut sim = Sim::new(seed, |_| {});
        sim.bureau.routes = vec![vec![0, 4, 2], vec![3, 7, 5], vec![6, 10, 8]];
        sim.load(20, 5.0);
        (sim.dead, sim.bureau.routes) = ([0, 3, 6].into(), vec![vec![RELAYS as u8 - 3, 4, 2]]);
        let died = sim.now;
        sim.load(12, 2.0);
        sim.run_s(5);
        let trips = sim.history();
        let sent = trips.values().filter(|trip| trip.is_proved()).map(|trip| trip.sent.unwrap().at);
        let held = sent.filter(|&at| at > died).min().unwrap().at_most_since(died);
        println!("{held:?}");
        assert!(held < Duration::from_secs(4), "seed {seed}: {held:?}");
        let blames = |trip: &Trip| matches!(trip.refused, Some(Refusal::Plan(_)));
        assert!(!trips.values().any(blames), "seed {seed}");
    }
}
