//! Clients who are not where their settings say.

use alibi_atlas::{Outline, cities};
use alibi_world::{Action, Countries, Event, Place, Town, World};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::one_of;

/// A third of the clients are not in their town from the start, and a third keep leaving it and coming back.
/// Some of the rest name none.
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
            _ if random.random_bool(0.3) => world.clients[client].town = Town::Unset,
            _ => {}
        }
    }
}

/// Any city, a place out of town, or one in a country that she forbids, where it is the least out of her way.
pub(super) fn elsewhere(world: &World, client: usize, random: &mut StdRng) -> Place {
    let client = &world.clients[client];
    let (town, bureau) = (client.place, world.endpoints[client.endpoint.unwrap_or(0)].place);
    match random.random_range(0..4) {
        0 => cities()[random.random_range(0..cities().len())].place,
        1 => around(town, 1_500.0, random),
        _ => {
            just_inside(client.policy.never, [town, bureau], random).unwrap_or_else(|| around(bureau, 1_500.0, random))
        }
    }
}

pub(super) fn around(place: Place, km: f64, random: &mut StdRng) -> Place {
    place.travel(random.random_range(0.0..360.0), random.random_range(0.0..km) * 1e3).rounded()
}

/// A place about where the shortest way between two others touches one of these countries, if it would not anyway.
pub(super) fn just_inside(countries: Countries, [from, to]: [Place; 2], random: &mut StdRng) -> Option<Place> {
    let border = Outline::of(*Vec::from(countries).choose(random)?).via(from, to)?;
    Some(around(border, one_of(&[5.0, 100.0], random), random))
}
