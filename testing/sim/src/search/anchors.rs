//! Landmarks and endpoints that reboot, sleep or are cloned, at home or elsewhere.

use alibi_world::{Action, Event, Node, Place, World};
use rand::Rng;
use rand::rngs::StdRng;

use super::{one_of, places};

/// The world's landmarks and endpoints.
pub(super) fn all(world: &World) -> impl Iterator<Item = Node> {
    let landmarks = (0..world.relays.len()).filter(|&relay| world.relays[relay].landmark).map(Node::Relay);
    landmarks.chain((0..world.endpoints.len()).map(Node::Endpoint))
}

/// Some of the anchors do one of those every so often, and the rest stay to time them. Each says nothing of it.
pub(super) fn unsettle(world: &mut World, random: &mut StdRng) {
    let (share, end_s) = (one_of(&[0.1, 0.3, 0.6], random), world.settings.duration_s);
    for node in Vec::from_iter(all(world).filter(|_| random.random_bool(share))) {
        let home = match node {
            Node::Relay(relay) => world.relays[relay].place,
            Node::Endpoint(endpoint) => world.endpoints[endpoint].place,
            _ => unreachable!("it is an anchor"),
        };
        // Nothing else may restart it meanwhile.
        world.events.retain(|event| !matches!(event.action, Action::Kill(it) | Action::Start(it) | Action::Pause(it) | Action::Resume(it) if it == node));
        let mut at_s = random.random_range(0.0..20.0);
        while at_s < end_s {
            let (to, for_s) = (somewhere(world, home, random), one_of(&[0.003, 0.05, 1.0, 8.0], random));
            let action = match random.random_range(0..3) {
                // Added delay makes it seem as far from the others as its survey says.
                0 => Action::Displace { node, to, ms: one_of(&[0.0, 0.0, 2.0], random) },
                1 => Action::Sleep { node, for_s, to: Some(to) },
                _ => Action::Clone { node, at: to, for_s },
            };
            world.events.push(Event { at_s, action });
            at_s += for_s + random.random_range(0.1..30.0);
        }
    }
}

/// Its home, a place near it or far from it, beside another landmark, or the nearest of a country that a client forbids.
fn somewhere(world: &World, home: Place, random: &mut StdRng) -> Place {
    let landmarks = Vec::from_iter(world.landmarks().map(|landmark| landmark.place));
    let never = world.clients[random.random_range(0..world.clients.len())].policy.never;
    match random.random_range(0..4) {
        0 => home,
        1 => places::around(home, one_of(&[50.0, 500.0, 3_000.0], random), random),
        2 => places::around(one_of(&landmarks, random), 30.0, random),
        _ => places::just_inside(never, [home; 2], random).unwrap_or(home),
    }
}
