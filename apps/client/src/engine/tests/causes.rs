//! What she is told when no circuit opens.

use std::time::Duration;

use super::sim::{CLIENT, ENDPOINT, Sim};
use crate::Refusal;

/// The causes of a first offer's refusal under this fault, over many seeds, each once.
fn causes(fault: impl Fn(&mut Sim)) -> Vec<Refusal> {
    causes_but(fault, |_, _| false)
}

fn causes_but(fault: impl Fn(&mut Sim), is_left_out: impl Fn(&Refusal, &Sim) -> bool) -> Vec<Refusal> {
    let refusal = |seed| {
        let mut sim = Sim::new(seed, |_| {});
        fault(&mut sim);
        let cause = sim.try_one().refused.expect("nothing can be sent");
        (!is_left_out(&cause, &sim)).then_some(cause)
    };
    let mut causes = Vec::from_iter((0..20).filter_map(refusal));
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
        // Where a circuit did open, it is true that none has passed its probes yet.
        let has_opened = |cause: &Refusal, sim: &Sim| *cause == Refusal::NoCircuit && sim.core.control().is_some();
        assert_eq!(
            causes_but(|sim| sim.detour = Box::new(slow), has_opened),
            [Refusal::RelaysAnswerLate],
            "{delay_ms} ms"
        );
    }
}

#[test]
fn relays_that_cannot_reach_each_other_are_not_taken_for_a_dead_bureau() {
    let cut = |from, to, _| (from == CLIENT || to == CLIENT).then_some(Duration::ZERO);
    assert_eq!(causes(|sim| sim.detour = Box::new(cut)), [Refusal::NoCircuit]);
}
