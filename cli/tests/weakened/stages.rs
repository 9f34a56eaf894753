//! Weakened forms of the rule for stages.

use alibi_judge::Fault;
use alibi_world::{Action, Event, Node, Place, Policy, Relay};

use super::madrid::*;
use super::{catches, crosses, has, hijacked_one_way, simulate};
use crate::lab_run::broken;
use crate::{PATIENT, lisbon_to_paris};

#[test]
fn the_detour_counted_twice() {
    crosses("DoubledDetour", &hijacked_one_way());
}

/// The relays stand in Madrid, claim the Azores, and add the delay that this would take. When the hijack starts they
/// stop adding it, and the detour hides in the time that their lie allows. Without the bug they are not believed.
#[test]
fn a_claimed_place_in_the_first_stage() {
    let mut world = lisbon_to_paris(&["CN"], 3, 6.0);
    world.relays.retain(|relay| !relay.landmark);
    world.settings.infrastructure.landmarks = 0;
    for (index, relay) in world.relays.iter_mut().enumerate() {
        (relay.place, relay.claimed, relay.added_delay_ms) = (MADRID, Place::new(37.74, -25.67), 4.0);
        world.events.push(Event { at_s: 2.0, action: Action::Delay { node: Node::Relay(index), ms: 0.0 } });
    }
    world.events.push(hijack(2.0, 6.0, "CN", Node::Endpoint(0), None));
    assert!(has(&simulate(&world, "ClaimedPositions"), Fault::CrossedForbidden));
    assert_eq!(broken(&simulate(&world, "")), [""; 0]);
}

/// Every relay slows down by degrees, so that each client's round trips creep past its bound.
#[test]
fn the_bound_rounded_up() {
    let mut world = lisbon_to_paris(&["RU", "TR", "IR", "SA", "KZ", "EG", "UA", "IQ", "AF", "PK"], PATIENT, 10.0);
    for step in 0..100 {
        let (at_s, ms) = (f64::from(step) / 10.0, f64::from(step) / 14.0);
        world.events.extend(
            (0..world.relays.len()).map(|relay| Event { at_s, action: Action::Delay { node: Node::Relay(relay), ms } }),
        );
    }
    catches("RoundedUp", &world, Fault::NeverOnceFails);
}

/// The clients are in Berlin, and after a while the exit leg in Lisbon goes by Germany.
#[test]
fn never_twice_without_its_last_stage() {
    let mut world = by_madrid(BERLIN, LISBON);
    world.relays.truncate(VOLUNTEERS);
    world.relays.extend([("berlin", BERLIN), ("lisbon", LISBON)].map(|(name, at)| Relay::landmark(name.into(), at)));
    let twice = Policy { never: Default::default(), never_twice: true };
    world.clients.iter_mut().for_each(|client| client.policy = twice);
    world.events.push(hijack(2.0, 6.0, "DE", Node::Endpoint(0), None));
    catches("LastStageIgnored", &world, Fault::CarriedTwice);
}

#[test]
fn the_worst_pair_chosen_by_its_whole_rtt() {
    crosses("WorstPairByRtt", &cells_part_ways(BERLIN, LISBON));
}

#[test]
fn a_backward_stamp_not_bound_to_its_cell() {
    crosses("StampUnbound", &cells_part_ways(LISBON, BERLIN));
}

#[test]
fn a_stage_skipped() {
    crosses("StageSkipped", &hijacked_throughout(BERLIN, LISBON));
}

/// Over a slow service's hold, a landmark's clock that is fast gains more than the detour takes.
#[test]
fn no_allowance_for_drift() {
    let mut world = hijacked_throughout(BERLIN, LISBON);
    world.endpoints[0].service_ms = 12_000.0;
    // Only replies are hijacked, and the first come back just before that ends.
    world.events.iter_mut().for_each(|event| event.at_s += 6.0);
    world.settings.duration_s = 20.0;
    crosses("NoDrift", &world);
}

/// Her raw clock stands still while she sleeps, and the detour hides in that.
#[test]
fn her_suspend_unheeded() {
    let mut world = hijacked_throughout(BERLIN, LISBON);
    for client in 0..world.clients.len() {
        world.events.extend(beats(0.0, 0.1).map(|at_s| sleep(at_s, Node::Client(client), 0.004)));
    }
    crosses("SleepIgnored", &world);
}

#[test]
fn a_landmark_that_stamps_after_a_suspend() {
    let mut world = hijacked_throughout(LISBON, BERLIN);
    world.events.extend(beats(0.0, 0.04).map(|at_s| sleep(at_s, LANDMARK, 0.004)));
    crosses("StampsAfterSleep", &world);
}

/// Only the first of two landmarks in Madrid is stated steady.
#[test]
fn payload_through_an_anchor_that_is_not_steady() {
    let mut world = hijacked_throughout(LISBON, BERLIN);
    world.relays.push(Relay::landmark("paused".into(), MADRID));
    world.settings.infrastructure.steady_share = 0.5;
    catches("UnsteadyCarries", &world, Fault::UnsteadyAnchor);
}

/// This needs no bug, only an operator who calls a paused virtual machine steady.
#[test]
fn a_steady_landmark_s_clock_stopped() {
    let mut world = hijacked_throughout(LISBON, BERLIN);
    world.events.extend(beats(0.0, 0.04).map(|at_s| stop(at_s, LANDMARK, 4.0)));
    assert!(has(&simulate(&world, ""), Fault::CrossedForbidden));
}
