//! Small twins of the worlds that `bench/peak.py` runs, judged by what was Proved and saved in time.

use std::ops::Range;

use alibi_judge::Report;
use alibi_sim::Transit;
use alibi_world::{Action, Client, Endpoint, Event, Node, Options, Place, Policy, Which, World};

/// What happens to it begins after 5 s.
fn twin(name: &str) -> World {
    let options = Options { scale: 0.01, seed: 5, duration_s: Some(20.0), ..Options::default() };
    let mut world = alibi_world::generate(name, &options).unwrap();
    world.settings.warmup_s /= 3.0;
    world
}

fn run(world: &World, transit: Transit) -> Report {
    let report = alibi_sim::simulate_split(world, transit, None).unwrap().report(world).unwrap();
    assert_eq!(report.broken_promises, [""; 0]);
    report
}

/// A machine that could carry so many times the packets of a calm day.
fn machine(times: f64) -> Transit {
    let packets = alibi_sim::simulate(&twin("peak"), None).unwrap().packets.for_each_of(1);
    Transit { packets_per_s: Some((times * packets.values().sum::<f64>() / 20.0) as u32), ..Transit::default() }
}

fn per_s(report: &Report, seconds: Range<usize>) -> f64 {
    report.in_time_by_second[seconds.clone()].iter().sum::<u64>() as f64 / seconds.len() as f64
}

/// The rate of the last 5 s, over that of the first.
fn kept(name: &str, transit: Transit) -> f64 {
    let report = run(&twin(name), transit);
    let (before, after) = (per_s(&report, 0..4), per_s(&report, 15..20));
    println!("{name}: {:?}", report.in_time_by_second);
    assert!(before > 100.0, "{name} begins with {before} a second");
    after / before
}

#[test]
fn a_cold_start_on_slow_planners_takes_turns_and_reaches_the_rate_of_quick_ones() {
    let (mut world, at_once) = (twin("peak-cold"), Transit { at_once: true, ..Transit::default() });
    world.settings.duration_s = 35.0;
    let [quick, slow] = [None, Some(25)].map(|plans_per_s| run(&world, Transit { plans_per_s, ..at_once }));
    println!("{:?}\n{:?}\n{:?}", quick.in_time_by_second, slow.in_time_by_second, slow.refusal_reasons);
    assert!(slow.refusal_reasons.contains_key("PlannersBusy") && !slow.refusal_reasons.contains_key("NoPlanner"));
    assert!(per_s(&slow, 25..30) > 0.9 * per_s(&quick, 25..35));
}

#[test]
fn planners_that_are_far_too_slow_are_never_said_to_be_absent() {
    let mut world = twin("peak-cold");
    world.settings.duration_s = 35.0;
    let reasons = run(&world, Transit { at_once: true, plans_per_s: Some(18), ..Transit::default() }).refusal_reasons;
    assert!(reasons.contains_key("PlannersBusy"), "{reasons:?}");
    assert!(!reasons.contains_key("NoPlanner"), "{reasons:?}");
}

#[test]
fn any_bureau_is_found_behind_dozens_of_nearer_ones_that_will_not_do() {
    let mut world = alibi_world::generate("fenwater", &Options { scale: 0.02, ..Options::default() }).unwrap();
    (world.settings.warmup_s, world.settings.duration_s, world.events) = (10.0, 10.0, Vec::new());
    let bureau = |name: String, lat, lon| Endpoint { name, place: Place::new(lat, lon), service_ms: 0.0 };
    let near = (0..24).map(|n| bureau(format!("us{n}"), f64::from(38 + n % 4), -79.0 - f64::from(n / 4) * 1.5));
    world.endpoints = near.chain([bureau("singapore".into(), 1.35, 103.82)]).collect();
    let policy = Policy { never: Default::default(), never_twice: true };
    let client = |n| Client { endpoint: None, ..Client::new(format!("c{n}"), Place::new(40.71, -74.0), 0, policy) };
    world.clients = (0..8).map(client).collect();
    let report = run(&world, Transit::default());
    assert!(report.share_of_offered > Some(0.8), "{:?}", report.refusal_reasons);
}

#[test]
fn a_receipt_that_is_saved_late_is_not_in_time() {
    let (mut world, log) = (twin("peak"), Node::Log(Which::All));
    world.events =
        vec![Event { at_s: 5.0, action: Action::Kill(log) }, Event { at_s: 12.0, action: Action::Start(log) }];
    let report = run(&world, Transit::default());
    let [saved, in_time] = [&report.proved_saved_by_second, &report.in_time_by_second];
    assert!(saved[6] > 100 && in_time[6] == 0 && in_time[0] == saved[0], "{saved:?} {in_time:?}");
}

