//! The judge can fail: it catches each deliberate bug in the running product. Those that need real disks or sockets are
//! here, and the rest are on virtual time, in `weakened`.
//!
//! `cargo test -p alibi --features planted --test planted`
#![cfg(feature = "planted")]

mod common;
mod lab_run;
mod rolling;
mod scratch;
mod weakened;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use alibi_judge::Fault;
use alibi_world::{Action, Client, Event, Node, Place, Policy, Which, World};
use lab_run::{run, run_honestly, small};
use weakened::has;

/// A bug does harm only if the faults meet the state that they are timed for, which a stall can prevent. A judge that is
/// blind to that harm misses it in every run.
const CHANCES: usize = 3;

/// The same world runs with and without the bug. Only the first may break a promise, and must do so in this way.
fn catches(plant: &str, world: &World, fault: Fault) {
    let is_caught = std::thread::scope(|scope| {
        scope.spawn(|| run_honestly(world));
        (0..CHANCES).any(|_| has(&run(world, plant), fault))
    });
    assert!(is_caught, "{plant} was not caught");
}

const LISBON: Place = Place::new(38.72, -9.14);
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

/// A landmark's restarts make far more snapshots before the directory goes back than it can make again afterwards.
/// Any node that remembered them would close that directory. So the log is down meanwhile, and the others go back too.
/// Anchors on empty disks would lose their surveys, and carry nothing.
#[test]
fn an_older_snapshot_accepted() {
    let mut world = small("rewind", 7);
    let landmark = Node::Relay(world.relays.len() - 1);
    world.events.extend((1..16).map(|beat| Event { at_s: f64::from(beat) / 2.0, action: Action::Wipe(landmark) }));
    let at_s = world.settings.duration_s / 2.0 - 0.5;
    world.events.push(Event { at_s, action: Action::Kill(Node::Log(Which::All)) });
    let landmarks = (0..world.relays.len()).filter(|relay| world.relays[*relay].landmark).map(Node::Relay);
    let anchors = Vec::from_iter(landmarks.chain((0..world.endpoints.len()).map(Node::Endpoint)));
    world.events.retain(|event| !matches!(event.action, Action::Wipe(Node::Endpoint(_))));
    world.events.splice(..0, anchors.iter().map(|&node| Event { at_s: 0.0, action: Action::Backup(node) }));
    let planners = Node::Planner(Which::All);
    for (node, back) in
        anchors.into_iter().map(|it| (it, Action::Rollback(it))).chain([(planners, Action::Wipe(planners))])
    {
        world.events.push(Event { at_s, action: Action::Kill(node) });
        world.events.push(Event { at_s: at_s + 0.6, action: back });
    }
    catches("OlderSnapshot", &world, Fault::OlderSnapshot);
}

/// Only the log fails. A restarted log replica waits for the directory, whose own outage could hold back the bug.
fn log_outage(duration_s: f64, actions: &[(f64, Action)]) -> World {
    let mut world = lisbon_to_paris(&["CN"; 10], PATIENT, duration_s);
    world.events = actions.iter().cloned().map(|(at_s, action)| Event { at_s, action }).collect();
    world
}

/// The leader still hears the endpoint, and no longer its followers, nor the witnesses, who would keep its receipts from
/// being overwritten.
#[test]
fn saved_before_a_majority_has_it() {
    let node = Node::Log(Which::Leader);
    let cut = |from| Action::Cut { node, from: Some(from), one_way: false };
    let [unwitnessed, alone] = [Node::Witnesses, Node::Log(Which::All)].map(cut);
    let mut world = log_outage(12.0, &[(2.0, unwitnessed), (2.0, alone), (10.0, Action::Heal { node, from: None })]);
    // Busy clients send their claims in step, and the leader may be deposed between two bursts. These fill the gaps.
    let seldom = |number| Client { name: format!("s{number}"), per_minute: 30.0, ..world.clients[0].clone() };
    let seldom = Vec::from_iter((0..80).map(seldom));
    world.clients.extend(seldom);
    catches("SavedEarly", &world, Fault::ReceiptLost);
}

/// Of the two replicas that hold some receipts, one is wiped and one paused. The third, which lacks them, comes back.
/// That one is restarted first, so that it does not lead: a stranded leader would carry on with no vote at all.
/// The witnesses hear of none of those receipts, or they would stop the vote.
#[test]
fn a_vote_from_an_empty_disk() {
    let [wiped, lagging, paused] = [0, 1, 2].map(|number| Node::Log(Which::Number(number)));
    let log = Node::Log(Which::All);
    let actions = [
        (0.0, Action::Kill(lagging)),
        (3.0, Action::Start(lagging)),
        (6.0, Action::Cut { node: log, from: Some(Node::Witnesses), one_way: false }),
        (7.0, Action::Cut { node: lagging, from: None, one_way: false }),
        (11.0, Action::Pause(paused)),
        (11.0, Action::Wipe(wiped)),
        (11.0, Action::Heal { node: lagging, from: None }),
        (11.0, Action::Heal { node: wiped, from: None }),
        (21.0, Action::Resume(paused)),
        (21.0, Action::Heal { node: paused, from: None }),
    ];
    catches("EmptyVote", &log_outage(24.0, &actions), Fault::ReceiptLost);
}
