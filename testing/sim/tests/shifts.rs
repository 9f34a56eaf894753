//! Every diversion raises an alert in time, and stalls hardly ever do, on virtual time.

use std::ops::Range;

use alibi_proof::Reason;
use alibi_sim::{Alert, Cause};
use alibi_world::{Action, Client, Endpoint, Event, Hijack, LastMile, Node, Place, Policy, Relay, Settings, World};
use serde_json::Value;

const MADRID: Place = Place { lat: 40.42, lon: -3.70 };
const PARIS: Place = Place { lat: 48.86, lon: 2.35 };
const DIVERTED_S: Range<f64> = 40.0..55.0;
/// An alert is due within 10 s, and a desk asks the log every second.
const SAVED_WITHIN_S: f64 = 8.5;

fn wifi() -> LastMile {
    LastMile { delay_ms: 3.0, jitter_ms: 1.0, loss: 0.002, mbit: Some(20.0), stalls_per_s: 0.1, ..LastMile::default() }
}

fn mobile() -> LastMile {
    LastMile { delay_ms: 10.0, jitter_ms: 3.0, loss: 0.005, mbit: Some(5.0), stalls_per_s: 0.5, ..LastMile::default() }
}

/// Reporters in Madrid who avoid a country that their link lets them: one for each rate under each timing.
fn world(seed: u64, duration_s: f64, last_mile: LastMile, rates_per_minute: &[f64]) -> World {
    let mut settings = Settings { seed, warmup_s: 5.0, duration_s, ..Settings::default() };
    settings.infrastructure.shards = 1;
    let never = if last_mile == mobile() { "CN" } else { "IR" };
    let policy = Policy { never: never.parse().unwrap(), never_twice: false };
    let kinds = rates_per_minute.iter().flat_map(|&rate| [(rate, false), (rate, true)]);
    let reporter = |(per_minute, is_virtual)| {
        let name = format!("reporter-{per_minute}-{is_virtual}");
        Client { per_minute, is_virtual, last_mile, ..Client::new(name, MADRID, 0, policy) }
    };
    let volunteers = (0..16).map(|number| Relay::new(format!("volunteer-{number}"), [MADRID, PARIS][number % 2]));
    World {
        settings,
        relays: volunteers.chain([Relay::landmark("puerta".into(), MADRID)]).collect(),
        endpoints: vec![Endpoint { name: "paris".into(), place: PARIS, service_ms: 0.0 }],
        clients: kinds.map(reporter).collect(),
        events: Vec::new(),
    }
}

/// Diverts all that the reporters send, or all that comes to the bureau.
fn diverted(seed: u64, last_mile: LastMile, at_bureau: bool) -> World {
    let mut world = world(seed, DIVERTED_S.end + 10.0, last_mile, &[120.0, 600.0, 6_000.0]);
    let (country, for_s) = (world.clients[0].policy.never.iter().next().unwrap(), DIVERTED_S.end - DIVERTED_S.start);
    let own_links = (0..world.clients.len()).map(|client| (Some(Node::Client(client)), None));
    let links = if at_bureau { vec![(None, Some(Node::Endpoint(0)))] } else { own_links.collect() };
    let hijack = |(from, to)| Action::Hijack(Hijack { country, share: 1.0, for_s, within_km: None, from, to });
    world.events = links.into_iter().map(|link| Event { at_s: DIVERTED_S.start, action: hijack(link) }).collect();
    world
}

/// How long each reporter's alert takes to be due.
fn divert(seed: u64, last_mile: LastMile, at_bureau: bool) -> Vec<f64> {
    let world = diverted(seed, last_mile, at_bureau);
    let findings = alibi_sim::simulate(&world, None).unwrap();
    assert_eq!(findings.summary.broken_promises(), [""; 0]);
    for alert in &findings.alerts {
        if let Cause::Shift(shift) = &alert.cause {
            assert!(alert.due_s > DIVERTED_S.start && (at_bureau || shift.stage == 0), "{alert:?}");
            assert!(shift.during_us > shift.before_us + 20_000, "{alert:?}");
        }
    }
    let since = || findings.alerts.iter().filter(|it| it.due_s > DIVERTED_S.start);
    let first = |client| since().find(|it| it.client == client).map(|it| it.due_s - DIVERTED_S.start);
    (0..world.clients.len()).map(|client| first(client).unwrap_or(f64::INFINITY)).collect()
}

