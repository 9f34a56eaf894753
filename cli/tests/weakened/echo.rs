//! Weakened forms of `echo`.

use alibi_judge::Fault;
use alibi_world::{Action, Event, Node, World};

use super::madrid::*;
use super::{catches, crosses};
use crate::{PATIENT, lisbon_to_paris};

fn all_virtual(mut world: World) -> World {
    world.clients.iter_mut().for_each(|client| client.is_virtual = true);
    world
}

/// Her clock stops for as long as the detour takes, and soon leaps to the right time.
#[test]
fn her_clock_in_the_first_stage() {
    let mut world = all_virtual(hijacked_throughout(BERLIN, LISBON));
    for client in 0..world.clients.len() {
        world.events.extend(beats(0.0, 0.1).map(|at_s| stop(at_s, Node::Client(client), 4.0)));
        let leap = Action::Hurry { client, ms: 4.0, for_s: 0.0 };
        world.events.extend(beats(0.05, 0.1).map(|at_s| Event { at_s, action: leap.clone() }));
    }
    crosses("EchoSubtracts", &world);
}

#[test]
fn an_answer_that_stands_for_a_cell_which_had_not_come() {
    crosses("EchoUnheard", &all_virtual(cells_part_ways(BERLIN, LISBON)));
}

/// Each hijack is so brief that it takes a payload cell and spares the next cell that goes that way.
fn flickering(toward_clients: bool) -> World {
    let mut world = by_madrid(BERLIN, LISBON);
    hijack_one_way(&mut world, toward_clients, 0.05, 0.1);
    all_virtual(world)
}

#[test]
fn a_request_in_no_pair() {
    crosses("EchoSkipsRequest", &flickering(false));
}

#[test]
fn a_reply_in_no_pair() {
    crosses("EchoSkipsReply", &flickering(true));
}

/// The first client's clock runs at a tenth of the true rate, so by it her lease stays young. The second uses each new
/// snapshot, of which a relay's restarts make several.
#[test]
fn a_lease_aged_on_her_clock() {
    let mut world = all_virtual(lisbon_to_paris(&["CN"; 2], PATIENT, 60.0));
    world.events.extend((0..6_000).map(|beat| stop(f64::from(beat) / 100.0, Node::Client(0), 9.0)));
    let far_off = Node::Relay(world.relays.iter().position(|relay| relay.place.lat < 0.0).unwrap());
    world.events.extend([1.0, 5.0].map(|at_s| Event { at_s, action: Action::Wipe(far_off) }));
    catches("LeaseOnHerClock", &world, Fault::SnapshotSuperseded);
}
