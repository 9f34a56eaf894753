//! Each weakened form of the stage rule gives false proofs in the simulator, and the judge finds them.

use alibi_judge::Fault;
use alibi_world::{Action, Behaviour, Client, Endpoint, Event, Hijack, Node, Place, Policy, Relay, World};

use crate::has;
use crate::lab_run::{Run, broken, run_by};

const BERLIN: Place = Place::new(52.52, 13.40);
const MADRID: Place = Place::new(40.42, -3.70);
const LISBON: Place = Place::new(38.72, -9.14);
/// Those at the clients' end come first, then those at the bureau's, then the landmark.
const VOLUNTEERS: usize = 6;
const LANDMARK: Node = Node::Relay(VOLUNTEERS);

/// Clients avoid Russia, on perfect links. The volunteers at each end have one operator, so every circuit needs the
/// landmark in Madrid. The stage at Berlin has about 3 ms to spare, and a way by Kaliningrad takes 4 more than the
/// straight one. The stage at Lisbon has over 20.
fn by_madrid(clients: Place, bureau: Place) -> World {
    let mut world = World::default();
    let (network, policy) = (&mut world.settings.network, Policy { never: "RU".parse().unwrap(), never_twice: false });
    (network.stretch, network.hop_ms, network.jitter_ms) = ([1.0, 1.0], 0.0, 0.0);
    (world.settings.warmup_s, world.settings.duration_s) = (2.0, 8.0);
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

/// Every `every_s`, for a share of that time, all that goes back from `from` to Madrid, or from Madrid to Berlin, goes
/// by Russia.
fn hijack_on_the_way_back(world: &mut World, every_s: f64, share: f64) {
    let in_berlin = (0..VOLUNTEERS).filter(|&relay| world.relays[relay].place == BERLIN).map(Node::Relay);
    let toward_clients = |relay| if world.clients[0].place == BERLIN { (LANDMARK, relay) } else { (relay, LANDMARK) };
    let links: Vec<_> = in_berlin.map(toward_clients).collect();
    for beat in 0..(world.settings.duration_s / every_s) as u32 {
        for &(from, to) in &links {
            let (country, from, to) = ("RU".parse().unwrap(), Some(from), Some(to));
            let hijack = Hijack { country, share: 1.0, for_s: every_s * share, within_km: None, from, to };
            world.events.push(Event { at_s: f64::from(beat) * every_s, action: Action::Hijack(hijack) });
        }
    }
}

/// The exits hold some cells back, and routes flicker, so that the two cells of a reply go different ways.
fn cells_part_ways(clients: Place, bureau: Place) -> World {
    let mut world = by_madrid(clients, bureau);
    world.relays[VOLUNTEERS / 2..VOLUNTEERS].iter_mut().for_each(|exit| exit.behaviours = vec![Behaviour::ShiftDelay]);
    hijack_on_the_way_back(&mut world, 0.02, 0.2);
    world
}

fn hijacked_throughout(clients: Place, bureau: Place) -> World {
    let mut world = by_madrid(clients, bureau);
    hijack_on_the_way_back(&mut world, 8.0, 1.0);
    world
}

fn simulate(world: &World, plant: &str) -> Run {
    run_by("sim", world, plant)
}

/// The sound rule must meet the same detours, and prove other round trips in stages.
fn catches(plant: &str, world: &World) {
    assert!(has(&simulate(world, plant), Fault::CrossedForbidden), "{plant} was not caught");
    let sound = simulate(world, "");
    assert_eq!(broken(&sound), [""; 0]);
    assert!(sound["staged_detoured"].as_u64() > Some(0) && sound["staged_proved"].as_u64() > Some(0));
}

#[test]
fn the_worst_pair_chosen_by_its_whole_rtt() {
    catches("WorstPairByRtt", &cells_part_ways(BERLIN, LISBON));
}

#[test]
fn a_backward_stamp_not_bound_to_its_cell() {
    catches("StampUnbound", &cells_part_ways(LISBON, BERLIN));
}

#[test]
fn a_stage_skipped() {
    catches("StageSkipped", &hijacked_throughout(BERLIN, LISBON));
}

/// Over a slow service's hold, a landmark's clock that is fast gains more than the detour takes.
#[test]
fn no_allowance_for_drift() {
    let mut world = hijacked_throughout(BERLIN, LISBON);
    world.endpoints[0].service_ms = 12_000.0;
    // Only replies are hijacked, and the first come back just before that ends.
    world.events.iter_mut().for_each(|event| event.at_s += 6.0);
    world.settings.duration_s = 20.0;
    catches("NoDrift", &world);
}

/// This needs no bug, only an operator who calls a paused virtual machine steady.
#[test]
fn a_steady_landmark_s_clock_stopped() {
    let mut world = hijacked_throughout(LISBON, BERLIN);
    let stop = Action::Clock { node: LANDMARK, step_ms: 0.0, slew_ppm: 0.0, stop_ms: 4.0 };
    world.events.extend((0..200).map(|beat| Event { at_s: f64::from(beat) / 25.0, action: stop.clone() }));
    assert!(has(&simulate(&world, ""), Fault::CrossedForbidden));
}
