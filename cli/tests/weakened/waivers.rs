//! Clients who waive what they cannot prove.

use alibi_judge::Fault;
use alibi_world::World;

use super::{catches, madrid};
use crate::lisbon_to_paris;

/// Their ways to Paris cross Spain, which has some of the relays, and for a while one crosses China too.
fn waiving_spain() -> World {
    let mut world = lisbon_to_paris(&["CN ES"; 6], 3, 12.0);
    world.clients.iter_mut().for_each(|client| client.anyway = true);
    world.events.push(madrid::hijack(8.0, 2.0, "CN", alibi_world::Node::Client(0), None));
    world
}

#[test]
fn a_receipt_that_hides_its_waiver() {
    let sound = catches("WaiverUntold", &waiving_spain(), Fault::OtherWaiver);
    assert!(["waived", "detoured"].iter().all(|count| sound[count].as_u64() > Some(0)));
    assert_eq!(sound["proved_saved"], 0);
}

#[test]
fn a_relay_in_a_country_that_is_waived() {
    catches("WaivedRelays", &waiving_spain(), Fault::HostForbidden);
}
