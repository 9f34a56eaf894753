//! How long a fault keeps a new command, on virtual time.
//!
//! The network is the one that the tests of real processes found: all in Paris, with a bureau of two instances.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use alibi_world::{Action, Client, Endpoint, Event, Node, Place, Policy, Relay, Settings, Which, World};
use serde_json::Value;

const PARIS: Place = Place { lat: 48.8566, lon: 2.3522 };
/// Her key picks her instance and her shard, so some of these have the faulty one.
const REPORTERS: usize = 16;
const FAULT_AT_S: f64 = 1.0;
/// With no fault, a message leaves sooner than this.
const UNHINDERED: Duration = Duration::from_millis(200);

/// Every reporter has sent before the fault, and starts a command this long after it.
fn world(seed: u64, fault: Action, start_s: f64) -> World {
    let mut settings = Settings { seed, warmup_s: 2.0, duration_s: start_s + 12.0, ..Settings::default() };
    settings.infrastructure.endpoint_instances = 2;
    let policy = Policy { never: "WS".parse().unwrap(), never_twice: false };
    let reporter =
        |number| Client { per_minute: 6_000.0, ..Client::new(format!("reporter-{number}"), PARIS, 0, policy) };
    let volunteers = (0..6).map(|number| Relay::new(format!("volunteer-{number}"), PARIS));

    let at = |at_s, action| Event { at_s, action };
    let rate = |at_s, factor| at(at_s, Action::Rate { client: None, factor });
    let mut events = vec![rate(-1.9, 0.0), at(FAULT_AT_S, fault)];
    for client in (0..REPORTERS).map(Node::Client) {
        events.extend([at(0.9, Action::Kill(client)), at(start_s, Action::Start(client))]);
    }
    events.extend([rate(start_s, 1.0), rate(start_s + 0.1, 0.0)]);
    events.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
    World {
        settings,
        relays: volunteers.chain([Relay::landmark("tower".into(), PARIS)]).collect(),
        endpoints: vec![Endpoint { name: "paris".into(), place: PARIS, service_ms: 0.0 }],
        clients: (0..REPORTERS).map(reporter).collect(),
        events,
    }
}

/// For each reporter, the times from her command's start until its first message left, and until that was Proved and saved.
fn waits(world: &World, start_s: f64) -> Vec<[Duration; 2]> {
    let folder = tempfile::tempdir().unwrap();
    let findings = alibi_sim::simulate(world, Some((folder.path(), 1.0))).unwrap();
    assert_eq!(findings.summary.broken_promises(), [""; 0]);
    let history = fs::read_to_string(folder.path().join("history.jsonl")).unwrap();
    let mut trips = Vec::from_iter(history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    trips.sort_by_key(|trip| trip["offered_us"].as_i64());
    let (start_us, mut firsts) = ((start_s * 1e6) as u64, BTreeMap::new());
    for trip in trips.iter().filter(|trip| trip["offered_us"].as_u64() >= Some(start_us)) {
        assert_eq!(trip["outcome"], "proved", "{trip}");
        let times = ["sent_us", "saved_us"].map(|at| Duration::from_micros(trip[at].as_u64().unwrap() - start_us));
        firsts.entry(trip["client"].to_string()).or_insert(times);
    }
    assert_eq!(firsts.len(), REPORTERS);
    firsts.into_values().collect()
}

/// These clients let their claims gather, as a lone message does not, so they take longer than a command would.
#[track_caller]
fn assert_kept_less_than(limit_s: u64, fault: &Action, after_s: f64) {
    let start_s = FAULT_AT_S + after_s;
    let waits = Vec::from_iter((0..3).flat_map(|seed| waits(&world(seed, fault.clone(), start_s), start_s)));
    let [left, saved] = [0, 1].map(|which| waits.iter().map(|times| times[which]).max().unwrap());
    println!("{fault:?}, {after_s} s later: left within {left:?}, and saved within {saved:?}");
    assert!(left > UNHINDERED, "the fault kept nobody");
    assert!(saved < Duration::from_secs(limit_s));
}

#[test]
fn a_new_command_is_not_kept_three_seconds_by_an_instance_that_is_dead() {
    assert_kept_less_than(3, &Action::Kill(Node::Instance(0, 0)), 0.0);
}

#[test]
fn a_new_command_is_not_kept_three_seconds_by_an_instance_that_is_cut_off_from_the_directory() {
    let cut = Action::Cut { node: Node::Instance(0, 0), from: Some(Node::Directory(Which::All)), one_way: false };
    // Both before the instance has found out for itself, and after.
    for after_s in [0.0, 4.0, 7.0, 10.0] {
        assert_kept_less_than(3, &cut, after_s);
    }
}

#[test]
fn a_new_command_is_served_although_the_only_instance_that_has_the_directory_stalls() {
    let cut = Action::Cut { node: Node::Instance(0, 0), from: Some(Node::Directory(Which::All)), one_way: false };
    for (start_s, stalling) in [FAULT_AT_S, 9.0].into_iter().flat_map(|start_s| [(start_s, 1..2), (start_s, 0..2)]) {
        for at_s in [-0.5, 0.0, 0.005, 0.3, 0.8].map(|later_s| start_s + later_s) {
            let mut world = world(0, cut.clone(), start_s);
            for node in stalling.clone().map(|instance| Node::Instance(0, instance)) {
                let stall = [(at_s, Action::Pause(node)), (at_s + 1.5, Action::Resume(node))];
                world.events.extend(stall.map(|(at_s, action)| Event { at_s, action }));
            }
            world.events.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
            let left = waits(&world, start_s).into_iter().map(|[left, _]| left).max().unwrap();
            assert!(left < Duration::from_secs(8), "{stalling:?} at {at_s} s: {left:?}");
        }
    }
}

#[test]
fn a_new_command_is_not_refused_although_every_volunteer_stalls() {
    for (seed, later_s) in (0..4).flat_map(|seed| [-1.6, -1.0, 0.0, 0.002, 0.005].map(|later_s| (seed, later_s))) {
        let start_s = 5.0 + 0.37 * seed as f64;
        let (mut world, at_s) = (world(seed, Action::Start(Node::Instance(0, 0)), start_s), start_s + later_s);
        for node in (0..6).map(Node::Relay) {
            let stall = [(at_s, Action::Pause(node)), (at_s + 1.5, Action::Resume(node))];
            world.events.extend(stall.map(|(at_s, action)| Event { at_s, action }));
        }
        world.events.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        let report = alibi_sim::simulate(&world, None).unwrap().report(&world).unwrap();
        assert!(report.offered > 0 && report.refused == 0, "seed {seed}, {later_s} s later: {report}");
    }
}

#[test]
fn a_new_command_is_not_kept_five_seconds_by_a_shard_that_is_down() {
    for shard in 0..2 {
        assert_kept_less_than(5, &Action::Kill(Node::Shard(shard)), 0.0);
    }
}

#[test]
fn with_no_fault_a_new_command_is_not_kept() {
    for seed in 0..32 {
        let waits = waits(&world(seed, Action::Start(Node::Instance(0, 0)), FAULT_AT_S), FAULT_AT_S);
        assert!(waits.iter().all(|[left, _]| *left < UNHINDERED), "seed {seed}: {waits:?}");
    }
}
