use alibi_base::codec;
use rand::Rng;

use super::*;
use crate::Report;
use alibi_protocol::advice::{Cause, Feedback, Hops, Outcome, Ping, Refusal};

fn refusal(answer: Answer) -> Refusal {
    match answer {
        Answer::Refused(refusal) => refusal,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_vast_claimed_capacity_wins_no_circuits() {
    let mut network = Iberia::new(|number, entry| entry.capacity = if number < 10 { u32::MAX } else { 8000 });
    assert!((0.08..0.12).contains(&network.share_of(0..10)));
}

#[test]
fn an_operator_of_half_the_relays_gets_a_small_share() {
    let mut network = Iberia::new(|number, entry| entry.operator = key(number.max(49)));
    assert!(network.share_of(0..50) < 0.12);
}

#[test]
fn relays_that_add_delay_or_are_elsewhere_stop_being_drawn() {
    let mut network = Iberia::new(|_, _| {});
    let slow: Vec<PublicKey> = (0..10).map(key).collect();
    survey(&mut network.map, |entry| if slow.contains(&entry.key) { 10_000 } else { 0 });
    assert!(network.share_of(0..10) < 0.005);
}

#[test]
fn a_ping_to_a_relay_that_is_elsewhere_promises_no_fast_link_to_its_neighbours() {
    let mut network = Iberia::new(|_, _| {});
    survey(&mut network.map, |entry| if entry.key == key(0) { 4_000 } else { 0 });
    let [by_liar, by_honest] = [0, 2].map(|number| {
        let pings = vec![Ping { relay: id(number), rtt_us: fibre_us(point(LISBON), point(MADRID)) }];
        let Answer::Plan(plan) = network.answer(&Request { pings, ..Request::new(Iberia::goal()) }) else { panic!() };
        plan.routes.iter().map(|route| route.rtt_us).min().unwrap()
    });
    assert!(by_honest.abs_diff(by_liar) < 400, "{by_honest} {by_liar}");
}

#[test]
fn a_relay_that_only_claims_a_landmarks_city_does_not_slow_its_link_to_the_bureau() {
    let mut map = map_of(&[endpoint(ENDPOINT, "paris", PARIS), landmark(200, MADRID), volunteer(201, MADRID)]);
    let true_us = fibre_us(point(PARIS), point(MADRID));
    for (number, rtt_us) in [(201, 200_000), (200, true_us), (201, 200_000)] {
        map.surveyed(&key(ENDPOINT), &[Timing { node: id(number), heard: Heard::Far { rtt_us } }; 5]);
    }
    let predicted_us = map.links.rtts_us(&point(PARIS).into(), &point(MADRID).into());
    assert!(predicted_us.iter().all(|&rtt_us| true_us.abs_diff(rtt_us as u32) < 200), "{predicted_us:?}");
}

#[test]
fn relays_that_spoil_circuits_stop_being_drawn_and_the_others_do_not() {
    let mut network = Iberia::new(|_, _| {});
    let spoilers: Vec<RelayId> = (0..10).map(id).collect();
    for client in 0..1000 {
        let plan = network.plan();
        let relays = Hops::from_iter(plan.hops(&plan.routes[0]).unwrap().iter().map(|hop| RelayId::from(&hop.key)));
        let outcome = if relays.iter().any(|id| spoilers.contains(id)) { Outcome::Spoiled } else { Outcome::Good };
        network
            .map
            .heard(&Report::new(&key(client), Feedback { relays, outcome, pings_us: Hops::new(), late_stage: None }));
    }
    assert!(network.share_of(0..10) < 0.01);
    assert!((0.09..0.13).contains(&network.share_of(10..20)));
}

#[test]
fn full_relays_are_passed_over_until_none_is_left() {
    let mut network = Iberia::new(|_, _| {});
    let full = |number| Timing { node: id(number), heard: Heard::Near { rtt_us: 600, load: 9000 } };
    network.map.surveyed(&key(ENDPOINT), &(0..90).map(full).collect::<Vec<_>>());
    assert_eq!(network.share_of(90..100), 1.0);
    network.map.surveyed(&key(ENDPOINT), &(90..100).map(full).collect::<Vec<_>>());
    assert_eq!(refusal(network.answer(&Request::new(Iberia::goal()))).cause, Cause::Busy);
}

#[test]
fn nearly_full_relays_are_passed_over_while_others_have_room() {
    let mut network = Iberia::new(|_, _| {});
    let busy = |number| Timing { node: id(number), heard: Heard::Near { rtt_us: 600, load: 7500 } };
    network.map.surveyed(&key(ENDPOINT), &(0..70).map(busy).collect::<Vec<_>>());
    assert_eq!(network.share_of(70..100), 1.0);
}

#[test]
fn it_takes_two_surveyors_to_have_a_relay_dropped() {
    let mut network = Iberia::new(|_, _| {});
    network.map.list(&landmark(200, MADRID));
    let silence = [0, 1].map(|number| Timing { node: id(number), heard: Heard::Nothing });
    let dropped = |map: &mut Map| (0..60).flat_map(|_| map.tick()).map(|entry| entry.key).collect::<Vec<_>>();
    network.map.surveyed(&key(200), &silence);
    network.map.surveyed(&key(200), &silence);
    network.map.surveyed(&key(5), &silence);
    assert_eq!(dropped(&mut network.map), []);
    assert_eq!(network.share_of(0..2), 0.0);
    network.map.surveyed(&key(ENDPOINT), &[silence[0], Timing { node: id(1), heard: Heard::Far { rtt_us: 20_000 } }]);
    assert_eq!(dropped(&mut network.map), [key(0)]);
}

#[test]
fn one_surveyors_word_is_enough_once_nobody_has_contradicted_it_for_a_minute() {
    let mut network = Iberia::new(|_, _| {});
    network.map.list(&landmark(200, MADRID));
    network.map.surveyed(&key(ENDPOINT), &[0, 1].map(|number| Timing { node: id(number), heard: Heard::Nothing }));
    network.map.surveyed(&key(200), &[Timing { node: id(1), heard: Heard::Far { rtt_us: 9_000 } }]);
    assert_eq!(Vec::from_iter((0..65).flat_map(|_| network.map.tick()).map(|entry| entry.key)), [key(0)]);
}

#[test]
fn a_plan_is_small_and_keeps_the_guards() {
    let mut network = Iberia::new(|_, _| {});
    let guards = vec![id(3), id(4), id(5)];
    let answer = network.answer(&Request { guards: guards.clone(), ..Request::new(Iberia::goal()) });
    assert!(codec::encode(&answer).len() < 2400);
    let Answer::Plan(plan) = answer else { panic!("{answer:?}") };
    let entries: Vec<RelayId> = plan.routes.iter().map(|route| (&plan.hops(route).unwrap()[0].key).into()).collect();
    assert_eq!(entries[..3], guards);
}

#[test]
fn refusals_name_their_cause_and_a_bureau_that_works() {
    let mut network = Iberia::new(|_, _| {});
    network.map.list(&endpoint(300, "lisbon", LISBON));
    (301..304).for_each(|number| network.map.list(&volunteer(number, LISBON)));
    let mut refuse = |goal| refusal(network.answer(&Request::new(goal)));
    let code = |code: &str| vec![code.parse().unwrap()];
    assert_eq!(refuse(goal(LISBON, &["PT", "CN"], false)).cause, Cause::TownInside(code("PT")));
    assert_eq!(refuse(goal(LISBON, &["ES"], false)).cause, Cause::NoWayAround);
    assert_eq!(refuse(goal((45.76, 4.84), &[], true)).cause, Cause::SameCountry);
    assert!(matches!(refuse(goal(LISBON, &[], false)).cause, Cause::BadPolicy(_)));
    let inside = refuse(goal((38.6, -8.9), &["FR"], false));
    assert_eq!(inside, Refusal { bureaus: vec!["lisbon".into()], ..Cause::EndpointInside(code("FR")).into() });

    let pings = vec![Ping { relay: id(0), rtt_us: 200_000 }];
    let slow = refusal(network.answer(&Request { pings, ..Request::new(Iberia::goal()) }));
    assert!(matches!(slow.cause, Cause::SlowLastMile { adds_us: 190_000..200_000 }), "{slow:?}");
}

#[test]
fn one_slow_link_is_not_taken_for_a_slow_last_mile_before_others_are_pinged() {
    let pings = vec![Ping { relay: id(0), rtt_us: 200_000 }];
    let answer = Iberia::new(|_, _| {}).answer(&Request { pings, may_scout: true, ..Request::new(Iberia::goal()) });
    assert!(matches!(&answer, Answer::Scout(relays) if relays.len() == 1), "{answer:?}");
}

#[test]
fn a_landmark_leads_around_a_country_and_is_used_only_then() {
    let (sydney, santiago, singapore) = ((-33.9, 151.2), (-33.4, -70.7), (1.3, 103.8));
    let mut network = Iberia::new(|_, _| {});
    [landmark(200, santiago), landmark(201, singapore), volunteer(202, sydney)]
        .iter()
        .for_each(|it| network.map.list(it));
    assert!(!network.plan().relays.iter().any(Entry::is_anchor));

    let request = Request::new(goal(sydney, &["CN"], false));
    let Answer::Plan(plan) = network.answer(&request) else { panic!("no plan") };
    assert!(plan.routes.iter().all(|route| plan.hops(route).unwrap().iter().any(|hop| hop.key == key(200))));
    network.planning = Planning::new(Settings { landmarks: false, ..Settings::default() });
    assert_eq!(refusal(network.answer(&request)).cause, Cause::NoWayAround);
}

#[test]
fn a_landmark_is_never_the_entry_nor_pinged_even_if_nothing_else_is_in_reach() {
    let (almaty, bishkek) = ((43.24, 76.89), (42.5, 72.3));
    let mut network = Iberia::new(|_, _| {});
    [landmark(200, almaty), landmark(201, PARIS)].iter().for_each(|it| network.map.list(it));
    let request = Request { guards: vec![id(200)], ..Request::new(goal(bishkek, &[], true)) };
    let Answer::Scout(scouts) = network.answer(&Request { may_scout: true, ..request.clone() }) else { panic!() };
    assert!(scouts.iter().all(|scout| !network.map.find(&scout.key).unwrap().entry.is_anchor()));
    assert_eq!(refusal(network.answer(&request)).cause, Cause::NoLandmarkNearClient);
    network.map.list(&volunteer(202, almaty));
    assert!(matches!(network.answer(&request), Answer::Plan(_)));
}

#[test]
fn never_twice_takes_a_steady_landmark_at_each_end_and_a_refusal_says_which_is_missing() {
    let answer = |landmarks: &[Entry]| {
        let mut network = Iberia::new(|_, _| {});
        [volunteer(100, LISBON)].iter().chain(landmarks).for_each(|it| network.map.list(it));
        network.answer(&Request::new(goal(LISBON, &[], true)))
    };
    let [hers, theirs] = [landmark(200, LISBON), landmark(201, PARIS)];
    assert_eq!(refusal(answer(std::slice::from_ref(&hers))).cause, Cause::NoLandmarkNearEndpoint);
    assert_eq!(refusal(answer(&[unsteady_landmark(200, LISBON), theirs.clone()])).cause, Cause::NoLandmarkNearClient);
    let Answer::Plan(plan) = answer(&[hers.clone(), theirs.clone()]) else { panic!("no plan") };
    assert!(plan.routes.iter().all(|route| plan.hops(route).unwrap()[1..] == [&hers, &theirs]));
}

#[test]
fn an_unsteady_bureau_is_refused_as_such_and_never_advised() {
    let mut network = Iberia::new(|_, _| {});
    let mut bureau = endpoint(300, "madrid", MADRID);
    let Kind::Endpoint { steady, .. } = &mut bureau.kind else { unreachable!() };
    *steady = false;
    network.map.list(&bureau);
    let refused = refusal(network.answer(&Request::new(Goal { endpoint: key(300), ..Iberia::goal() })));
    assert_eq!(refused, Refusal { bureaus: vec!["paris".into()], ..Cause::UnsteadyEndpoint.into() });
    assert!(refusal(network.answer(&Request::new(goal(LISBON, &["FR"], false)))).bureaus.is_empty());
}

/// Madrid to Paris never comes near Morocco, so that stage has room which her first has not.
#[test]
fn a_landmark_keeps_a_slow_link_from_using_up_her_first_stages_room() {
    let proves = |make: fn(u32, (f64, f64)) -> Entry| {
        let mut network = Iberia::new(|_, entry| entry.kind = volunteer(0, MADRID).kind);
        network.map.list(&make(200, MADRID));
        let slow = Heard::Far { rtt_us: fibre_us(point(PARIS), point(MADRID)) + 2_500 };
        network.map.surveyed(&key(ENDPOINT), &[Timing { node: id(200), heard: slow }; 5]);
        matches!(network.answer(&Request::new(goal(MADRID, &["MA"], false))), Answer::Plan(_))
    };
    assert_eq!((proves(landmark), proves(unsteady_landmark)), (true, false));
}

#[test]
fn echo_leaves_her_first_stage_less_slack() {
    let [own_us, echo_us] = [false, true].map(|echo| {
        let request = Request { echo, jitter_us: 1_400, ..Request::new(Iberia::goal()) };
        let Answer::Plan(plan) = Iberia::new(|_, _| {}).answer(&request) else { panic!("no plan") };
        plan.routes[0].slack_us
    });
    assert!((500..1_500).contains(&(own_us - echo_us)), "{own_us} {echo_us}");
}

#[test]
fn a_late_stage_is_held_only_against_its_own_volunteers() {
    let mut network = Iberia::new(|_, _| {});
    network.map.list(&landmark(200, MADRID));
    let relays = [0, 200, 1].map(id);
    network.map.heard(&Report::new(
        &key(0),
        Feedback {
            relays: Hops::from_iter(relays),
            outcome: Outcome::Spoiled,
            pings_us: Hops::new(),
            late_stage: Some(1),
        },
    ));
    assert_eq!(relays.map(|id| network.map.node(id).unwrap().blame.suspicion() > 0.0), [false, false, true]);
}

#[test]
fn a_stage_that_beat_light_raises_one_alarm_about_its_own_anchors_and_blames_no_volunteer() {
    let mut network = Iberia::new(|_, _| {});
    (200..202).for_each(|number| network.map.list(&landmark(number, MADRID)));
    let relays = Hops::from_iter([0, 200, 1, 201].map(id));
    let alarms = [0, 3, 2, 1, 1].map(|stage| {
        let feedback =
            Feedback { relays, outcome: Outcome::TooFast { stage }, pings_us: Hops::new(), late_stage: None };
        network.map.heard(&Report::new(&key(0), feedback));
        network.map.alarm(&feedback).map(|alarm| (alarm.from, alarm.to))
    });
    assert_eq!(alarms, [None, None, Some((key(201), None)), Some((key(200), Some(key(201)))), None]);
    assert!(relays.iter().all(|&id| network.map.node(id).unwrap().blame.suspicion() == 0.0));

    assert_eq!(network.map.alarms().len(), 2);
    network.map.list(&endpoint(ENDPOINT, "paris", LISBON));
    assert_eq!(Vec::from_iter(network.map.alarms().iter().map(|alarm| alarm.from)), [key(200)]);
    network.map.list(&landmark(201, LISBON));
    assert!(network.map.alarms().is_empty());
}

#[test]
fn tiny_relays_are_drawn_only_when_no_others_fit() {
    let mut network = Iberia::new(|number, entry| entry.capacity = if number < 90 { 100 } else { 4_000 });
    assert_eq!(network.share_of(0..90), 0.0);
    (90..100).for_each(|number| network.map.unlist(&key(number)));
    assert!(!network.plan().routes.is_empty());
}

#[test]
fn a_busy_planner_names_other_bureaus_only_to_those_who_can_move() {
    let mut network = Iberia::new(|_, _| {});
    network.map.list(&endpoint(300, "lisbon", LISBON));
    (301..304).for_each(|number| network.map.list(&volunteer(number, LISBON)));
    let request = Request::new(goal((38.6, -8.9), &["FR"], false));
    let told = (0..100).filter(|_| !refusal(network.answer(&request)).bureaus.is_empty()).count();
    assert!((1..50).contains(&told), "{told}");
    assert_eq!(refusal(network.answer(&Request { any_bureau: true, ..request.clone() })).bureaus, ["lisbon"]);
    network.map.tick();
    assert_eq!(refusal(network.answer(&request)).bureaus, ["lisbon"]);
}

#[test]
fn jitter_between_anchors_counts_against_every_link_and_a_volunteers_does_not() {
    let deviation_us = |target: Entry, mean_us: f64| {
        let (mut map, random) = (map_of([&endpoint(ENDPOINT, "paris", PARIS), &target]), &mut StdRng::seed_from_u64(1));
        for _ in 0..5_000 {
            let late_us = -mean_us * (random.random::<f64>() * random.random::<f64>()).ln();
            let heard = Heard::Far { rtt_us: fibre_us(point(PARIS), point(MADRID)) + late_us as u32 };
            map.surveyed(&key(ENDPOINT), &[Timing { node: id(1), heard }]);
        }
        f64::from(map.links.spread.deviation_us)
    };
    for mean_us in [200.0, 1_000.0] {
        let share = deviation_us(landmark(1, MADRID), mean_us) / (mean_us * std::f64::consts::SQRT_2);
        assert!((0.85..1.15).contains(&share), "{share}");
    }
    assert!(deviation_us(volunteer(1, MADRID), 1_000.0) < 300.0);
}

#[test]
fn one_clients_reports_on_circuits_that_nobody_built_get_no_honest_relay_shunned() {
    let mut network = Iberia::new(|_, _| {});
    assert!(network.share_of(0..3) > 0.02);
    let slander = Feedback {
        relays: (0..3).map(id).collect(),
        outcome: Outcome::Spoiled,
        pings_us: Hops::new(),
        late_stage: None,
    };
    (0..50).for_each(|_| network.map.heard(&Report::new(&key(0), slander)));
    let share = network.share_of(0..3);
    assert!(share > 0.01, "their share of 3% fell to {share}");
}

#[test]
fn a_bureau_whose_proved_disc_reaches_a_country_is_not_said_to_be_there() {
    let mut network = Iberia::new(|_, _| {});
    let mut bureau = endpoint(300, "madrid", MADRID);
    let Kind::Endpoint { surveyed, root, .. } = &mut bureau.kind else { unreachable!() };
    surveyed.radius_m = 900_000;
    *root = Some(alibi_records::snapshot::Root { anchor: key(ENDPOINT), survey: 1, timers: Vec::new() }.into());
    network.map.list(&bureau);
    let refused = refusal(network.answer(&Request::new(Goal { endpoint: key(300), ..goal(LISBON, &["FR"], false) })));
    assert_eq!(refused.cause, Cause::UnsurveyedEndpoint);
}
