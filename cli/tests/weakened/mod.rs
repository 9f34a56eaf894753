//! Each deliberate bug here breaks a promise in the simulator, and the judge finds that.

mod anchors;
mod clients;
mod echo;
mod madrid;
mod rests;
mod stages;
mod tcp;
mod waivers;

use alibi_judge::Fault;
use alibi_world::{Node, World};

use crate::lab_run::{Run, broken, simulate};
use crate::lisbon_to_paris;

pub fn has(report: &serde_json::Value, fault: Fault) -> bool {
    broken(report).iter().any(|line| line.starts_with(fault.describe()))
}

/// The same world runs with and without the bug. The first must break a promise in this way. The second must break
/// none, and prove something. Returns the second.
fn catches(plant: &str, world: &World, fault: Fault) -> Run {
    assert!(has(&simulate(world, plant), fault), "{plant} was not caught");
    let sound = simulate(world, "");
    assert_eq!(broken(&sound), [""; 0]);
    assert!(sound["proved_in_whole_run"].as_u64() > Some(0), "nothing was Proved");
    sound
}

/// The bug must prove a round trip that crossed a forbidden country, and the sound rule must meet such detours too.
fn crosses(plant: &str, world: &World) {
    assert!(catches(plant, world, Fault::CrossedForbidden)["detoured"].as_u64() > Some(0), "nothing was detoured");
}

/// Soon, all that a client in Lisbon sends goes by China, and all that she receives comes straight.
fn hijacked_one_way() -> World {
    let mut world = lisbon_to_paris(&["CN"], 3, 6.0);
    world.events.push(madrid::hijack(2.0, 6.0, "CN", Node::Client(0), None));
    world
}

#[test]
fn a_key_that_opens_a_detoured_piece_is_caught() {
    // The hijack ends, so that the pieces go again and their keys can leave.
    let mut world = lisbon_to_paris(&["CN"], 3, 30.0);
    world.events.push(madrid::hijack(2.0, 3.0, "CN", Node::Client(0), None));
    for plant in ["KeyOfUnproved", "KeyReused"] {
        let sound = catches(plant, &world, Fault::ContentExposed);
        assert!(["pieces_detoured", "keys_sent"].iter().all(|count| sound[count].as_u64() > Some(0)));
    }
}
