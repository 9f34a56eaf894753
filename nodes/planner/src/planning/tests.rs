//! Plans against brute force over all circuits, and against plans made from nothing.

use std::collections::{BTreeMap, BTreeSet};

use alibi_proof::{Borders, Terms, Timings};
use alibi_records::snapshot::{Entry, Kind};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::score::{Class, GRADES, Grade, LEAST_LONG_SLACK, Stage};
use super::*;
use crate::tests::long::{FAR_CITIES, crooked, survey_all};
use crate::tests::{
    ENDPOINT, endpoint, fibre_us, goal, id, key, landmark, map_of, survey, unsteady_landmark, volunteer,
};
use alibi_protocol::advice::{Heard, Hops, RelayId, Timing};

const CITIES: [(f64, f64); 12] = [
    (38.7, -9.1),
    (40.4, -3.7),
    (48.9, 2.4),
    (48.6, 2.1),
    (52.4, 4.9),
    (50.1, 8.7),
    (52.5, 13.4),
    (52.2, 21.0),
    (59.3, 18.1),
    (41.9, 12.5),
    (38.0, 23.7),
    (44.4, 26.1),
];
const FORBIDDEN: [&[&str]; 10] =
    [&[], &["IR"], &["EG"], &["CN"], &["RU"], &["CH"], &["GB"], &["DE"], &["TR", "BY"], &["AT"]];

/// Each circuit's RTT and slack.
type Circuits = BTreeMap<Hops<RelayId>, (i32, i32)>;
/// The same, with the risk of its best grade.
type Graded = BTreeMap<Hops<RelayId>, ((i32, i32), f32)>;

fn city(random: &mut StdRng) -> (f64, f64) {
    CITIES[random.random_range(0..CITIES.len())]
}

/// A map with no nodes that knows the links among most of the cities, from landmarks that have since gone.
fn charted_map() -> Map {
    let landmarks: Vec<Entry> = (0..9).map(|number| landmark(number, CITIES[number as usize])).collect();
    let mut map = map_of(&landmarks);
    for from in &landmarks {
        let far = |to: &Entry| Heard::Far { rtt_us: fibre_us(from.place(), to.place()) };
        let timings: Vec<_> = landmarks.iter().map(|to| Timing { node: (&to.key).into(), heard: far(to) }).collect();
        map.surveyed(&from.key, &timings);
    }
    landmarks.iter().for_each(|landmark| map.unlist(&landmark.key));
    map
}

fn charted_map_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Map {
    let mut map = charted_map();
    entries.into_iter().for_each(|entry| map.list(entry));
    map
}

fn any_relay(number: u32, random: &mut StdRng) -> Entry {
    let make = [unsteady_landmark, landmark, landmark, volunteer][random.random_range(0..10).min(3)];
    let mut relay = Entry { operator: key(random.random_range(0..9)), ..make(number, city(random)) };
    if let (Kind::Volunteer { ipv6, .. }, 0) = (&mut relay.kind, number % 3) {
        *ipv6 = "2001:db8::1".parse().ok();
    }
    relay
}

fn any_request(random: &mut StdRng) -> Request {
    let never = FORBIDDEN[random.random_range(0..FORBIDDEN.len())];
    let goal = goal(city(random), never, never.is_empty() || random.random_ratio(1, 4));
    Request { jitter_us: [0, 0, 1_400][random.random_range(0..3)], echo: random.random(), ..Request::new(goal) }
}

fn risk(route: &Predicted) -> f32 {
    let [middle, exit] = [1, 2].map(|hop| usize::from(route.hops[hop].entry.is_anchor()));
    let class = Class::ALL[if route.hops.len() > 3 { route.hops.len() } else { middle + 2 * exit }];
    let holds = |grade: &&Grade| grade.class == class && grade.slack <= route.weighed_slack;
    GRADES.iter().find(holds).unwrap().risk
}

fn setting<'a>(planning: &'a Planning, map: &'a Map, request: &'a Request) -> Setting<'a> {
    let (her, endpoint) = (Whereabouts::new(map, request), map.node(id(ENDPOINT)).unwrap());
    Setting::new(planning, Traffic::Present, map, request, her, endpoint).unwrap()
}

