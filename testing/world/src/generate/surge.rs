//! A breaking story in South Africa, whose reporters can prove only through the few dozen relays there.

use super::builder::{Builder, Urn, cities_of, city, countries};
use super::clients::USUAL_CROWD;
use super::fenwater;
use crate::{Action, Policy};

const STORY_SHARE: f64 = 0.1;
const SURGE_FACTOR: f64 = 4.0;
/// At full scale. Smaller worlds have fewer, so that each stays fast enough to prove through.
const STORY_RELAYS: f64 = 36.0;
const FEWEST_STORY_RELAYS: usize = 8;
const PACKETS_PER_ROUND_TRIP: f64 = 6.0;
/// Every way out of southern Africa passes too near one of these.
const STORY_POLICY: &str = "CD TZ";
const STORY_BUREAU: &str = "Cape Town";
const RELAY_CITIES: [&str; 3] = ["Johannesburg", "Cape Town", "Durban"];

/// The story asks for 70% of what its relays can carry once the largest has died.
pub(super) fn usual(builder: &mut Builder) {
    surge(builder, 0.7);
}

pub(super) fn overloaded(builder: &mut Builder) {
    surge(builder, 3.0);
}

fn surge(builder: &mut Builder, demand_over_capacity: f64) {
    fenwater::network(builder);
    let (scale, bureau) = (builder.scale, city(STORY_BUREAU));
    builder.scale *= 1.0 - STORY_SHARE;
    builder.add_crowd(&USUAL_CROWD);
    builder.scale = scale;

    let (first, endpoint) = (builder.world.clients.len(), builder.add_endpoint(bureau.name, bureau.place));
    let homes = Urn::new(cities_of(bureau.country).map(|city| (city.place, f64::from(city.population))));
    let at_s = (builder.duration_s() / 4.0).round();
    builder.world.settings.story_at_s = Some(at_s);
    for _ in 0..(first as f64 * STORY_SHARE / (1.0 - STORY_SHARE)).round() as usize {
        let home = *homes.draw(builder);
        let client = builder.add_client(home, endpoint, Policy { never: countries(STORY_POLICY), never_twice: false });
        (builder.world.clients[client].story, builder.world.clients[client].per_minute) = (true, builder.spread(0.8));
        builder.at(at_s, Action::Rate { client: Some(client), factor: SURGE_FACTOR });
    }
    builder.share_load(first, STORY_SHARE);

    let per_s = builder.world.clients[first..].iter().map(|client| client.per_minute).sum::<f64>() / 60.0;
    let largest = story_relays(builder, per_s * SURGE_FACTOR * PACKETS_PER_ROUND_TRIP / demand_over_capacity);
    builder.at((builder.duration_s() * 0.6).round(), Action::Leave { relay: largest });
}

/// Adds relays so that all but the largest, which it returns, serve `capacity` packets a second together. Any other
/// relay or landmark in the region goes elsewhere, or it would carry the story alone.
fn story_relays(builder: &mut Builder, capacity: f64) -> usize {
    let (centre, elsewhere) = (city(RELAY_CITIES[0]).place, city("Amsterdam").place);
    let in_region = |place: crate::Place| place.distance_m(centre) < 3_500_000.0;
    for relay in builder.world.relays.iter_mut().filter(|relay| in_region(relay.place)) {
        (relay.place, relay.claimed) =
            (elsewhere, if relay.claimed == relay.place { elsewhere } else { relay.claimed });
    }
    builder.world.events.retain(|event| !matches!(event.action, Action::Move { to, .. } if in_region(to)));

    let count = ((STORY_RELAYS * builder.scale.sqrt().min(1.0)) as usize).max(FEWEST_STORY_RELAYS);
    let mut sizes: Vec<_> = (0..count).map(|_| builder.spread(0.5)).collect();
    sizes.sort_by(f64::total_cmp);
    let unit = capacity / sizes[..count - 1].iter().sum::<f64>();
    let places = Urn::zipf(RELAY_CITIES.map(|name| city(name).place), 1.0);
    for size in sizes {
        let place = *places.draw(builder);
        builder.add_relay(place, (size * unit).max(1.0));
    }
    let largest = builder.world.relays.len() - 1;
    builder.add_landmarks();
    builder.world.relays.retain(|relay| !relay.landmark || !in_region(relay.place));
    largest
}
