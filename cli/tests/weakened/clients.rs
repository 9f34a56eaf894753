//! Clients that neglect their leases and counts.

use alibi_judge::Fault;
use alibi_world::{Action, Event, Node, Which};

use super::{catches, hijacked_one_way};
use crate::{PATIENT, lisbon_to_paris};

#[test]
fn the_lease_ignored() {
    let mut world = lisbon_to_paris(&["CN"], PATIENT, 36.0);
    let action = Action::Cut { node: Node::Directory(Which::All), from: None, one_way: false };
    world.events.push(Event { at_s: 0.0, action });
    catches("IgnoreLease", &world, Fault::DirectoryUnreachable);
}

#[test]
fn payload_after_the_count() {
    catches("PayloadAfterCount", &hijacked_one_way(), Fault::PayloadAfterCount);
}