/// Every circuit that is predicted to prove and has no relay in a forbidden region: of any three relays, and of up to six
/// with no two volunteers in a row.
fn brute_force(planning: &Planning, map: &Map, request: &Request, outlook: Outlook) -> Graded {
    let listed = map.entries().filter(|entry| entry.endpoint_name().is_none());
    let relays: Vec<RelayId> = listed.map(|entry| RelayId::from(&entry.key)).collect();
    let setting = setting(planning, map, request);
    let scene = Scene::from(&setting, outlook, setting.first_links(Outlook::Sure));
    let nodes: Vec<&Node> = relays.iter().filter_map(|&id| map.node(id)).filter(|it| setting.allows(it)).collect();
    let least = if outlook == Outlook::Sure { LEAST_SLACK } else { FAIR_SLACK };
    let (mut circuits, mut open) = (Vec::new(), Vec::from_iter(nodes.iter().map(|&node| vec![node])));
    let has_anchor = |pair: &[&Node]| pair.iter().any(|node| node.entry.is_anchor());
    while let Some(hops) = open.pop() {
        let may_be_long = hops.len() < 6 && !hops[0].entry.is_anchor() && hops.windows(2).all(has_anchor);
        let is_late = || scene.stages(&hops).iter().rev().skip(1).any(|stage| stage.time > stage.limit);
        if (hops.len() < 3 || may_be_long) && !is_late() {
            let others = nodes.iter().filter(|&&node| hops.iter().all(|&hop| !std::ptr::eq(hop, node)));
            let fitting = others.filter(|next| hops.len() < 3 || has_anchor(&[hops[hops.len() - 1], next]));
            open.extend(fitting.map(|&next| [&hops[..], &[next]].concat()));
        }
        circuits.extend(Some(hops).filter(|hops| hops.len() >= 3));
    }
    let has_room = |it: &Predicted| it.weighed_slack >= least.max(if it.hops.len() > 3 { LEAST_LONG_SLACK } else { 0 });
    let provable = circuits.into_iter().filter_map(|hops| scene.predict(hops)).filter(has_room);
    provable.map(|it| (it.ids(), ((it.rtt, setting.plain_slack(it.weighed_slack)), risk(&it)))).collect()
}

/// A plan's circuits, after checking each against the proof's own terms.
fn planned(planning: &Planning, map: &Map, request: &Request, random: &mut StdRng) -> Circuits {
    let Answer::Plan(plan) = planning.answer(map, request, random) else { return Circuits::new() };
    let (goal, endpoint) = (&request.goal, map.node(id(ENDPOINT)).unwrap().entry.surveyed().unwrap());
    let circuit = |route: &Route| {
        let hops = plan.hops(route).expect("three operators");
        assert!(hops[0].as_entry(request.ipv6_only).is_some());
        let anchors = Vec::from_iter(hops.iter().filter_map(|hop| hop.surveyed()).chain([endpoint]));
        let terms = Terms::new(Borders::current(), &goal.policy, &anchors).unwrap();
        assert!(hops.iter().all(|hop| hop.is_steady() || !hop.is_anchor()));
        let request = Request { echo: false, ..request.clone() };
        let setting = setting(planning, map, &request);
        let nodes = Vec::from_iter(hops.iter().map(|hop| map.find(&hop.key).unwrap()));
        let once = Scene::new(&setting, Outlook::Sure).stages(&nodes);
        let ways: Vec<Vec<Stage>> = match once[..] {
            [first, ref inner @ .., last] if goal.policy.never_twice => {
                let ways = setting.ways(first, inner.last().unwrap().to, last);
                ways.map(|[first, last]| [&[first], inner, &[last]].concat()).collect()
            }
            _ => vec![once.clone()],
        };
        for stages in ways {
            // Its limits are in time, and none could be two ticks longer.
            let limits_us = Vec::from_iter(stages.iter().map(|stage| (stage.limit * TICK_US) as u32));
            let is_late = |times_us: &[u32]| {
                matches!(
                    terms.judge(&Timings::summed(times_us), 0).reason(),
                    Some(Reason::TooSlow | Reason::LegTooSlow)
                )
            };
            assert!(limits_us.len() == terms.stages().len() && !is_late(&limits_us));
            for stage in 0..limits_us.len() {
                let mut times_us = limits_us.clone();
                // Never-twice lets either end be longer at the other's cost.
                let longer = if goal.policy.never_twice { vec![0, limits_us.len() - 1] } else { vec![stage] };
                longer.into_iter().for_each(|stage| times_us[stage] += 2 * TICK_US as u32);
                assert!(is_late(&times_us));
            }
        }
        let ids = nodes.iter().map(|node| node.id()).collect();
        (ids, (route.rtt_us as i32 / TICK_US, route.slack_us as i32 / TICK_US))
    };
    plan.routes.iter().map(circuit).collect()
}

