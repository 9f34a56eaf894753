//! Machines whose clocks stop, leap, catch up and sleep.

use alibi_world::{Action, Event, Node, Policy, World};
use rand::Rng;
use rand::rngs::StdRng;

use super::{anchors, one_of, places};

/// Most stops of a clock are about as long as a detour, and a few are as long as a lease.
const STOPS_MS: [f64; 8] = [3.0, 6.0, 10.0, 15.0, 25.0, 40.0, 80.0, 200.0];
const LONG_STOP_MS: (f64, f64) = (0.002, 35_000.0);
/// How much faster than true time a clock runs to catch up. The last is a leap.
const HASTES: [f64; 7] = [0.05, 0.25, 0.5, 1.0, 5.0, 50.0, f64::INFINITY];

/// Stops each virtual client with all her clocks, again and again. They may then catch up, at once or a little later.
/// The other clients are suspended as often, and some wake elsewhere.
pub(super) fn trouble_clients(world: &mut World, random: &mut StdRng) {
    for client in 0..world.clients.len() {
        let node = Node::Client(client);
        // What she makes up of each stop. One who makes up more runs ahead.
        let (share, haste) = (one_of(&[0.0, 1.0, 1.0, 1.0, 1.0, 3.0], random), one_of(&HASTES, random));
        again_and_again(world, random, |world, random, stop_ms| {
            if !world.clients[client].is_virtual {
                let (for_s, home) = (stop_ms / 1e3, world.clients[client].place);
                let to =
                    random.random_bool(0.1).then(|| one_of(&[home, places::elsewhere(world, client, random)], random));
                return (vec![(0.0, Action::Sleep { node, for_s, to })], for_s);
            }
            let (hurried_s, ms) = (stop_ms / 1e3 + one_of(&[0.0, 0.0, 0.002, 0.02], random), share * stop_ms);
            let for_s = ms / 1e3 / haste;
            let hurry = (ms > 0.0).then_some((hurried_s, Action::Hurry { client, ms, for_s }));
            (stop(node, stop_ms).into_iter().chain(hurry).collect(), hurried_s + for_s)
        });
    }
}

/// Half the anchors are not stated steady, and their clocks keep stopping. No payload may pass one.
pub(super) fn stop_unsteady_anchors(world: &mut World, random: &mut StdRng) {
    world.settings.infrastructure.steady_share = 0.5;
    // An endpoint's clock matters most to the last stage of never-twice.
    for client in world.clients.iter_mut().filter(|_| random.random_bool(0.25)) {
        client.policy = Policy { never: Default::default(), never_twice: true };
    }
    for node in Vec::from_iter(anchors::all(world).filter(|&node| !world.is_steady(node))) {
        again_and_again(world, random, |_, _, stop_ms| (stop(node, stop_ms).into(), stop_ms / 1e3));
    }
}

/// Stops a node and all its clocks. The times count from the stop.
pub(super) fn stop(node: Node, stop_ms: f64) -> [(f64, Action); 3] {
    let stop = Action::Clock { node, step_ms: 0.0, slew_ppm: 0.0, stop_ms };
    [(0.0, stop), (0.0, Action::Pause(node)), (stop_ms / 1e3, Action::Resume(node))]
}

/// Fills the run with spells that don't overlap. `spell` takes a stop's length, and returns the spell's events, timed
/// from its start, and how long it lasts.
fn again_and_again(
    world: &mut World,
    random: &mut StdRng,
    mut spell: impl FnMut(&World, &mut StdRng, f64) -> (Vec<(f64, Action)>, f64),
) {
    let (longest_gap_s, end_s, mut from_s) = (one_of(&[0.1, 0.3, 2.0, 10.0], random), world.settings.duration_s, 0.0);
    while from_s < end_s {
        from_s += random.random_range(0.001..longest_gap_s);
        let stop_ms = if random.random_bool(LONG_STOP_MS.0) { LONG_STOP_MS.1 } else { one_of(&STOPS_MS, random) };
        let (events, for_s) = spell(world, random, stop_ms);
        if from_s + for_s < end_s {
            world.events.extend(events.into_iter().map(|(after_s, action)| Event { at_s: from_s + after_s, action }));
            from_s += for_s;
        }
    }
}
