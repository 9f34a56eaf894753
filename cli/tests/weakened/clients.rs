//! Clients that neglect their leases, snapshots and counts.

use alibi_judge::Fault;
use alibi_world::{Action, Endpoint, Event, Node, Which};

use super::{catches, hijacked_one_way};
use crate::{PATIENT, lisbon_to_paris};

fn cut_from_the_directory(at_s: f64, node: Node) -> Event {
    Event { at_s, action: Action::Cut { node, from: Some(Node::Directory(Which::All)), one_way: false } }
}

#[test]
fn the_lease_ignored() {
    let mut world = lisbon_to_paris(&["CN"], PATIENT, 36.0);
    world.events.push(cut_from_the_directory(0.0, Node::Endpoint(0)));
    catches("IgnoreLease", &world, Fault::DirectoryUnreachable);
}

/// The second bureau hears of no new snapshot, and then the first, which gave the clients one, dies as they restart.
#[test]
fn an_older_snapshot_accepted() {
    let mut world = lisbon_to_paris(&["CN"; 10], PATIENT, 15.0);
    world.endpoints.push(Endpoint { name: "behind".into(), ..world.endpoints[0].clone() });
    world.clients.iter_mut().for_each(|client| client.endpoint = None);
    let far_off = Node::Relay(world.relays.iter().position(|relay| relay.place.lat < 0.0).unwrap());
    world.events.push(cut_from_the_directory(0.0, Node::Endpoint(1)));
    world.events.push(Event { at_s: 0.0, action: Action::Wipe(far_off) });
    world.events.push(Event { at_s: 7.0, action: Action::Kill(Node::Endpoint(0)) });
    // After each start a client asks for a lease at once.
    for (at_s, client) in [4.0, 7.0].into_iter().flat_map(|at_s| (0..10).map(move |it| (at_s, Node::Client(it)))) {
        world.events.extend([Action::Kill(client), Action::Start(client)].map(|action| Event { at_s, action }));
    }
    catches("OlderSnapshot", &world, Fault::OlderSnapshot);
}

#[test]
fn payload_after_the_count() {
    catches("PayloadAfterCount", &hijacked_one_way(), Fault::PayloadAfterCount);
}
