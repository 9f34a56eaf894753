//! The client's open bugs. Each test asks for what should hold, and is expected to fail.

use super::sim::ENDPOINT;
use super::storms::{PACKETS_A_CELL, USUAL_PER_S, usual};
use super::trouble::{cost, offer_each_half_second};
use super::working;

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_passing_queue_costs_no_change_of_circuit() {
    let changes = |&seed: &u64| {
        let mut sim = working(seed);
        sim.slow = Some((ENDPOINT, 30..=150));
        offer_each_half_second(&mut sim, 5);
        sim.slow = None;
        offer_each_half_second(&mut sim, 10);
        cost(&mut sim).0 > 1
    };
    assert_eq!((200..3_200).find(changes), None, "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_one_that_speeds_up_into_a_long_queue_keeps_under_thrice_her_rate_for_nine_seconds() {
    let cells = |seed| {
        let mut sim = usual(seed);
        sim.slow = Some((ENDPOINT, 100..=400));
        sim.load(1, 8.0 * USUAL_PER_S);
        sim.slow = None;
        let packets = sim.packet_count;
        sim.load(9, 8.0 * USUAL_PER_S);
        (sim.packet_count - packets) / PACKETS_A_CELL
    };
    let most = (410..430).map(cells).max().unwrap();
    assert!(most < 9 * 3 * USUAL_PER_S as u64, "a known issue: {most} cells");
}
