//! A world gets over an overload, an outage or a hostile relay soon.

use std::ops::Range;

use alibi_judge::Report;
use alibi_sim::Transit;
use alibi_world::{Action, Behaviour, Event, Node, Options, Policy, World};

fn calm(duration_s: f64, scale: f64) -> World {
    calm_from(3, duration_s, scale)
}

fn calm_from(seed: u64, duration_s: f64, scale: f64) -> World {
    let mut world = alibi_world::generate("storms", &Options { scale, seed, ..Options::default() }).unwrap();
    (world.settings.duration_s, world.events) = (duration_s, Vec::new());
    world
}

/// The same, with a policy so easy that every client has many routes.
fn easy(duration_s: f64, scale: f64) -> World {
    let (mut world, easy) = (calm(duration_s, scale), Policy { never: "FJ".parse().unwrap(), never_twice: false });
    world.clients.iter_mut().for_each(|client| client.policy = easy);
    world
}

fn run(world: &World, packets_per_s: Option<u32>) -> Report {
    let transit = Transit { packets_per_s, ..Transit::default() };
    let report = alibi_sim::simulate_split(world, transit, None).unwrap().report(world).unwrap();
    assert_eq!(report.broken_promises, [""; 0]);
    report
}

/// Of what was offered in those seconds.
fn share_proved(report: &Report, seconds: Range<usize>) -> f64 {
    let sum = |by_second: &[u64]| by_second[seconds.clone()].iter().sum::<u64>() as f64;
    sum(&report.proved_saved_by_second) / sum(&report.offered_by_second)
}

#[test]
fn a_nearly_full_machine_regains_its_rate_after_a_burst() {
    let usual = alibi_sim::simulate(&easy(10.0, 0.015), None).unwrap().packets.for_each_of(1);
    let packets_per_s = 1.4 * usual.values().sum::<f64>() / 10.0;
    let mut world = easy(32.0, 0.015);
    let rate = |(at_s, factor)| Event { at_s, action: Action::Rate { client: None, factor } };
    world.events = [(10.0, 8.0), (15.0, 1.0)].map(rate).into();
    let report = run(&world, Some(packets_per_s as u32));
    let (before, after) = (share_proved(&report, 0..8), share_proved(&report, 20..30));
    assert!(before > 0.9, "the machine cannot carry the usual load: {before}");
    assert!(after > 0.9 * before, "{after} Proved, against {before} before");
}

#[test]
fn a_nearly_full_machine_does_not_collapse_although_nobody_has_sped_up() {
    let world = calm(25.0, 0.02);
    let usual = alibi_sim::simulate(&world, None).unwrap();
    let packets_per_s = 1.25 * usual.packets.for_each_of(1).values().sum::<f64>() / 25.0;
    let full = run(&world, Some(packets_per_s as u32));
    let [usual, full] = [usual.report(&world).unwrap(), full].map(|report| share_proved(&report, 10..15));
    assert!(full > 0.3 * usual, "{full} Proved, against {usual} with room");
}

#[test]
fn clients_send_again_within_three_seconds_of_every_nodes_return() {
    let mut world = easy(30.0, 0.005);
    let nodes = (0..world.relays.len()).map(Node::Relay).chain((0..world.endpoints.len()).map(Node::Endpoint));
    let kills = nodes.clone().map(|node| Event { at_s: 6.0, action: Action::Kill(node) });
    world.events = kills.chain(nodes.map(|node| Event { at_s: 16.0, action: Action::Start(node) })).collect();
    let report = run(&world, None);
    let [before, after, at_last] = [0..4, 19..22, 27..30].map(|seconds| share_proved(&report, seconds));
    assert!(before > 0.9 && at_last > 0.5, "{before} {at_last}");
    assert!(after > 0.9 * before, "{after} Proved, against {before} before");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_relays_that_withhold_replies_leave_no_request_unanswered() {
    // In any one world, every request may get through by luck.
    for seed in 3..7 {
        let mut world = calm_from(seed, 60.0, 0.005);
        for relay in world.relays.iter_mut().filter(|relay| !relay.landmark).step_by(3) {
            (relay.behaviours, relay.behaviour_share) = (vec![Behaviour::WithholdReplies], 1.0);
        }
        assert_eq!(run(&world, None).waits.unanswered, 0, "a known issue, on seed {seed}");
    }
}
