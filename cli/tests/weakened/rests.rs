//! Weakened forms of the rule by which an upload's Unproved pieces rest a circuit.

use alibi_judge::Fault;
use alibi_world::{Node, Policy, World};

use super::catches;
use super::madrid::{BERLIN, LISBON, VOLUNTEERS, by_madrid, hijack};

const DURATION_S: f64 = 20.0;

/// Two uploads, one under each timing, of pieces with three cells. A way by Russia is so little too late that it passes for jitter.
fn uploads() -> World {
    let mut world = by_madrid(BERLIN, LISBON);
    world.settings.duration_s = DURATION_S;
    world.clients.truncate(2);
    for (number, client) in world.clients.iter_mut().enumerate() {
        (client.uploads, client.max_unproved, client.is_virtual) = (true, None, number == 1);
        (client.per_minute, client.request_bytes, client.reply_bytes) = (3_000.0, 2_500, 100);
    }
    world
}

/// Every so often, all that the clients send goes by Russia for a while.
fn diverted(mut world: World, every_s: f64, for_s: f64) -> World {
    for client in 0..world.clients.len() {
        let times_s = (1..).map(|beat| f64::from(beat) * every_s).take_while(|&at_s| at_s < DURATION_S);
        world.events.extend(times_s.map(|at_s| hijack(at_s, for_s, "RU", Node::Client(client), None)));
    }
    world
}

fn now_and_then() -> World {
    diverted(uploads(), 2.0, 0.2)
}

/// Over a fifth of the pieces are diverted, and seldom four in a row.
fn flickering() -> World {
    let mut world = diverted(uploads(), 0.02, 0.005);
    world.clients.iter_mut().for_each(|client| client.per_minute *= 3.0);
    world
}

#[test]
fn no_rest_after_four_in_a_row() {
    let sound = catches("NoRestAfterRow", &now_and_then(), Fault::PayloadInRest);
    assert!(sound["pieces_detoured"].as_u64() > Some(30));
}

#[test]
fn no_rest_after_over_a_fifth() {
    catches("NoRestAfterFifth", &flickering(), Fault::PayloadInRest);
}

#[test]
fn a_rest_that_ends_too_soon() {
    for plant in ["RestWithoutProbes", "ShortProbes", "LateProbesPass"] {
        catches(plant, &diverted(uploads(), 2.0, 0.4), Fault::PayloadInRest);
    }
}

#[test]
fn rests_that_never_stop_a_circuit() {
    catches("EndlessRests", &diverted(uploads(), 0.4, 0.2), Fault::PayloadAfterLastRest);
    catches("LastingDetour", &flickering(), Fault::PayloadAfterLastRest);
}

#[test]
fn a_rest_where_the_count_must_stop_a_circuit() {
    let changed = |change: fn(&mut alibi_world::Client)| {
        let mut world = now_and_then();
        world.clients.iter_mut().for_each(change);
        world
    };
    catches("RestUnderHerCount", &changed(|it| it.max_unproved = Some(3)), Fault::PayloadAfterCount);
    catches("AllArePieces", &changed(|it| it.uploads = false), Fault::PayloadAfterCount);
    let mut twice = changed(|it| it.policy = Policy { never_twice: true, ..it.policy });
    twice.relays.truncate(VOLUNTEERS);
    let landmarks = [("berlin", BERLIN), ("lisbon", LISBON)];
    twice.relays.extend(landmarks.map(|(name, at)| alibi_world::Relay::landmark(name.into(), at)));
    catches("RestUnderNeverTwice", &twice, Fault::PayloadAfterCount);
}
