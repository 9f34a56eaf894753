//! A world with one tight stage, and events to put in it.

use alibi_world::{Action, Behaviour, Client, Endpoint, Event, Hijack, Node, Place, Policy, Relay, World};

pub const BERLIN: Place = Place::new(52.52, 13.40);
pub const MADRID: Place = Place::new(40.42, -3.70);
pub const LISBON: Place = Place::new(38.72, -9.14);
/// Those at the clients' end come first, then those at the bureau's, then the landmark.
pub const VOLUNTEERS: usize = 6;
pub const LANDMARK: Node = Node::Relay(VOLUNTEERS);
const DURATION_S: f64 = 8.0;

/// Clients avoid Russia, on perfect links. The volunteers at each end have one operator, so every circuit needs the
/// landmark in Madrid. The stage at Berlin has about 3 ms to spare, and a way by Kaliningrad takes 4 more than the
/// straight one. The stage at Lisbon has over 15.
pub fn by_madrid(clients: Place, bureau: Place) -> World {
    let mut world = World::default();
    let (network, policy) = (&mut world.settings.network, Policy { never: "RU".parse().unwrap(), never_twice: false });
    (network.stretch, network.hop_ms, network.jitter_ms) = ([1.0, 1.0], 0.0, 0.0);
    (world.settings.warmup_s, world.settings.duration_s) = (2.0, DURATION_S);
    let volunteer = |number: usize| {
        let (place, operator) = if number < VOLUNTEERS / 2 { (clients, "near") } else { (bureau, "far") };
        Relay { operator: operator.into(), ..Relay::new(format!("r{number}"), place).with_capacity(100_000) }
    };
    world.relays = (0..VOLUNTEERS).map(volunteer).chain([Relay::landmark("madrid".into(), MADRID)]).collect();
    world.endpoints = vec![Endpoint { name: "bureau".into(), place: bureau, service_ms: 0.0 }];
    let client = |number| Client {
        max_unproved: Some(1_000),
        per_minute: 600.0,
        reply_bytes: 1_500,
        ..Client::new(format!("c{number}"), clients, 0, policy)
    };
    world.clients = (0..10).map(client).collect();
    world
}

/// Every `every_s`, for a share of that time, all that goes one way between Madrid and Berlin goes by Russia.
pub fn hijack_one_way(world: &mut World, toward_clients: bool, every_s: f64, share: f64) {
    let in_berlin = (0..VOLUNTEERS).filter(|&relay| world.relays[relay].place == BERLIN).map(Node::Relay);
    let toward_berlin = (world.clients[0].place == BERLIN) == toward_clients;
    for relay in Vec::from_iter(in_berlin) {
        let (from, to) = if toward_berlin { (LANDMARK, relay) } else { (relay, LANDMARK) };
        world.events.extend(beats(0.0, every_s).map(|at_s| hijack(at_s, every_s * share, "RU", from, Some(to))));
    }
}

/// The exits hold some cells back, and routes flicker, so that the two cells of a reply go different ways.
pub fn cells_part_ways(clients: Place, bureau: Place) -> World {
    let mut world = by_madrid(clients, bureau);
    world.relays[VOLUNTEERS / 2..VOLUNTEERS].iter_mut().for_each(|exit| exit.behaviours = vec![Behaviour::ShiftDelay]);
    hijack_one_way(&mut world, true, 0.02, 0.2);
    world
}

pub fn hijacked_throughout(clients: Place, bureau: Place) -> World {
    let mut world = by_madrid(clients, bureau);
    hijack_one_way(&mut world, true, DURATION_S, 1.0);
    world
}

/// Times until the end of this world.
pub fn beats(first_s: f64, every_s: f64) -> impl Iterator<Item = f64> {
    (0..).map(move |beat| first_s + f64::from(beat) * every_s).take_while(|&at_s| at_s < DURATION_S)
}

pub fn hijack(at_s: f64, for_s: f64, country: &str, from: Node, to: Option<Node>) -> Event {
    let hijack = Hijack { country: country.parse().unwrap(), share: 1.0, for_s, within_km: None, from: Some(from), to };
    Event { at_s, action: Action::Hijack(hijack) }
}

pub fn stop(at_s: f64, node: Node, stop_ms: f64) -> Event {
    Event { at_s, action: Action::Clock { node, step_ms: 0.0, slew_ppm: 0.0, stop_ms } }
}

pub fn sleep(at_s: f64, node: Node, for_s: f64) -> Event {
    Event { at_s, action: Action::Sleep { node, for_s, to: None } }
}
