//! How soon a client who sends too seldom to have a standby gets past a dead relay, and what that costs a network that is
//! only overloaded.

use std::time::Duration;

use alibi_proof::Timing;
use alibi_protocol::advice::Hops;

use super::sim::Sim;
use super::{TIMINGS, working_with};

/// A client whose allowance would be the least, and the relays of her one circuit.
fn seldom(seed: u64, timing: Timing) -> (Sim, Hops<usize>) {
    let mut sim = working_with(seed, |profile| profile.timing = timing);
    let relays = sim.try_one().sent.unwrap().relays;
    (sim, relays)
}

fn time_to_a_reply(sim: &mut Sim) -> Duration {
    let (offered, first) = (sim.now, sim.try_one());
    let last = first.retry.map_or(first, |retry| sim.history()[&retry].clone());
    assert!(last.is_proved());
    last.replied.unwrap().at_most_since(offered)
}

#[test]
fn whichever_relay_dies_her_message_is_answered_within_a_second() {
    for timing in TIMINGS {
        for (seed, hop) in (500..530).zip((0..3).cycle()) {
            let (mut sim, relays) = seldom(seed, timing);
            sim.dead.insert(relays[hop]);
            let took = time_to_a_reply(&mut sim);
            assert!(took < Duration::from_secs(1), "seed {seed}, hop {hop}, {timing:?}: {took:?}");
        }
    }
}

#[test]
fn so_it_is_if_her_whole_plan_has_that_relay() {
    for seed in 530..540 {
        let mut sim = Sim::new(seed, |_| {});
        let routes = std::mem::replace(&mut sim.bureau.routes, vec![vec![0, 4, 2], vec![3, 7, 2], vec![6, 10, 2]]);
        let exit = sim.try_one().sent.unwrap().relays[2];
        sim.bureau.routes = routes;
        sim.dead.insert(exit);
        let took = time_to_a_reply(&mut sim);
        assert!(took < Duration::from_secs(1), "seed {seed}: {took:?}");
    }
}

#[test]
fn a_queue_at_every_relay_gets_no_circuit_built_into_it() {
    for seed in 540..550 {
        let (mut sim, _) = seldom(seed, Timing::Own);
        let (circuits, shown_to) = (sim.core.circuits.ids(), sim.shown_to.len());
        sim.queue = Duration::from_millis(100);
        sim.offer();
        for _ in 0..100 {
            sim.run(Duration::from_millis(10));
            assert_eq!(sim.core.circuits.ids(), circuits, "seed {seed}");
        }
        assert!(sim.shown_to.len() <= shown_to + 1, "seed {seed}");
    }
}
