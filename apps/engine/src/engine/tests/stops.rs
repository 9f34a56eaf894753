//! What still leaves on a circuit once it is stopped. From outside, a cued probe looks like a cued request.

use std::time::Duration;

use alibi_proof::Timing;
use rand::Rng;

use super::sim::{CLIENT, Sim};
use super::{RTT, ask_twice};
use crate::Event;
use crate::routing::circuit::Role;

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

/// Two requests are late on a link that only the shorter circuit takes, and all after them are lost there. So the verdict that
/// passes its count comes only once it is given up.
#[test]
fn a_circuit_with_all_the_relays_of_another_carries_nothing_while_that_ones_round_trips_may_yet_stop_it() {
    let (short, long) = ([0, 4, 2], [0, 4, 5, 2]);
    let mut standbys = 0;
    for seed in 0..20 {
        let mut sim = Sim::new(seed, |profile| profile.max_unproved = Some(2));
        sim.bureau.routes = vec![short.into(), long.into()];
        sim.bureau.routes.rotate_left(seed as usize % 2);
        sim.load(15, 10.0);
        sim.run_s(3);
        if let Some([active, standby]) = sim.core.circuits.active_and_standby() {
            assert!(standby.relays.len() < active.relays.len(), "seed {seed}: the standby can outlast nothing");
            (active.role, standby.role, standbys) = (Role::Standby, Role::Active, standbys + 1);
        }
        let mut requests = 0;
        sim.detour = Box::new(move |from, to, is_payload| {
            requests += u32::from((from, to) == (4, 2) && is_payload);
            if (from, to) == (4, 2) { (requests <= 2).then_some(RTT) } else { Some(Duration::ZERO) }
        });
        (0..3).for_each(|_| _ = sim.offer());
        sim.run(2 * RTT + RTT / 2);
        sim.load(3, 100.0);
        sim.run_s(15);
        let mut trips = Vec::from_iter(sim.history().into_values().filter(|trip| trip.sent.is_some()));
        trips.sort_by_key(|trip| trip.sent.unwrap().id.seq);
        let mut unproved = 0;
        for trip in trips {
            let is_short = trip.sent.unwrap().relays.len() == short.len();
            assert!(is_short || unproved <= 2, "seed {seed}");
            unproved += u32::from(is_short && !trip.is_proved());
        }
        assert!(unproved > 2, "seed {seed}");
    }
    assert!(standbys > 0);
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
