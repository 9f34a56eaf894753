//! What she is told when no circuit opens.

use std::time::Duration;

use super::sim::{CLIENT, ENDPOINT, RELAYS, Sim};
use crate::{Event, Refusal};

/// The causes of a first offer's refusal under this fault, over many seeds, each once.
fn causes(fault: impl Fn(&mut Sim)) -> Vec<Refusal> {
    let refusal = |seed| {
        let mut sim = Sim::new(seed, |_| {});
        fault(&mut sim);
        sim.try_one().refused.expect("nothing can be sent")
    };
    let mut causes = Vec::from_iter((0..20).map(refusal));
    causes.dedup();
    causes
}

#[test]
fn silence_is_blamed_on_the_first_thing_that_does_not_answer() {
    assert_eq!(causes(|sim| sim.mtu = 0), [Refusal::NoRelayAnswers]);
    assert_eq!(causes(|sim| sim.mtu = 1_100), [Refusal::OnlyShortPackets]);
    assert_eq!(causes(|sim| sim.dead = [ENDPOINT].into()), [Refusal::BureauSilent]);
}

#[test]
fn a_link_that_is_too_slow_for_a_circuit_is_not_taken_for_a_dead_bureau() {
    for delay_ms in [2_500, 3_000, 4_000, 5_000, 7_000] {
        let slow = move |from, _, _| Some(Duration::from_millis(if from == CLIENT { delay_ms } else { 0 }));
        assert_eq!(causes(|sim| sim.detour = Box::new(slow)), [Refusal::RelaysAnswerLate], "{delay_ms} ms");
    }
}

#[test]
fn relays_that_cannot_reach_each_other_are_not_taken_for_a_dead_bureau() {
    let cut = |from, to, _| (from == CLIENT || to == CLIENT).then_some(Duration::ZERO);
    assert_eq!(causes(|sim| sim.detour = Box::new(cut)), [Refusal::NoCircuit]);
}

/// Each cause that she is told while these nodes are silent and after it, once she has been sending. That she has no
/// circuit yet blames nothing.
fn told_in_an_outage(silent: std::ops::Range<usize>) -> Vec<Refusal> {
    let mut causes = Vec::new();
    for seed in 0..40 {
        let mut sim = super::working(seed);
        sim.dead = silent.clone().collect();
        // An idle client learns of the silence only when its lease is due.
        if seed % 2 == 0 {
            sim.load(20 + 2 * seed, 1.0)
        } else {
            sim.run_s(20 + 2 * seed)
        }
        sim.dead.clear();
        sim.load(40, 1.0);
        for (_, event) in sim.events {
            if let Event::Blocked(cause) | Event::Refused { cause, .. } = event
                && cause != Refusal::NoCircuit
                && !causes.contains(&cause)
            {
                causes.push(cause);
            }
        }
    }
    causes
}

#[test]
fn an_outage_of_her_own_link_is_blamed_on_nothing_else() {
    assert_eq!(told_in_an_outage(0..RELAYS), [Refusal::NoRelayAnswers]);
}

#[test]
fn the_death_of_her_bureau_is_blamed_on_nothing_else() {
    assert_eq!(told_in_an_outage(ENDPOINT..CLIENT), [Refusal::BureauSilent]);
}
