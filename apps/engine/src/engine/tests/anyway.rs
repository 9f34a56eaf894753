//! Sending with no proof, by her choice.

use std::collections::BTreeMap;

use alibi_proof::{Reason, Verdict};
use alibi_protocol::advice::Purpose;

use super::sim::Sim;

/// The most of ten round trips that one circuit carried. The rig's circuits are quick enough to prove.
fn most_on_a_circuit(max_unproved: Option<u32>) -> u32 {
    let mut sim = Sim::new(1, |profile| (profile.purpose, profile.max_unproved) = (Purpose::SendAnyway, max_unproved));
    let mut counts = BTreeMap::<_, u32>::new();
    for trip in (0..10).map(|_| sim.try_one()).filter(|trip| trip.sent.is_some()) {
        assert!(trip.replied.is_some() && trip.verdict() == Some(Verdict::Unproved(Reason::SentAnyway)), "{trip:?}");
        *counts.entry(trip.circuit()).or_default() += 1;
    }
    counts.into_values().max().unwrap()
}

#[test]
fn what_she_sends_anyway_is_never_proved_and_only_her_own_count_stops_its_circuit() {
    assert_eq!([None, Some(0), Some(2)].map(most_on_a_circuit), [10, 1, 3]);
}
