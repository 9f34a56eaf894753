//! Resends that hide in TCP. A segment goes by China, and its copy goes straight and is in time.

use alibi_world::{Node, World};

use super::crosses;
use super::madrid::{BERLIN, LISBON, VOLUNTEERS, beats, by_madrid, hijack};

/// The clients have no UDP. For a millisecond in every twenty, all that these nodes send goes by China.
fn flickering(senders: impl Iterator<Item = Node>) -> World {
    let mut world = by_madrid(LISBON, BERLIN);
    world.settings.network.udp_blocked = 1.0;
    world.clients.truncate(3);
    world.clients.iter_mut().for_each(|client| client.policy.never = "CN".parse().unwrap());
    for sender in senders {
        world.events.extend(beats(0.0, 0.02).map(|at_s| hijack(at_s, 0.001, "CN", sender, None)));
    }
    world
}

#[test]
fn her_own_kernels_resend_ignored() {
    crosses("OwnResendIgnored", &flickering((0..3).map(Node::Client)));
}

#[test]
fn the_entrys_resend_ignored() {
    crosses("EntryResendIgnored", &flickering((0..VOLUNTEERS / 2).map(Node::Relay)));
}

#[test]
fn a_verdict_before_the_kernels_report() {
    crosses("VerdictBeforeReport", &flickering((0..3).map(Node::Client)));
}
