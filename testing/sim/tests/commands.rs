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

/// The longest time from a command's start until its first message was Proved and saved.
fn longest_wait(fault: &Action, after_s: f64) -> Duration {
    let start_s = FAULT_AT_S + after_s;
    let longest_us = (0..3).flat_map(|seed| {
        let folder = tempfile::tempdir().unwrap();
        let findings = alibi_sim::simulate(&world(seed, fault.clone(), start_s), Some((folder.path(), 1.0))).unwrap();
        assert_eq!(findings.summary.broken_promises(), [""; 0]);
        let (start_us, mut firsts) = ((start_s * 1e6) as i64, BTreeMap::new());
        let history = fs::read_to_string(folder.path().join("history.jsonl")).unwrap();
        let mut trips = Vec::from_iter(history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        trips.sort_by_key(|trip| trip["offered_us"].as_i64());
        for trip in trips.iter().filter(|trip| trip["offered_us"].as_i64() >= Some(start_us)) {
            assert_eq!(trip["outcome"], "proved", "{trip}");
            firsts.entry(trip["client"].to_string()).or_insert(trip["saved_us"].as_i64().unwrap() - start_us);
        }
        assert_eq!(firsts.len(), REPORTERS);
        firsts.into_values()
    });
    Duration::from_micros(longest_us.max().unwrap() as u64)
}

#[track_caller]
fn assert_kept_less_than(limit_s: u64, fault: &Action, after_s: f64) {
    let wait = longest_wait(fault, after_s);
    println!("{fault:?}, {after_s} s later: {wait:?}");
    assert!(wait < Duration::from_secs(limit_s), "{fault:?}, {after_s} s later: {wait:?}");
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
fn a_new_command_is_not_kept_five_seconds_by_a_shard_that_is_down() {
    for shard in 0..2 {
        assert_kept_less_than(5, &Action::Kill(Node::Shard(shard)), 0.0);
    }
}