/// Returns the Unproved round trips of four reporters who meet only their link's stalls and loss, and the alerts that a desk raises.
fn stall_for_an_hour(seed: u64, last_mile: LastMile, udp_blocked: f64) -> (u64, Vec<Alert>) {
    let mut world = world(seed, 3_600.0, last_mile, &[30.0, 600.0]);
    world.settings.network.udp_blocked = udp_blocked;
    let findings = alibi_sim::simulate(&world, None).unwrap();
    let (unproved, mut alerts, mut quiet_until_s) =
        (findings.report(&world).unwrap().unproved, findings.alerts, [0.0; 4]);
    alerts.retain(|alert| {
        let is_news = alert.due_s >= quiet_until_s[alert.client];
        quiet_until_s[alert.client] = if is_news { alert.due_s + 60.0 } else { quiet_until_s[alert.client] };
        is_news
    });
    (unproved, alerts)
}

#[test]
fn a_diversion_is_in_the_log_in_time_for_an_alert() {
    for (seed, at_bureau) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let took_s = divert(seed, wifi(), at_bureau);
        assert!(took_s.iter().all(|took_s| *took_s < SAVED_WITHIN_S), "seed {seed}, {at_bureau}: {took_s:?}");
    }
}

/// Each of three volunteers holds a sixth of that time, both ways.
#[test]
fn a_delay_that_is_longer_than_a_circuit_waits_for_its_cues_reaches_the_log() {
    for (seed, added_ms) in (0..3).flat_map(|seed| [400.0, 500.0, 1_000.0].map(|ms| (seed, ms))) {
        let mut world = world(seed, 35.0, LastMile::default(), &[120.0, 600.0]);
        world.clients.retain(|client| client.is_virtual);
        let delay =
            |at_s, ms| (0..16).map(move |it| Event { at_s, action: Action::Delay { node: Node::Relay(it), ms } });
        world.events = delay(15.0, added_ms / 6.0).chain(delay(23.0, 0.0)).collect();
        assert_all_alert(&world);
    }
}

/// Whether slow senders under `echo` name the stage of a delay that keeps their cues back. Only their probes can.
fn is_stage_named(seed: u64, ms: f64) -> bool {
    let mut world = world(seed, 50.0, LastMile::default(), &[30.0, 120.0]);
    world.clients.retain(|client| client.is_virtual);
    let delay = |(at_s, ms)| Event { at_s, action: Action::Delay { node: Node::Endpoint(0), ms } };
    world.events = [(15.0, ms), (40.0, 0.0)].map(delay).into();
    let mut alerts = alibi_sim::simulate(&world, None).unwrap().alerts;
    alerts.retain(|it| matches!(it.cause, Cause::Shift(_) | Cause::Unproved(Reason::TooSlow)));
    (0..world.clients.len()).all(|client| alerts.iter().any(|it| it.client == client))
}

