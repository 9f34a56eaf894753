//! How soon a new command has sent, from a home that has sent before.

use alibi_base::PublicKey;
use alibi_earth::{Bottleneck, Limits};
use alibi_records::snapshot::{CircuitKey, Entry};

use super::sim::CLIENT;
use super::*;
use crate::Slot;

/// A client whose only route is this, and that has used it.
fn used(seed: u64, timing: Timing, route: &[u8]) -> Sim {
    let mut sim = Sim::new(seed, |profile| profile.timing = timing);
    (sim.bureau.routes, sim.bureau.rtt_us) = (vec![route.to_vec()], 6_000 * (route.len() as u32 + 1));
    send(&mut sim);
    sim
}

/// Starts a command that sends one message, and returns how long it took beyond the log's two commits.
#[track_caller]
fn send(sim: &mut Sim) -> Duration {
    sim.restart();
    let (start, tag) = (sim.now, sim.offer());
    sim.core.close();
    sim.run_s(5);
    let (end, last) = sim.events.last().unwrap();
    assert!(sim.history()[&tag].is_proved() && *last == Event::Closed);
    end.at_least_since(start) - 2 * bureau::COMMIT
}

#[test]
fn a_new_command_is_done_in_three_round_trips_and_under_echo_two_first_stages_more() {
    // Each with the links of its first stage.
    let routes: [(&[u8], u32); 4] = [(&[0, 1, 2], 2), (&[0, 4, 2], 4), (&[0, 4, 1, 2], 3), (&[0, 4, 5, 1, 7, 2], 4)];
    let mut late = Vec::new();
    for (timing, (route, first_links)) in TIMINGS.into_iter().flat_map(|timing| routes.map(|route| (timing, route))) {
        let took = send(&mut used(1, timing, route));
        let rtt = 2 * LINK * (route.len() as u32 + 1);
        let echoes = 2 * (2 * LINK * first_links) * u32::from(timing == Timing::Echo);
        println!("{timing:?} by {route:?}: {:.2} RTTs", took.div_duration_f64(rtt));
        late.extend((took > 3 * rtt + echoes + LINK).then_some((timing, route, took)));
    }
    assert_eq!(late, []);
}

#[test]
fn a_program_that_awaits_receipts_in_an_open_session_is_done_in_two_round_trips_whatever_it_did_last() {
    let mut sim = used(1, Timing::Own, &[0, 1, 2]);
    sim.restart();
    for offers in [3, 1, 1] {
        let (start, tag) = (sim.now, (0..offers).fold(0, |_, _| sim.offer()));
        sim.core.await_receipts();
        sim.run_s(3);
        let saved = sim.events.iter().rfind(|(_, event)| matches!(event, Event::Saved { .. })).unwrap().0;
        let took = saved.at_least_since(start) - bureau::COMMIT;
        assert!(sim.history()[&tag].is_proved() && (offers > 1 || took <= 2 * RTT + LINK), "{took:?}");
    }
}

#[test]
fn a_bureau_that_has_restarted_costs_one_command_three_round_trips_and_no_plan() {
    let mut sim = used(2, Timing::Own, &[0, 1, 2]);
    sim.restart_endpoint();
    let (plans, took) = (sim.bureau.plans_asked, send(&mut sim));
    println!("restarted bureau: {:.2} RTTs", took.div_duration_f64(RTT));
    assert!(took <= 6 * RTT + 3 * LINK && sim.bureau.plans_asked == plans, "{took:?}");
    assert!(send(&mut sim) <= 3 * RTT + LINK);
}

#[test]
fn a_remembered_circuit_carries_nothing_once_the_snapshot_lists_its_landmark_otherwise() {
    for timing in TIMINGS {
        let mut sim = used(3, timing, &[0, 1, 2]);
        (sim.bureau.listed[LANDMARK].circuit_key, sim.bureau.snapshot) = (CircuitKey([9; 32]), 11);
        sim.restart();
        let cells = sim.payload_cells.len();
        assert!(sim.try_one().refused.is_some() && sim.payload_cells.len() == cells);
    }
}

#[test]
fn a_remembered_circuit_that_now_makes_a_detour_carries_nothing() {
    for (timing, node) in TIMINGS.into_iter().flat_map(|timing| [CLIENT, 0, 1, 2].map(|node| (timing, node))) {
        let mut sim = used(4, timing, &[0, 1, 2]);
        sim.detour = Box::new(move |from, _, _| Some(Duration::from_millis(90) * u32::from(from == node)));
        sim.restart();
        let cells = sim.payload_cells.len();
        assert!(sim.try_one().refused.is_some() && sim.payload_cells.len() == cells, "{timing:?} {node}");
    }
}

#[test]
fn no_payload_goes_in_a_session_whose_remembered_shard_has_closed() {
    let mut sim = used(6, Timing::Own, &[0, 1, 2]);
    sim.bureau.open_shard = 1;
    send(&mut sim);
    let used = sim.history()[&2].sent.unwrap().id.session;
    assert!(sim.bureau.contexts.values().all(|it| (it.session.id() == used) == (it.session.shard == 1)));
    assert!(sim.bureau.openings.keys().eq(sim.bureau.counts.keys()), "every session has its count");
}

#[test]
fn what_a_new_command_asks_beside_its_message_costs_no_proof_on_a_slow_link() {
    for (timing, slack_ms) in TIMINGS.into_iter().flat_map(|timing| [3, 6, 12, 24].map(|ms| (timing, ms))) {
        let mut sim = used(7, timing, &[0, 4, 2]);
        let limit = sim.events.iter().find_map(|(_, it)| if let Event::Ready(it) = it { it.max_rtt } else { None });
        let cell_time = (limit.unwrap() - RTT - Duration::from_millis(slack_ms)) / 2;
        let mbit = Some(1228.0 * 8.0 / cell_time.as_micros() as f64);
        sim.bottleneck = Some(Bottleneck::new(Limits { mbit, buffer_ms: 500.0, ..Limits::default() }, 7));
        // She knows none of these, so their proof is sent too.
        let volunteer = sim.bureau.listed[0].clone();
        sim.bureau.listed.extend((100..200).map(|number| Entry { key: PublicKey([number; 32]), ..volunteer.clone() }));
        sim.bureau.snapshot = 11;
        let contacts = alibi_protocol::Contacts::from_bytes(&sim.disk[&Slot::Contacts]);
        send(&mut sim);
        assert!(
            alibi_protocol::Contacts::from_bytes(&sim.disk[&Slot::Contacts]) != contacts,
            "{timing:?}, {slack_ms} ms: her contacts were not renewed"
        );
    }
}

#[test]
fn any_one_packet_that_is_lost_before_the_payload_costs_less_than_a_second() {
    for (timing, lost) in TIMINGS.into_iter().flat_map(|timing| (1..60).map(move |lost| (timing, lost))) {
        let (mut sim, mut count, mut has_left) = (used(5, timing, &[0, 1, 2]), 0, false);
        sim.detour = Box::new(move |_, _, is_payload| {
            (count, has_left) = (count + 1, has_left || is_payload);
            (count != lost || has_left).then_some(Duration::ZERO)
        });
        let took = send(&mut sim);
        assert!(took < Duration::from_secs(1), "{timing:?}, packet {lost}: {took:?}");
    }
}