#[test]
fn plans_match_brute_force_over_all_circuits() {
    match_brute_force(false);
}

#[test]
fn plans_for_a_client_with_only_ipv6_match_brute_force_too() {
    match_brute_force(true);
}

fn match_brute_force(ipv6_only: bool) {
    let (mut refused, mut by_landmark, mut direct, mut twice) = (0, 0, 0, 0);
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let planning = Planning::new(Settings::default());
        let bureau = endpoint(ENDPOINT, "bureau", city(random));
        let mut map = charted_map_of([&bureau]);
        (0..random.random_range(3..20)).for_each(|number| map.list(&any_relay(number, random)));
        survey(&mut map, |entry| if entry.key.0[0] < 40 { 20 * u32::from(entry.key.0[1]) } else { 0 });
        let request = Request { ipv6_only, ..any_request(random) };
        let mut all = brute_force(&planning, &map, &request, Outlook::Sure);
        if all.is_empty() {
            all = brute_force(&planning, &map, &request, Outlook::Hopeful);
        }
        let offered = planned(&planning, &map, &request, random);
        assert_eq!(offered.is_empty(), all.is_empty(), "seed {seed}");
        assert!(offered.iter().all(|(ids, times)| all.get(ids).map(|it| it.0) == Some(*times)), "seed {seed}");
        let least_risk = |ids: &mut dyn Iterator<Item = &Hops<RelayId>>| ids.map(|ids| all[ids].1).fold(1.0, f32::min);
        assert!(least_risk(&mut offered.keys()) <= least_risk(&mut all.keys()) + 0.002, "seed {seed}");
        let is_direct = |ids: &Hops<RelayId>| ids.iter().all(|&id| !map.node(id).unwrap().entry.is_anchor());
        refused += u32::from(all.is_empty());
        twice += u32::from(request.goal.policy.never_twice && !offered.is_empty());
        direct += u32::from(offered.keys().any(is_direct));
        by_landmark += u32::from(!all.is_empty() && !all.keys().any(is_direct));
    }
    assert!(refused > 50 && by_landmark > 20 && direct > 50 && twice > 20, "{refused} {by_landmark} {direct} {twice}");
}

#[test]
fn plans_over_crooked_links_match_brute_force_and_are_no_longer_than_they_must_be() {
    let mut by_length = [0; 7];
    for seed in 0..1500 {
        let (planning, random) = (Planning::new(Settings::default()), &mut StdRng::seed_from_u64(seed));
        let mut cities = FAR_CITIES;
        cities.shuffle(random);
        let mut map = map_of([&endpoint(ENDPOINT, "bureau", cities[0])]);
        (0..9).for_each(|number| map.list(&landmark(number, cities[number as usize])));
        (20..).zip([1, 1, 1, 8, 9, 10, 11]).for_each(|(number, city)| map.list(&volunteer(number, cities[city])));
        survey_all(&mut map, crooked(seed));
        let never = ["IN", "DZ", "CO", "CD", "CN", "PG"].into_iter().choose_multiple(random, 2);
        let request = Request::new(goal(cities[1], &never, seed % 4 == 0));
        let (all, offered) =
            (brute_force(&planning, &map, &request, Outlook::Sure), planned(&planning, &map, &request, random));
        if all.is_empty() {
            by_length[0] += 1;
            continue;
        }
        assert!(!offered.is_empty(), "seed {seed}");
        assert!(offered.iter().all(|(ids, times)| all.get(ids).map(|it| it.0) == Some(*times)), "seed {seed}");
        let roomy = all.iter().filter(|(_, ((_, slack), _))| *slack >= ROOMY_SLACK);
        if let Some(fewest) = roomy.map(|(ids, _)| ids.len()).min() {
            assert!(offered.keys().all(|ids| ids.len() <= fewest), "seed {seed}");
            by_length[fewest] += 1;
        }
    }
    assert!([0, 3, 4, 5, 6].iter().all(|&length| by_length[length] >= 5), "{by_length:?}");
}