#[test]
fn a_delay_that_keeps_cues_back_is_put_down_to_its_stage() {
    assert_eq!((0..16).find(|&seed| !is_stage_named(seed, 300.0)), None);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_so_is_one_of_over_half_a_second() {
    assert!((0..8).all(|seed| is_stage_named(seed, 600.0) && is_stage_named(seed, 1_500.0)), "a known issue");
}

#[test]
fn so_does_a_steady_one_of_six_seconds() {
    let mut world = world(0, 80.0, LastMile::default(), &[600.0]);
    let delay = |(at_s, ms)| Event { at_s, action: Action::Delay { node: Node::Endpoint(0), ms } };
    world.events = [(15.0, 6_000.0), (55.0, 0.0)].map(delay).into();
    assert_all_alert(&world);
}

#[test]
fn so_does_one_of_up_to_half_a_minute_on_either_link() {
    let links: [&[Node]; 2] = [&[Node::Client(0), Node::Client(1)], &[Node::Endpoint(0)]];
    for (ms, nodes) in [9_000.0, 27_000.0].into_iter().flat_map(|ms| links.map(|nodes| (ms, nodes))) {
        let end_s = 25.0 + 4.0 * ms / 1e3;
        let mut world = world(1, end_s + 50.0, LastMile::default(), &[600.0]);
        let delay = |(at_s, ms)| nodes.iter().map(move |&node| Event { at_s, action: Action::Delay { node, ms } });
        world.events = [(15.0, ms), (end_s, 0.0)].into_iter().flat_map(delay).collect();
        assert_all_alert(&world);
    }
}

/// The bureau holds all that it sends for so long, from 15 s until `end_s`.
fn held_at_the_bureau(ms: f64, end_s: f64) -> World {
    let mut world = world(1, end_s + 50.0, LastMile::default(), &[600.0]);
    let delay = |(at_s, ms)| Event { at_s, action: Action::Delay { node: Node::Endpoint(0), ms } };
    world.events = [(15.0, ms), (end_s, 0.0)].map(delay).into();
    world
}

#[test]
fn so_does_one_of_over_half_a_minute() {
    assert_all_alert(&held_at_the_bureau(35_000.0, 165.0));
}

#[test]
fn so_does_one_that_lasts_only_twice_what_it_adds() {
    assert_all_alert(&held_at_the_bureau(9_000.0, 33.0));
}

/// The circuit is taken for dead, and reset.
#[test]
fn so_does_a_steady_one_of_six_seconds_over_tcp() {
    let mut world = held_at_the_bureau(6_000.0, 55.0);
    world.settings.network.udp_blocked = 1.0;
    assert_all_alert(&world);
}

#[test]
fn so_does_one_for_which_the_circuit_is_taken_for_dead() {
    for seed in 0..3 {
        let mut world = world(seed, 50.0, LastMile::default(), &[120.0, 600.0]);
        world.clients.retain(|client| client.is_virtual);
        let delay = |(at_s, ms)| Event { at_s, action: Action::Delay { node: Node::Endpoint(0), ms } };
        world.events = [(15.0, 1_500.0), (30.0, 0.0)].map(delay).into();
        assert_all_alert(&world);
    }
}

/// The bureau is cut off and then paused for so long, each time before 20 s of delay.
fn assert_all_alert_after_a_gap(gap_s: f64) {
    let node = Node::Endpoint(0);
    let cut = [Action::Cut { node, from: None, one_way: false }, Action::Heal { node, from: None }];
    for gap in [cut, [Action::Pause(node), Action::Resume(node)]] {
        let mut world = held_at_the_bureau(300.0, 35.0 + gap_s);
        world.events.extend(std::iter::zip([15.0, 15.0 + gap_s], gap).map(|(at_s, action)| Event { at_s, action }));
        world.events.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        assert_all_alert(&world);
    }
}

/// As while routes change.
#[test]
fn so_does_one_that_begins_with_a_gap() {
    [1.5, 4.0, 8.0].into_iter().for_each(assert_all_alert_after_a_gap);
}

#[test]
fn so_does_one_that_begins_with_a_long_gap() {
    assert_all_alert_after_a_gap(20.0);
}

#[test]
fn so_does_one_that_varies_a_little() {
    for seed in 0..3 {
        let mut world = world(seed, 50.0, LastMile::default(), &[120.0, 600.0]);
        world.clients.retain(|client| client.is_virtual);
        let delay = |(at_s, ms)| Event { at_s, action: Action::Delay { node: Node::Endpoint(0), ms } };
        let uneven = (0..75).map(|step| (15.0 + f64::from(step) / 5.0, 400.0 + f64::from(step * step * 7 % 53)));
        world.events = uneven.chain([(30.0, 0.0)]).map(delay).collect();
        assert_all_alert(&world);
    }
}

fn assert_all_alert(world: &World) {
    let findings = alibi_sim::simulate(world, None).unwrap();
    assert_eq!(findings.summary.broken_promises(), [""; 0]);
    let has_alert = |client| findings.alerts.iter().any(|it| it.client == client && it.due_s > world.events[0].at_s);
    assert!((0..world.clients.len()).all(has_alert), "no alert: seed {}, {:?}", world.settings.seed, world.events[0]);
}

#[test]
fn a_long_delay_of_a_few_seconds_reaches_the_log_by_her_own_clock() {
    for seed in 0..8 {
        let mut world = world(seed, 50.0, LastMile::default(), &[120.0, 600.0]);
        world.clients.retain(|client| !client.is_virtual);
        let delay = |(at_s, ms)| Event { at_s, action: Action::Delay { node: Node::Endpoint(0), ms } };
        world.events = [(15.0, 1_500.0), (23.0, 0.0)].map(delay).into();
        assert_all_alert(&world);
    }
}

/// For 8 s each of these nodes holds what it sends, for a time that keeps changing within the range.
fn delayed(seed: u64, nodes: impl Iterator<Item = Node> + Clone, ms: Range<f64>) -> World {
    let mut world = world(seed, 35.0, LastMile::default(), &[600.0]);
    let uneven = |step: u32| ms.start + (ms.end - ms.start) * f64::from(step * step * 7 % 53) / 53.0;
    let steps = (0..80).map(|step| (15.0 + f64::from(step) / 10.0, uneven(step))).chain([(23.0, 0.0)]);
    let delay = |(at_s, ms)| nodes.clone().map(move |node| Event { at_s, action: Action::Delay { node, ms } });
    world.events = steps.flat_map(delay).collect();
    world
}

#[test]
fn a_long_or_uneven_delay_on_her_own_link_reaches_the_log() {
    for (seed, ms) in (0..3).flat_map(|seed| [250.0, 750.0, 1_450.0].map(|ms| (seed, ms))) {
        assert_all_alert(&delayed(seed, (0..2).map(Node::Client), ms..ms + 60.0));
    }
}

#[test]
fn so_does_one_that_is_spread_over_several_links() {
    (0..3).for_each(|seed| assert_all_alert(&delayed(seed, (0..16).map(Node::Relay), 240.0..260.0)));
}

/// Its times differ as an overload's do.
#[test]
fn so_does_a_small_one_that_varies_by_half() {
    (0..200).for_each(|seed| assert_all_alert(&delayed(seed, [Node::Endpoint(0)].into_iter(), 100.0..150.0)));
}

#[test]
fn so_does_one_beyond_her_entry_over_tcp() {
    for seed in 0..3 {
        let mut world = delayed(seed, [Node::Endpoint(0)].into_iter(), 1_500.0..1_500.0);
        world.settings.network.udp_blocked = 1.0;
        assert_all_alert(&world);
    }
}

/// In the first two a later stage is late by less than her link's jitter. In the others a circuit takes over, and gets no payload.
#[test]
fn a_small_diversion_on_a_mobile_link_reaches_the_log_as_does_one_that_meets_a_standby() {
    for (seed, at_bureau) in [(1_001, true), (1_040, true), (1_016, false), (1_018, false)] {
        assert!(divert(seed, mobile(), at_bureau).iter().all(|took_s| took_s.is_finite()), "seed {seed}");
    }
}

/// Each client's lines of the history.
fn trips_by_client(world: &World) -> Vec<Vec<Value>> {
    let folder = tempfile::tempdir().unwrap();
    alibi_sim::simulate(world, Some((folder.path(), 1.0))).unwrap();
    let history = std::fs::read_to_string(folder.path().join("history.jsonl")).unwrap();
    let trips = Vec::from_iter(history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let hers = |name: &str| trips.iter().filter(|trip| trip["client"] == name).cloned().collect();
    world.clients.iter().map(|client| hers(&client.name)).collect()
}

fn time_s(trip: &Value, field: &str) -> Option<f64> {
    trip[field].as_f64().map(|us| us / 1e6)
}

fn was_refused(trip: &Value) -> bool {
    trip["outcome"] == "refused" && DIVERTED_S.contains(&time_s(trip, "offered_us").unwrap())
}

/// Whether she was refused during the diversion, and none of her round trips was under way in it or took its way.
fn sent_nothing(hers: &[Value]) -> bool {
    let was_under_way = |trip: &Value| {
        time_s(trip, "sent_us").is_some_and(|sent_s| sent_s < DIVERTED_S.end)
            && time_s(trip, "replied_us").is_none_or(|replied_s| replied_s >= DIVERTED_S.start)
            && time_s(trip, "judged_us").or(time_s(trip, "saved_us")).is_none_or(|end_s| end_s >= DIVERTED_S.start)
    };
    let took_a_turn = |trip: &Value| {
        let mut routes = trip["legs"].as_array().into_iter().flatten().flat_map(|leg| leg.as_array().unwrap());
        routes.any(|route| route.as_array().unwrap().len() > 2)
    };
    hers.iter().any(was_refused) && !hers.iter().any(|trip| was_under_way(trip) || took_a_turn(trip))
}

fn assert_every_diversion_of_payload_on_a_mobile_link_alerts(seeds: Range<u64>) {
    for seed in seeds {
        for (client, took_s) in divert(seed, mobile(), true).into_iter().enumerate() {
            let is_right =
                took_s.is_finite() || sent_nothing(&trips_by_client(&diverted(seed, mobile(), true))[client]);
            assert!(is_right, "seed {seed}: reporter {client} raises no alert");
        }
    }
}

/// Some miss the limit by no more than jitter.
#[test]
fn so_does_every_one_on_a_mobile_link_in_a_hundred_worlds() {
    assert_every_diversion_of_payload_on_a_mobile_link_alerts(1_000..1_100);
}

#[test]
fn so_does_every_one_in_a_second_hundred() {
    assert_every_diversion_of_payload_on_a_mobile_link_alerts(1_100..1_200);
}

#[test]
fn so_does_every_one_in_a_third_hundred() {
    assert_every_diversion_of_payload_on_a_mobile_link_alerts(1_200..1_300);
}

#[test]
fn a_reporter_whose_payload_was_diverted_is_not_taken_for_one_who_sent_nothing() {
    let left_in_it = |trip: &Value| time_s(trip, "sent_us").is_some_and(|sent_s| DIVERTED_S.contains(&sent_s));
    let clients = (1_100..1_105).flat_map(|seed| trips_by_client(&diverted(seed, mobile(), true)));
    let hit = Vec::from_iter(clients.filter(|hers| hers.iter().any(left_in_it) && hers.iter().any(was_refused)));
    assert!(hit.len() >= 5 && !hit.iter().any(|hers| sent_nothing(hers)), "{}", hit.len());
}

/// A stall has just stopped her circuit, and no new one passes its probes.
#[test]
fn one_that_begins_while_she_has_no_circuit_raises_no_alert_since_none_of_her_payload_leaves() {
    let (world, took_s) = (diverted(1_019, mobile(), true), divert(1_019, mobile(), true));
    let unalerted = Vec::from_iter((0..took_s.len()).filter(|client| took_s[*client].is_infinite()));
    assert!(
        unalerted.len() <= 1 && unalerted.iter().all(|client| sent_nothing(&trips_by_client(&world)[*client])),
        "{took_s:?}"
    );
}

#[test]
fn an_hour_of_wifi_stalls_raises_no_alert() {
    let (unproved, alerts) = stall_for_an_hour(0, wifi(), 0.0);
    assert!(unproved > 100 && alerts.is_empty(), "{alerts:?}, beside {unproved} Unproved round trips");
}

#[test]
fn an_hour_on_a_mobile_link_raises_under_one_for_each_reporter() {
    let (unproved, alerts) = stall_for_an_hour(0, mobile(), 0.0);
    assert!(unproved > 500 && alerts.len() < 4, "{alerts:?}, beside {unproved} Unproved round trips");
}

/// A circuit that stops is kept for its all-clear, unless her kernel holds payload.
#[test]
fn an_hour_of_wifi_over_tcp_raises_under_one_for_each_reporter() {
    let (unproved, alerts) = stall_for_an_hour(0, wifi(), 1.0);
    assert!(unproved > 100 && alerts.len() < 4, "{alerts:?}, beside {unproved} Unproved round trips");
}

/// Near its count a message waits for those before it, so her kernel seldom holds any as it stops.
#[test]
fn so_does_an_hour_on_a_mobile_link_over_tcp() {
    let (unproved, alerts) = stall_for_an_hour(0, mobile(), 1.0);
    assert!(unproved > 500 && alerts.len() < 4, "{alerts:?}, beside {unproved} Unproved round trips");
}

/// A paused node answers her probes when it wakes, however late.
#[test]
fn outages_are_no_shift_even_if_they_come_again_and_again() {
    let cut = |node| [Action::Cut { node, from: None, one_way: false }, Action::Heal { node, from: None }];
    let pause = |node| [Action::Pause(node), Action::Resume(node)];
    let outages = [
        vec![pause(Node::Endpoint(0))],
        vec![cut(Node::Endpoint(0))],
        Vec::from_iter((0..16).map(Node::Relay).map(pause)),
        Vec::from_iter((0..2).map(Node::Client).map(cut)),
    ];
    for (outage, for_s) in outages.iter().flat_map(|outage| [6.0, 12.0, 25.0].map(|for_s| (outage, for_s))) {
        let mut world = world(0, 40.0 + 4.0 * (for_s + 2.0), LastMile::default(), &[120.0]);
        for from_s in (0..4).map(|turn| 15.0 + f64::from(turn) * (for_s + 2.0)) {
            for (side, at_s) in [from_s, from_s + for_s].into_iter().enumerate() {
                world.events.extend(outage.iter().map(|both| Event { at_s, action: both[side].clone() }));
            }
        }
        let mut shifts = alibi_sim::simulate(&world, None).unwrap().alerts;
        shifts.retain(|alert| matches!(alert.cause, Cause::Shift(_)));
        assert!(shifts.is_empty(), "{:?} for {for_s} s: {shifts:?}", outage[0]);
    }
}

fn first_seed() -> u64 {
    std::env::var("FIRST_SEED").unwrap().parse().unwrap()
}

#[test]
#[ignore = "it gives the figures of journal/all-clear.md, for 50 seeds from FIRST_SEED"]
fn figures_of_diversions() {
    for (name, link) in [("Wi-Fi", wifi()), ("mobile", mobile())] {
        let runs = (first_seed()..).take(50).flat_map(|seed| [false, true].map(|far| divert(seed, link, far)));
        let mut took_s = Vec::from_iter(runs.flatten());
        took_s.sort_by(f64::total_cmp);
        let (all, late) = (took_s.len(), took_s.iter().filter(|took_s| **took_s >= SAVED_WITHIN_S).count());
        println!("{name}: median {:.1} s, {late} of {all} late, slowest {:.1?}", took_s[all / 2], &took_s[all - 8..]);
    }
}

#[test]
#[ignore = "it gives the figures of journal/all-clear.md, for 10 seeds from FIRST_SEED"]
fn figures_of_stalls() {
    for (udp_blocked, (name, link)) in
        [0.0, 1.0].into_iter().flat_map(|it| [("Wi-Fi", wifi()), ("mobile", mobile())].map(|link| (it, link)))
    {
        let hours = (first_seed()..).take(10).map(|seed| stall_for_an_hour(seed, link, udp_blocked));
        let (unproved, alerts): (Vec<u64>, Vec<_>) = hours.unzip();
        let alerts = Vec::from_iter(alerts.iter().flatten().map(|it| it.client));
        let (over, unproved) = (if udp_blocked > 0.0 { "TCP" } else { "UDP" }, unproved.iter().sum::<u64>());
        println!(
            "{name} over {over}, 40 reporter-hours: {unproved} Unproved, alerts of each: {:?}",
            [0, 1, 2, 3].map(|one| alerts.iter().filter(|it| **it == one).count())
        );
    }
}
