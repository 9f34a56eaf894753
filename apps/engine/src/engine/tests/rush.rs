//! What a client sends and waits for when thousands start with her, and that a lone one is not taken for such.

use std::time::Duration;

use alibi_protocol::advice::Answer;

use super::sim::Sim;
use crate::Slot;

#[test]
fn behind_a_queue_no_circuit_races_her_first_and_few_relays_are_called() {
    for seed in 0..10 {
        let mut sim = Sim::new(seed, |_| {});
        // A challenge is answered before the roll is called, and her circuit opens only after over two seconds.
        sim.queue = Duration::from_millis(330);
        sim.run_s(2);
        assert_eq!(sim.core.circuits.iter().count(), 1, "seed {seed}");
        assert!(sim.shown_to.len() <= 7, "seed {seed}: {:?}", sim.shown_to);
    }
}

#[test]
fn in_a_rush_her_contacts_wait_but_are_renewed_within_their_life() {
    let mut sim = Sim::new(1, |_| {});
    (sim.queue, sim.bureau.instead) = (Duration::from_millis(100), Some(Answer::later(Duration::from_secs(3))));
    sim.run_s(5);
    (sim.queue, sim.bureau.instead) = (Duration::ZERO, None);
    sim.run_s(15);
    assert!(sim.try_one().is_proved() && !sim.disk.contains_key(&Slot::Contacts));
    sim.run_s(1_800);
    sim.offer();
    sim.run_s(5);
    assert!(sim.disk.contains_key(&Slot::Contacts));
}

#[test]
fn one_late_circuit_makes_a_lone_client_wait_for_nothing() {
    for seed in 0..10 {
        let mut sim = Sim::new(seed, |_| {});
        let tag = sim.offer();
        sim.queue = Duration::from_millis(100);
        sim.run(Duration::from_millis(750));
        sim.queue = Duration::ZERO;
        sim.run(Duration::from_millis(750));
        assert!(sim.history()[&tag].sent.is_some(), "seed {seed}");
        sim.run_s(5);
        assert!(sim.disk.contains_key(&Slot::Contacts), "seed {seed}");
    }
}