#[test]
fn draws_reach_every_triple_that_brute_force_finds_ample() {
    let (planning, random) = (Planning::new(Settings::default()), &mut StdRng::seed_from_u64(1));
    let mut map = charted_map_of([&endpoint(ENDPOINT, "bureau", CITIES[2])]);
    (0..9).for_each(|number| map.list(&volunteer(number, CITIES[number as usize])));
    survey(&mut map, |_| 0);
    let request = Request::new(goal(CITIES[0], &["IR"], false));
    let all = brute_force(&planning, &map, &request, Outlook::Sure);
    let drawn: BTreeSet<_> = (0..3000).flat_map(|_| planned(&planning, &map, &request, random).into_keys()).collect();
    let ample: BTreeSet<_> =
        all.iter().filter(|(_, ((_, slack), _))| slack * TICK_US >= 10_000).map(|it| *it.0).collect();
    assert!((5..all.len()).contains(&ample.len()), "{} of {}", ample.len(), all.len());
    assert!(drawn.is_superset(&ample));
}

/// What a plan is drawn from: for each outlook and grade, the least times by way of each first landmark.
fn fastest(planning: &Planning, map: &Map, request: &Request) -> BTreeSet<impl Ord + std::fmt::Debug + use<>> {
    let mut found = BTreeSet::new();
    let setting = setting(planning, map, request);
    for (number, outlook) in [Outlook::Sure, Outlook::Hopeful].into_iter().enumerate() {
        let scene = Scene::from(&setting, outlook, setting.first_links(Outlook::Sure));
        let search = Search::new(&scene);
        for grade in GRADES.iter().filter(|grade| setting.classes().contains(&grade.class)) {
            for course in search.courses(grade) {
                let Stage { to, time, limit, .. } = course.first;
                found.insert((number, grade.class.number(), grade.slack, to.id(), time, limit, course.onward.least));
            }
        }
    }
    found
}

#[test]
fn after_joins_leaves_and_moves_plans_match_those_made_from_nothing() {
    let settings = Settings::default();
    let (kept, mut provable) = (Planning::new(settings), 0);
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let bureau = endpoint(ENDPOINT, "bureau", city(random));
        let (mut map, mut listed) = (charted_map_of([&bureau]), BTreeMap::new());
        let requests = [(); 4].map(|()| any_request(random));
        for change in 1..=200 {
            let number = random.random_range(0..24);
            if random.random_ratio(3, 5) {
                map.list(listed.entry(number).insert_entry(any_relay(number, random)).get());
            } else if let Some(number) = listed.keys().copied().choose(random) {
                map.unlist(&listed.remove(&number).unwrap().key);
            }
            if change % 10 != 0 {
                continue;
            }
            let (fresh, fresh_map) = (Planning::new(settings), charted_map_of(listed.values().chain([&bureau])));
            for request in &requests {
                let all = brute_force(&kept, &map, request, Outlook::Sure);
                assert_eq!(all, brute_force(&fresh, &fresh_map, request, Outlook::Sure), "seed {seed}");
                assert_eq!(fastest(&kept, &map, request), fastest(&fresh, &fresh_map, request), "seed {seed}");
                let offers = |planning, map| planned(planning, map, request, &mut random.clone());
                assert_eq!(offers(&kept, &map), offers(&fresh, &map), "seed {seed}");
                let mut refuses = |planning, map| planned(planning, map, request, random).is_empty();
                assert_eq!(refuses(&kept, &map), refuses(&fresh, &fresh_map), "seed {seed}");
                provable += u32::from(!all.is_empty());
            }
        }
    }
    assert!(provable > 150, "{provable}");
}
