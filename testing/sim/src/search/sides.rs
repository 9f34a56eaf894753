//! A world in which delay changes sides just as one end's clocks stop, and a never-twice leg is diverted.
//!
//! Chance would hardly bring those together. A stop makes one way seem slower and the other quicker, and here the link
//! between the landmarks gives up as much delay in the first as it gains in the second.

use alibi_world::{Action, Client, Endpoint, Event, Hijack, Node, Place, Policy, Relay, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::clocks::stop;

/// The end that is stopped, and the other.
const KYIV: Place = Place::new(50.45, 30.52);
const MADRID: Place = Place::new(40.42, -3.70);
/// A way between the two by this country takes as much beyond the straight one as a stop lasts.
const RESERVE: &str = "CV";
const STOP_MS: f64 = 32.5;
/// At each end, where there are two landmarks too.
const VOLUNTEERS: usize = 4;
const EVERY_S: f64 = 3.0;
/// Cells that leave for the stopped end this long before a stop are diverted, so their pairs hold all of it.
const DIVERTED_S: f64 = 0.005;

fn stops_clients(seed: u64) -> bool {
    seed.is_multiple_of(2)
}

pub(super) fn world(seed: u64, duration_s: f64) -> World {
    stopping(seed, duration_s, STOP_MS, Some(RESERVE))
}

fn stopping(seed: u64, duration_s: f64, stop_ms: f64, reserve: Option<&str>) -> World {
    let (mut world, random) = (calm(seed, duration_s), &mut StdRng::seed_from_u64(seed));
    let stopped = match stops_clients(seed) {
        true => Vec::from_iter((0..world.clients.len()).map(Node::Client)),
        false => vec![Node::Endpoint(1)],
    };
    let mut hijack = |at_s: f64, for_s: f64, country: &str, from: Option<Node>, to: Option<Node>| {
        let country = country.parse().expect("it is a country");
        let hijack = Hijack { country, share: 1.0, for_s, within_km: None, from, to };
        world.events.push(Event { at_s, action: Action::Hijack(hijack) });
    };
    let beats = (0..(duration_s / EVERY_S) as u32).map(|beat| f64::from(beat) * EVERY_S);
    let beats = Vec::from_iter(beats.map(|at_s| (at_s, at_s + EVERY_S * random.random_range(0.7..0.9))));
    for &(begins_s, stop_s) in &beats {
        if let Some(reserve) = reserve {
            let [own, other] = [2 * VOLUNTEERS, 2 * VOLUNTEERS + 2].map(|relay| Some(Node::Relay(relay)));
            hijack(begins_s, stop_s - begins_s, reserve, own, other);
            hijack(stop_s, begins_s + EVERY_S - stop_s, reserve, other, own);
        }
        stopped.iter().for_each(|&node| hijack(stop_s - DIVERTED_S, DIVERTED_S, "ES", None, Some(node)));
    }
    for (at_s, node) in beats.iter().flat_map(|&(_, at_s)| stopped.iter().map(move |&node| (at_s, node))) {
        world.events.extend(stop(node, stop_ms).map(|(after_s, action)| Event { at_s: at_s + after_s, action }));
    }
    world.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    world
}

/// The same with no event.
fn calm(seed: u64, duration_s: f64) -> World {
    let mut world = World::default();
    let network = &mut world.settings.network;
    (network.stretch, network.hop_ms, network.jitter_ms) = ([1.0, 1.0], 0.0, 0.0);
    (world.settings.seed, world.settings.warmup_s, world.settings.duration_s) = (seed, 0.0, duration_s);
    // Of the two bureaus, which stand together, the second is not steady. Nor is every second landmark.
    world.settings.infrastructure.steady_share = 0.5;
    let volunteer = |number: usize| {
        Relay::new(format!("r{number}"), if number < VOLUNTEERS { KYIV } else { MADRID }).with_capacity(100_000)
    };
    let landmarks =
        (0..).zip([KYIV, KYIV, MADRID, MADRID]).map(|(number, at)| Relay::landmark(format!("lm{number}"), at));
    world.relays = (0..2 * VOLUNTEERS).map(volunteer).chain(landmarks).collect();
    let (clients, bureau) = if stops_clients(seed) { (KYIV, MADRID) } else { (MADRID, KYIV) };
    world.endpoints =
        ["steady", "paused"].map(|name| Endpoint { name: name.into(), place: bureau, service_ms: 20.0 }).into();
    let policy = Policy { never: Default::default(), never_twice: true };
    let client = |number| Client {
        max_unproved: Some(1_000),
        per_minute: 240.0,
        endpoint: None,
        is_virtual: true,
        ..Client::new(format!("c{number}"), clients, 0, policy)
    };
    world.clients = (0..150).map(client).collect();
    world
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_that_changes_sides_hides_no_stop_of_either_end() {
        let proved = |world: World| {
            let findings = crate::simulate(&world, None).unwrap();
            assert_eq!(findings.summary.broken_promises(), [""; 0]);
            findings.report(&world).unwrap().proved_saved
        };
        (0..2).for_each(|seed| _ = proved(world(seed, 15.0)));
        assert!(proved(calm(0, 6.0)) > 1_000);
    }

    /// The stop is shorter than the circuit's RTT, so that end's own readings stay possible. An endpoint that can be
    /// stopped is given no payload to divert.
    #[test]
    fn no_stop_of_an_end_hides_its_diverted_leg() {
        for seed in 0..2 {
            let world = stopping(seed, 12.0, 22.0, None);
            let findings = crate::simulate(&world, None).unwrap();
            let (counts, proved) = (findings.summary.whole_run(), findings.report(&world).unwrap().proved_saved);
            assert_eq!(findings.summary.broken_promises(), [""; 0], "{counts}");
            assert_eq!(counts.detoured > 3, stops_clients(seed), "{counts}");
            assert!(proved > 1_000, "{counts}; {proved} Proved");
        }
    }
}
