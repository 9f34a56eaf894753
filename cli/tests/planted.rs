//! The judge can fail: it catches each deliberate bug in the running product.
//!
//! `cargo test -p alibi --features planted --test planted`
#![cfg(feature = "planted")]

mod common;
mod lab_run;
mod scratch;
mod weakened;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use alibi_judge::Fault;
use alibi_world::{Action, Client, Event, Hijack, Node, Place, Policy, Which, World};
use lab_run::{broken, run, run_honestly, small};

/// The same world runs with and without the bug. Only the first may break a promise, and must do so in this way.
fn catches(plant: &str, world: &World, fault: Fault) {
    let report = std::thread::scope(|scope| {
        scope.spawn(|| run_honestly(world));
        run(world, plant)
    });
    assert!(has(&report, fault), "{plant} was not caught");
}

fn has(report: &serde_json::Value, fault: Fault) -> bool {
    broken(report).iter().any(|line| line.starts_with(fault.describe()))
}

const LISBON: Place = Place::new(38.72, -9.14);
const HIJACK_AT_S: f64 = 2.0;
const PATIENT: u32 = 1_000;

/// The demo's relays, and for each country a busy client in Lisbon who avoids it on the way to Paris.
fn lisbon_to_paris(countries: &[&str], max_unproved: u32, duration_s: f64) -> World {
    let mut world = small("demo", 7);
    let client = |(number, never): (usize, &&str)| {
        let policy = Policy { never: never.parse().unwrap(), never_twice: false };
        Client {
            max_unproved: Some(max_unproved),
            per_minute: 1_200.0,
            ..Client::new(format!("c{number}"), LISBON, 0, policy)
        }
    };
    world.clients = countries.iter().enumerate().map(client).collect();
    world.events.clear();
    world.settings.duration_s = duration_s;
    world
}

/// Soon, all that the first client sends goes by China, and all that it receives comes straight.
fn hijacked_one_way() -> World {
    let mut world = lisbon_to_paris(&["CN"], 3, 6.0);
    let (country, from) = ("CN".parse().unwrap(), Some(Node::Client(0)));
    let hijack = Hijack { country, share: 1.0, for_s: 6.0, within_km: None, from, to: None };
    world.events.push(Event { at_s: HIJACK_AT_S, action: Action::Hijack(hijack) });
    world
}

#[test]
fn the_detour_counted_twice() {
    catches("DoubledDetour", &hijacked_one_way(), Fault::CrossedForbidden);
}

/// The relays stand in Madrid, claim the Azores, and add the delay that this would take. When the hijack starts they
/// stop adding it, and the detour hides in the time that their lie allows. Without the bug they are not believed.
#[test]
fn claimed_positions_trusted() {
    let mut world = hijacked_one_way();
    world.relays.retain(|relay| !relay.landmark);
    world.settings.infrastructure.landmarks = 0;
    for (index, relay) in world.relays.iter_mut().enumerate() {
        (relay.place, relay.claimed, relay.added_delay_ms) = (Place::new(40.42, -3.70), Place::new(37.74, -25.67), 4.0);
        world.events.push(Event { at_s: HIJACK_AT_S, action: Action::Delay { node: Node::Relay(index), ms: 0.0 } });
    }
    assert!(has(&run(&world, "ClaimedPositions"), Fault::CrossedForbidden));
    assert_eq!(broken(&run(&world, "")), [""; 0]);
}

/// Every relay slows down by degrees, so that each client's round trips creep past its bound.
#[test]
fn the_bound_rounded_up() {
    let mut world = lisbon_to_paris(&["RU", "TR", "IR", "SA", "KZ", "EG", "UA", "IQ", "AF", "PK"], PATIENT, 10.0);
    for step in 0..100 {
        let (at_s, ms) = (f64::from(step) / 10.0, f64::from(step) / 14.0);
        world.events.extend(
            (0..world.relays.len()).map(|relay| Event { at_s, action: Action::Delay { node: Node::Relay(relay), ms } }),
        );
    }
    catches("RoundedUp", &world, Fault::NeverOnceFails);
}

#[test]
fn the_lease_ignored() {
    let mut world = lisbon_to_paris(&["CN"], PATIENT, 36.0);
    let action = Action::Cut { node: Node::Directory(Which::All), from: None, one_way: false };
    world.events.push(Event { at_s: 0.0, action });
    catches("IgnoreLease", &world, Fault::DirectoryUnreachable);
}

