//! Whole worlds on virtual time.

use std::fs;

use alibi_judge::Report;
use alibi_sim::Transit;
use alibi_world::{Action, Event, Node, Options, Policy, Which, World};

fn small(name: &str) -> World {
    alibi_world::generate(name, &Options { scale: 0.004, seed: 3, short: true, ..Options::default() }).unwrap()
}

/// The history and the receipts, byte for byte.
fn output(world: &World) -> [String; 2] {
    let folder = tempfile::tempdir().unwrap();
    let findings = alibi_sim::simulate(world, Some((folder.path(), 1.0))).unwrap();
    assert_eq!(findings.summary.broken_promises(), [""; 0]);
    ["history.jsonl", "receipts.jsonl"].map(|name| fs::read_to_string(folder.path().join(name)).unwrap())
}

/// If this fails, some core reads a clock, draws from a generator of its own, or follows a hash table's order.
#[test]
fn a_seed_replays_exactly_and_another_does_not() {
    for mut world in ["fenwater", "stages"].map(small) {
        let (first, second) = (output(&world), output(&world));
        assert!(first[0].matches(r#""outcome":"proved""#).count() > 100);
        for (first, second) in first.iter().zip(&second) {
            assert_eq!(first.lines().zip(second.lines()).find(|(first, second)| first != second), None);
            assert_eq!(first.len(), second.len());
        }
        world.settings.seed += 1;
        assert!(output(&world)[0] != first[0]);
    }
}

/// These have a millisecond or two to spare, which only virtual time never takes from them. Each needs a volunteer and a
/// landmark near her, which the smallest world lacks.
#[test]
fn fenwaters_own_never_twice_clients_prove() {
    let options = Options { scale: 0.015, seed: 7, duration_s: Some(5.0), ..Options::default() };
    let world = alibi_world::generate("fenwater", &options).unwrap();
    let report = alibi_sim::simulate(&world, None).unwrap().report(&world).unwrap();
    assert_eq!(report.broken_promises, [""; 0]);
    // The rest are refused for want of a relay near enough.
    let never_twice = &report.by_policy["never_twice"];
    assert!(3 * never_twice.proved_saved >= 2 * never_twice.provable_staged.max(9), "{never_twice:?}");
}

/// A calm minute, but for these events. Every promise must hold.
fn calm_but_for(events: impl IntoIterator<Item = (f64, Action)>) -> Report {
    let mut world = small("leader-loss");
    world.settings.duration_s = 60.0;
    world.events = events.into_iter().map(|(at_s, action)| Event { at_s, action }).collect();
    let report = alibi_sim::simulate(&world, None).unwrap().report(&world).unwrap();
    assert_eq!(report.broken_promises, [""; 0]);
    report
}

/// Of what was offered in those seconds.
fn share_proved(report: &Report, seconds: std::ops::Range<usize>) -> f64 {
    let sum = |by_second: &[u64]| by_second[seconds.clone()].iter().sum::<u64>() as f64;
    sum(&report.proved_saved_by_second) / sum(&report.offered_by_second)
}

#[test]
fn proofs_last_one_lease_without_the_directory_and_come_back_with_it() {
    let directory = Node::Directory(Which::All);
    let report = calm_but_for([(0.0, Action::Kill(directory)), (45.0, Action::Start(directory))]);
    assert!(share_proved(&report, 0..20) > 0.5 && share_proved(&report, 55..60) > 0.5);
    assert_eq!(share_proved(&report, 31..35), 0.0);
}

#[test]
fn nothing_is_saved_without_a_majority_of_the_log() {
    let two = [0, 1].map(|number| Node::Log(Which::Number(number)));
    let (paused, resumed) = (two.map(|node| (10.0, Action::Pause(node))), two.map(|node| (15.0, Action::Resume(node))));
    let report = calm_but_for(paused.into_iter().chain(resumed));
    assert!(report.longest_saving_gap_ms > Some(5_000.0) && share_proved(&report, 25..60) > 0.5);
}

#[test]
fn a_network_whose_relays_all_restart_proves_again() {
    let relays = || (0..small("leader-loss").relays.len()).map(Node::Relay);
    let report =
        calm_but_for(relays().map(|it| (10.0, Action::Kill(it))).chain(relays().map(|it| (25.0, Action::Start(it)))));
    assert_eq!(share_proved(&report, 11..14), 0.0);
    assert!(share_proved(&report, 50..60) > 0.5);
}

/// Clients of bureaus that have three instances each. Their policy is so easy that no death leaves one without a route.
fn of_instances(events: impl IntoIterator<Item = (f64, Action)>) -> World {
    let mut world = small("leader-loss");
    (world.settings.duration_s, world.settings.infrastructure.endpoint_instances) = (20.0, 3);
    let easy = Policy { never: "FJ".parse().unwrap(), never_twice: false };
    world.clients.iter_mut().for_each(|client| client.policy = easy);
    world.events = events.into_iter().map(|(at_s, action)| Event { at_s, action }).collect();
    world
}

fn with_instances(events: impl IntoIterator<Item = (f64, Action)>) -> Report {
    let world = of_instances(events);
    let report = alibi_sim::simulate(&world, None).unwrap().report(&world).unwrap();
    assert_eq!(report.broken_promises, [""; 0]);
    report
}

#[test]
fn a_request_whose_relay_died_is_finished_at_the_instance_that_it_went_to() {
    let dead = (0..small("leader-loss").relays.len()).step_by(8).map(|relay| (10.0, Action::Kill(Node::Relay(relay))));
    let waits = with_instances(dead).waits;
    assert!(waits.retried >= 10 && waits.unanswered == 0, "{waits:?}");
}

#[test]
fn an_instances_death_costs_only_the_requests_that_went_to_it_and_holds_none_for_long() {
    let waits = with_instances([(10.0, Action::Kill(Node::Instance(0, 0)))]).waits;
    assert_eq!(waits.unanswered, waits.unanswered_by_dead_instance + waits.unanswered_after_instance_died);
    let fault = &waits.faults[0];
    assert!(fault.unanswered > 0 && fault.refused == 0 && fault.held_max_ms < Some(3_000.0), "{fault:?}");
}

#[test]
fn a_dead_instances_clients_are_warned_before_most_of_them_send_to_it() {
    let fault = &with_instances([(10.0, Action::Kill(Node::Instance(0, 0)))]).waits.faults[0];
    assert!(fault.clients >= 8 && 3 * fault.unanswered < fault.clients, "{fault:?}");
}

#[test]
fn an_instance_that_only_stalls_loses_nothing_by_the_warning() {
    let instance = Node::Instance(0, 0);
    let waits = with_instances([(10.0, Action::Pause(instance)), (10.3, Action::Resume(instance))]).waits;
    let fault = &waits.faults[0];
    assert!(waits.unanswered == 0 && fault.refused == 0 && fault.held_max_ms < Some(1_000.0), "{fault:?}");
}

#[test]
fn a_stall_that_sets_off_a_warning_sets_off_no_building() {
    let instance = Node::Instance(0, 0);
    let stall = vec![(10.0, Action::Pause(instance)), (10.5, Action::Resume(instance))];
    let [calm, stalled] = [vec![], stall].map(|events| {
        let mut world = of_instances(events);
        (world.settings.warmup_s, world.clients) =
            (25.0, world.clients.into_iter().map(|it| alibi_world::Client { per_minute: 2.0, ..it }).collect());
        alibi_sim::simulate(&world, None).unwrap().packets.for_each_of(1)
    });
    assert!(stalled["control_or_probe"] > calm["control_or_probe"], "{calm:?} {stalled:?}");
    assert!(stalled["setup"] < calm["setup"] + 30.0, "{calm:?} {stalled:?}");
}

#[test]
fn clients_leave_a_bureau_that_alone_is_cut_off_from_the_directory() {
    let mut world = small("leader-loss");
    world.settings.duration_s = 45.0;
    let easy = Policy { never: "FJ".parse().unwrap(), never_twice: false };
    world.clients.iter_mut().for_each(|client| (client.policy, client.endpoint) = (easy, None));
    let cut = |bureau| {
        let from = Some(Node::Directory(Which::All));
        Event { at_s: 0.0, action: Action::Cut { node: Node::Endpoint(bureau), from, one_way: false } }
    };
    world.events = (0..world.endpoints.len()).step_by(2).map(cut).collect();
    let report = alibi_sim::simulate(&world, None).unwrap().report(&world).unwrap();
    assert_eq!(report.broken_promises, [""; 0]);
    let (before, after) = (share_proved(&report, 0..20), share_proved(&report, 33..45));
    assert!(before > 0.8 && after > 0.95 * before, "{before} {after}");
    // They leave before its leases run out.
    assert!(report.waits.held_p99_ms < Some(300.0), "{:?}", report.waits);
}

#[test]
fn clients_turn_to_the_first_instance_that_has_the_directory_again() {
    let from = Some(Node::Directory(Which::All));
    let mut world = of_instances([]);
    (world.settings.duration_s, world.settings.infrastructure.endpoint_instances) = (50.0, 2);
    world.clients.iter_mut().for_each(|client| client.per_minute = 120.0);
    for bureau in 0..world.endpoints.len() {
        let cut = |instance| Action::Cut { node: Node::Instance(bureau, instance), from, one_way: false };
        let events = [(0.0, cut(0)), (0.0, cut(1)), (35.0, Action::Heal { node: Node::Instance(bureau, 1), from })];
        world.events.extend(events.map(|(at_s, action)| Event { at_s, action }));
    }
    world.events.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
    let report = alibi_sim::simulate(&world, None).unwrap().report(&world).unwrap();
    let (before, after) = (share_proved(&report, 0..15), share_proved(&report, 41..46));
    assert!(before > 0.8 && after > 0.95 * before, "{before} {after}");
}

/// In cells of their own, a run's notices would come to a third of a packet for each round trip. About half of what
/// is left bears out the round trips that no other follows soon.
#[test]
fn a_busy_clients_claims_and_their_notices_ride_on_payload() {
    let mut world = small("leader-loss");
    (world.settings.warmup_s, world.settings.duration_s) = (25.0, 10.0);
    world.events.clear();
    world.clients.truncate(20);
    world.clients.iter_mut().for_each(|client| client.per_minute = 600.0);
    let findings = alibi_sim::simulate(&world, None).unwrap();
    let report = findings.report(&world).unwrap();
    let control = findings.packets.for_each_of(report.offered - report.refused)["control_or_probe"];
    assert!(report.proved_saved > 1_500 && control < 1.25, "{control} control packets for each");
}

#[test]
fn tunnels_between_hosts_make_replies_late_and_no_proof_false() {
    let world = small("leader-loss");
    let [near, far] = [Some(-1.0), None].map(|transit_until_s| {
        let findings = alibi_sim::simulate_split(
            &world,
            Transit { transit_us: 4_000, transit_until_s, ..Transit::default() },
            None,
        )
        .unwrap();
        findings.report(&world).unwrap()
    });
    assert_eq!(far.broken_promises, [""; 0]);
    assert!(near.reply_overhead_p50_ms < Some(0.5) && far.reply_overhead_p50_ms > Some(2.0));
    assert!((1..near.proved_saved).contains(&far.proved_saved));
}