#[test]
fn half_the_clients_on_echo_prove_about_as_much() {
    let [calm, echo] = ["peak", "peak-echo"].map(|name| per_s(&run(&twin(name), Transit::default()), 0..20));
    assert!(echo > 0.9 * calm, "{echo} against {calm}");
}

#[test]
fn a_machine_with_room_loses_little_without_a_fifth_of_its_capacity() {
    let [calm, robbed] = [3.0, 0.8 * 3.0].map(|times| per_s(&run(&twin("peak"), machine(times)), 0..20));
    assert!(robbed > 0.9 * calm, "{robbed} against {calm}");
}

#[test]
fn a_host_that_stalls_its_cores_for_a_fifth_of_the_time_leaves_most_of_the_rate() {
    let (world, machine) = (twin("peak"), machine(3.0));
    let [calm, robbed] = [0, 20].map(|stolen_percent| run(&world, Transit { stolen_percent, ..machine }));
    println!("{:?}\n{:?}\n{:?}", calm.in_time_by_second, robbed.in_time_by_second, robbed.refusal_reasons);
    assert!(per_s(&robbed, 0..20) > 0.8 * per_s(&calm, 0..20));
}

#[test]
fn delays_that_no_load_causes_bring_no_limit() {
    let mut world = twin("peak");
    let bureau = world.clients[0].endpoint;
    world.clients.iter_mut().for_each(|client| client.endpoint = bureau);
    let report = run(&world, Transit { transit_us: 6_000, ..Transit::default() });
    println!("{:?} {:?}", report.in_time_by_second, report.refusal_reasons);
    assert!(per_s(&report, 0..20) > 20.0 && !report.refusal_reasons.contains_key("Crowded"));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_burst_leaves_nine_tenths_of_the_rate_in_every_five_seconds() {
    let report = run(&twin("peak-burst"), machine(2.0));
    let (before, worst) =
        (per_s(&report, 0..4), (5..=15).map(|at| per_s(&report, at..at + 5)).fold(f64::MAX, f64::min));
    assert!(worst > 0.5 * before, "it collapsed from {before} to {worst}");
    assert!(worst > 0.9 * before, "a known issue: {worst} against {before}");
}

#[test]
fn twice_the_load_proves_more_than_before_in_every_five_seconds_and_holds_few_back_for_too_long() {
    let report = run(&twin("peak-double"), machine(2.0));
    println!("{:?} {:?}", report.in_time_by_second, report.waits.held_p99_ms);
    let before = per_s(&report, 0..4);
    assert!((5..=15).all(|at| per_s(&report, at..at + 5) > 0.9 * before) && per_s(&report, 15..20) > before);
    let packets = &report.more["packets_per_round_trip"];
    assert!(packets["payload"].as_f64() > packets["control_or_probe"].as_f64(), "{packets}");
    assert!(report.waits.held_p99_ms < Some(4_000.0), "{:?}", report.waits.held_p99_ms);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_start_in_one_instant_on_a_small_machine_has_nine_tenths_of_its_rate_in_half_a_minute() {
    let mut world = twin("peak-cold");
    world.settings.duration_s = 45.0;
    let [roomy, full] = [Transit::default(), machine(1.5)].map(|it| run(&world, Transit { at_once: true, ..it }));
    println!("{:?}\n{:?}", roomy.in_time_by_second, full.in_time_by_second);
    assert!(per_s(&full, 40..45) > 0.4 * per_s(&roomy, 40..45), "the storm did not end");
    assert!(per_s(&full, 25..30) > 0.9 * per_s(&roomy, 25..30), "a known issue");
}

/// In so small a world, some clients could prove only by the relays that are gone.
#[test]
fn most_of_the_rate_outlasts_a_lost_site_and_lost_relays() {
    let kept = ["peak-site", "peak-deaths", "peak-exodus"].map(|name| kept(name, Transit::default()));
    assert!(kept.iter().all(|kept| *kept > 0.7), "{kept:?}");
}

#[test]
fn a_country_that_comes_back_is_soon_served_as_if_it_had_never_gone() {
    let gone = twin("peak-return");
    let mut stayed = gone.clone();
    stayed.events.retain(|event| !matches!(event.action, Action::Cut { .. } | Action::Heal { .. }));
    let [gone, stayed] = [gone, stayed].map(|it| run(&it, Transit::default()).story.unwrap().proved_saved_by_second);
    let [back, usual] = [&gone, &stayed].map(|by_second| by_second[12..].iter().sum::<u64>() as f64);
    assert!(
        4 * gone[..4].iter().sum::<u64>() < stayed[..4].iter().sum() && usual > 10.0 && back > 0.8 * usual,
        "{gone:?} {stayed:?}"
    );
}