/// The bug stands for a revoked reporter's own program, which only the endpoint can stop.
#[test]
fn an_endpoint_without_the_directory_stops_serving_a_client_that_ignores_its_lease() {
    let mut network = common::Network::start();
    network.join("ana");
    let listen = network.address(7900);
    network.program = "env".into();
    network.spawn(
        "proxy",
        &["ALIBI_PLANT=IgnoreLease", common::THIS_BUILD, "proxy", "--home", "ana", "--listen", &listen],
    );
    network.program = common::THIS_BUILD.into();
    let mut socks = common::eventually("the proxy", || TcpStream::connect(&listen));
    socks.write_all(b"\x05\x01\x00\x05\x01\x00\x03\x04echo\x00\x50").unwrap();
    socks.read_exact(&mut [0; 12]).unwrap();
    let mut echoes_within = |seconds| {
        socks.set_read_timeout(Some(Duration::from_secs(seconds))).unwrap();
        socks.write_all(b"x").and_then(|()| socks.read_exact(&mut [0])).is_ok()
    };
    assert!(echoes_within(60));

    let directory = common::DIRECTORY_PORTS.map(|port| format!("directory-{port}"));
    directory.iter().for_each(|replica| network.kill(replica));
    std::thread::sleep(Duration::from_millis(alibi_proof::LEASE_MS.into()));
    assert!(!echoes_within(2), "the endpoint served her on a roster older than a lease");
    directory.iter().for_each(|replica| network.start_node(replica));
    assert!(echoes_within(60));
}

/// The anchors go back too. If one remembered more, or most had lost their disks, there would be no lease to tempt a client.
#[test]
fn an_older_snapshot_accepted() {
    let mut world = small("rewind", 7);
    let rollback = world.events.iter().position(|event| matches!(event.action, Action::Rollback(_))).unwrap();
    let (at_s, relays) = (world.events[rollback].at_s, &world.relays);
    let landmarks = (0..relays.len()).filter(|&relay| relays[relay].landmark).map(Node::Relay);
    let anchors = landmarks.chain((0..world.endpoints.len()).map(Node::Endpoint));
    let all = |at_s, action: fn(Node) -> Action| anchors.clone().map(move |node| Event { at_s, action: action(node) });
    let (killed, rolled_back, copied) =
        (all(at_s, Action::Kill), all(at_s, Action::Rollback), all(0.0, Action::Backup));
    world.events.splice(rollback + 1..rollback + 1, rolled_back);
    world.events.splice(rollback..rollback, killed);
    world.events.splice(..0, copied);
    world.events.retain(|event| !matches!(event.action, Action::Wipe(Node::Endpoint(_))));
    catches("OlderSnapshot", &world, Fault::OlderSnapshot);
}

/// Only the log fails. A restarted log replica waits for the directory, whose own outage could hold back the bug.
fn log_outage(duration_s: f64, actions: &[(f64, Action)]) -> World {
    let mut world = lisbon_to_paris(&["CN"; 10], PATIENT, duration_s);
    world.events = actions.iter().cloned().map(|(at_s, action)| Event { at_s, action }).collect();
    world
}

/// The leader still hears the endpoint, and no longer its followers.
#[test]
fn saved_before_a_majority_has_it() {
    let node = Node::Log(Which::Leader);
    let cut = Action::Cut { node, from: Some(Node::Log(Which::All)), one_way: false };
    let mut world = log_outage(12.0, &[(2.0, cut), (10.0, Action::Heal { node, from: None })]);
    // Busy clients send their claims in step, and the leader may be deposed between two bursts. These fill the gaps.
    let seldom = |number| Client { name: format!("s{number}"), per_minute: 30.0, ..world.clients[0].clone() };
    let seldom = Vec::from_iter((0..80).map(seldom));
    world.clients.extend(seldom);
    catches("SavedEarly", &world, Fault::ReceiptLost);
}

/// Of the two replicas that hold some receipts, one is wiped and one paused. The third, which lacks them, comes back.
/// That one is restarted first, so that it does not lead: a stranded leader would carry on with no vote at all.
#[test]
fn a_vote_from_an_empty_disk() {
    let [wiped, lagging, paused] = [0, 1, 2].map(|number| Node::Log(Which::Number(number)));
    let actions = [
        (0.0, Action::Kill(lagging)),
        (3.0, Action::Start(lagging)),
        (7.0, Action::Cut { node: lagging, from: None, one_way: false }),
        (11.0, Action::Pause(paused)),
        (11.0, Action::Wipe(wiped)),
        (11.0, Action::Heal { node: lagging, from: None }),
        (21.0, Action::Resume(paused)),
    ];
    catches("EmptyVote", &log_outage(24.0, &actions), Fault::ReceiptLost);
}

#[test]
fn payload_after_the_count() {
    catches("PayloadAfterCount", &hijacked_one_way(), Fault::PayloadAfterCount);
}
