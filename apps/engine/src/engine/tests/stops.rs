//! What still leaves on a circuit once it is stopped. From outside, a cued probe looks like a cued request.

use std::time::Duration;

use alibi_proof::Timing;
use rand::Rng;

use super::sim::{CLIENT, Sim};
use super::{RTT, ask_twice};
use crate::Event;

#[test]
fn under_echo_and_never_twice_no_payload_cell_takes_a_cue_after_its_circuit_has_passed_its_count() {
    let mut stops = 0;
    for seed in 0..40 {
        let mut sim = Sim::new(seed, |profile| {
            ask_twice(profile, true);
            (profile.timing, profile.max_unproved) = (Timing::Echo, Some(seed as u32 % 3));
        });
        sim.request_bytes = [400, 5_000, 20_000][seed as usize / 3 % 3];
        for _ in 0..6 {
            sim.diversion = Duration::ZERO;
            sim.load(2, 30.0);
            sim.diversion = RTT.mul_f32(sim.random.random_range(0.5..8.0));
            sim.load(1, 30.0);
        }
        // It checks each payload cell against the count at the moment that the cell left.
        sim.history();
        let sent = sim
            .events
            .iter()
            .filter_map(|(_, it)| if let Event::Sent { relays, .. } = it { Some(relays) } else { None });
        stops += std::collections::BTreeSet::from_iter(sent.filter(|it| sim.core.counts.has_stopped(it))).len();
    }
    assert!(stops >= 100, "{stops}");
}

/// Her third request is lost, and the two before it are late. So the verdict that passes her count comes last of all.
#[test]
fn a_circuit_with_all_the_relays_of_another_carries_nothing_while_that_ones_round_trips_may_yet_stop_it() {
    for seed in 0..20 {
        let mut sim = Sim::new(seed, |profile| profile.max_unproved = Some(2));
        sim.bureau.routes = vec![vec![0, 4, 2], vec![0, 4, 5, 2]];
        sim.load(15, 10.0);
        let first = sim.try_one().sent.unwrap().relays;
        let mut cells = 0;
        sim.detour = Box::new(move |from, to, is_payload| {
            cells += u32::from(from == CLIENT && is_payload);
            let is_lost = cells == 3 && from == CLIENT && is_payload;
            (!is_lost).then_some(if (from, to) == (4, 2) { 4 * RTT } else { Duration::ZERO })
        });
        (0..3).for_each(|_| _ = sim.offer());
        sim.run(RTT);
        sim.load(5, 100.0);
        sim.run_s(15);
        let (mut unproved, mut trips) = (0, Vec::from_iter(sim.history().into_values().filter(|it| it.sent.is_some())));
        trips.sort_by_key(|trip| trip.sent.unwrap().id.seq);
        for trip in trips {
            let relays = trip.sent.unwrap().relays;
            assert!(unproved <= 2 || relays == first || !first.iter().all(|it| relays.contains(it)), "seed {seed}");
            unproved += u32::from(relays == first && !trip.is_proved());
        }
    }
}

/// An alert comes only of a receipt.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_the_log_hears_of_a_diversion_although_her_machine_dies_just_after_it() {
    let mut sim = super::working(1);
    sim.diversion = 4 * RTT;
    sim.offer();
    while !sim.events.iter().any(|(_, it)| matches!(it, Event::Sent { tag: 2, .. })) {
        sim.run(Duration::from_millis(1));
    }
    sim.detour = Box::new(|from, _, _| (from != CLIENT).then_some(Duration::ZERO));
    sim.run_s(60);
    assert!(sim.bureau.receipts.values().any(|(_, verdict)| !verdict.is_proved()), "a known issue");
}
