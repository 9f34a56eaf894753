#![allow(warnings)]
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


fn main() {
    let a: Vec<String> = std::env::args().collect();
    if a[1] == "freeze" {
        for seed in 0..a[2].parse().unwrap() { for before in [-0.005, 0.0, 0.2, 0.5, 0.8, 1.0, 1.2, 1.4, 1.6, 2.0, 3.0] { for cold in [false, true] {
            let start_s = 5.0 + seed as f64 * 0.37;
            let mut world = world(seed, Action::Start(Node::Instance(0, 0)), start_s);
            if cold { world.events[0].at_s = -2.0; for e in &mut world.events { if matches!(e.action, Action::Kill(Node::Client(_))) { e.at_s = -2.0; } } }
            for node in (0..6).map(Node::Relay) { let at_s = start_s - before; world.events.extend([(at_s, Action::Pause(node)), (at_s + 1.5, Action::Resume(node))].map(|(at_s, action)| Event { at_s, action })); }
            world.events.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
            let r = alibi_sim::simulate(&world, None).unwrap().report(&world).unwrap();
            let v = serde_json::to_value(&r).unwrap();
            println!("= {seed} {before} {cold} offered {} refused {} unp {} held {} {}", r.offered, r.refused, v["unproved"], v["held_p99_ms"], v["refusal_reasons"]);
        }}}
        return;
    }
    let world = alibi_world::World::read(a[1].as_ref()).unwrap();
    let transit = alibi_sim::Transit { packets_per_s: a.get(3).map(|it| it.parse().unwrap()), ..Default::default() };
    alibi_sim::run(&world, a[2].as_ref(), 0.0, transit).unwrap();
}
