//! Clients whose clocks and places are not what they seem.

use alibi_atlas::{Outline, cities};
use alibi_world::{Action, Event, Node, Place, Town, World};
use rand::Rng;
use rand::rngs::StdRng;

use super::one_of;

/// Most stops of a clock are about as long as a detour, and a few are as long as a lease.
const STOPS_MS: [f64; 8] = [3.0, 6.0, 10.0, 15.0, 25.0, 40.0, 80.0, 200.0];
const LONG_STOP_MS: (f64, f64) = (0.002, 35_000.0);
/// How much faster than true time a clock runs to catch up. The last is a leap.
const HASTES: [f64; 7] = [0.05, 0.25, 0.5, 1.0, 5.0, 50.0, f64::INFINITY];

/// Stops each client with all her clocks, again and again. They may then catch up, at once or a little later.
pub(super) fn bend_clocks(world: &mut World, random: &mut StdRng) {
    let end_s = world.settings.duration_s;
    for client in 0..world.clients.len() {
        let (node, longest_gap_s, mut at_s) = (Node::Client(client), one_of(&[0.1, 0.3, 2.0, 10.0], random), 0.0);
        // What it makes up of each stop. One that makes up more runs ahead.
        let (share, haste) = (one_of(&[0.0, 1.0, 1.0, 1.0, 1.0, 3.0], random), one_of(&HASTES, random));
        loop {
            at_s += random.random_range(0.001..longest_gap_s);
            let stop_ms = if random.random_bool(LONG_STOP_MS.0) { LONG_STOP_MS.1 } else { one_of(&STOPS_MS, random) };
            let resumed_s = at_s + stop_ms / 1e3;
            let (hurried_s, ms) = (resumed_s + one_of(&[0.0, 0.0, 0.002, 0.02], random), share * stop_ms);
            let for_s = ms / 1e3 / haste;
            if hurried_s >= end_s {
                break;
            }
            let stop = Action::Clock { node, step_ms: 0.0, slew_ppm: 0.0, stop_ms };
            let hurry = (ms > 0.0).then_some((hurried_s, Action::Hurry { client, ms, for_s }));
            let events = [(at_s, stop), (at_s, Action::Pause(node)), (resumed_s, Action::Resume(node))];
            world.events.extend(events.into_iter().chain(hurry).map(|(at_s, action)| Event { at_s, action }));
            at_s = hurried_s + for_s;
        }
    }
}

/// A third of the clients are not in their town from the start, and a third keep leaving it and coming back.
pub(super) fn misplace(world: &mut World, random: &mut StdRng) {
    for client in 0..world.clients.len() {
        let town = world.clients[client].place;
        match random.random_range(0..3) {
            0 => {
                let place = elsewhere(world, client, random);
                (world.clients[client].place, world.clients[client].town) = (place, Town::Wrong(town));
            }
            1 => {
                let mut at_s = random.random_range(0.0..10.0);
                while at_s < world.settings.duration_s {
                    let to = one_of(&[town, elsewhere(world, client, random)], random);
                    world.events.push(Event { at_s, action: Action::Travel { client, to } });
                    at_s += random.random_range(0.5..15.0);
                }
            }
            _ => {}
        }
    }
}

/// Any city, a place out of town, or one in a country that she forbids, where it is the least out of her way.
fn elsewhere(world: &World, client: usize, random: &mut StdRng) -> Place {
    let client = &world.clients[client];
    let (town, never) = (client.place, Vec::from(client.policy.never));
    let bureau = world.endpoints[client.endpoint.unwrap_or(0)].place;
    let around = |place: Place, km: f64, random: &mut StdRng| {
        place.travel(random.random_range(0.0..360.0), random.random_range(0.0..km) * 1e3).rounded()
    };
    match random.random_range(0..4) {
        0 => cities()[random.random_range(0..cities().len())].place,
        1 => around(town, 1_500.0, random),
        _ if never.is_empty() => around(bureau, 1_500.0, random),
        _ => {
            let border = Outline::of(one_of(&never, random)).via(town, bureau).unwrap_or(town);
            around(border, one_of(&[5.0, 100.0], random), random)
        }
    }
}
