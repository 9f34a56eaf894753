//! The ceilings' pruned searches against trying every circuit, straight from the definition.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use alibi_atlas::Outline;
use alibi_judge::{Costs, Judge, Report, Sent, Trip, TripId};
use alibi_world::{Action, Client, Country, Event, Links, Node, Options, Place, World, generate};

const REACH_M_PER_US: f64 = 206.856_796 * 1.02;
const BUFFER_M: f64 = 30_000.0;

/// The report on one offer from each client.
fn report(world: &World, at_us: i64) -> Report {
    let mut judge = Judge::new(Arc::new(world.clone()));
    for (client, row) in world.clients.iter().enumerate() {
        judge.offer(&[Trip::offered(client, row.policy, at_us)]);
    }
    Report::new(world, &judge.finish(), Costs::default()).unwrap()
}

fn any_proves(world: &World, client: &Client, staged: bool) -> bool {
    let proves = if staged { any_circuit_proves } else { any_triple_proves };
    let bureaus = client.endpoint.map_or(0..world.endpoints.len(), |bureau| bureau..bureau + 1);
    world.endpoints[bureaus].iter().any(|bureau| proves(world, client, bureau.place))
}

fn gap_m(country: Country, place: Place) -> f64 {
    Outline::of(country).gap_m(place) - BUFFER_M
}

fn extra_m(country: Country, a: Place, b: Place) -> f64 {
    match gap_m(country, a).min(gap_m(country, b)) > 0.0 {
        true => Outline::of(country).rough_extra_m(a, b, BUFFER_M, 2_000.0),
        false => 0.0,
    }
}

fn any_triple_proves(world: &World, client: &Client, endpoint: Place) -> bool {
    let (links, relays) = (Links::new(&world.settings).unwrap(), &world.relays);
    let gaps: Vec<_> = Country::all()
        .filter(|_| client.policy.never_twice)
        .map(|country| (gap_m(country, client.place), gap_m(country, endpoint)))
        .collect();
    let mut legs = HashMap::new();
    // A leg's RTT, its length, and what a detour adds to it.
    let mut leg = |a: Place, b: Place| {
        *legs.entry((a, b)).or_insert_with(|| {
            let rtt_us = [links.plain(a, b), links.plain(b, a)].iter().map(|way| way.delay_us + way.jitter_us).sum();
            let extra_m = |country| extra_m(country, a, b);
            [rtt_us, a.distance_m(b), client.policy.never.iter().map(extra_m).fold(f64::INFINITY, f64::min)]
        })
    };
    let count = relays.len();
    let mut triples = (0..count.pow(3)).map(|n| [n % count, n / count % count, n / count / count]);
    triples.any(|[a, b, c]| {
        let places = [client.place, relays[a].place, relays[b].place, relays[c].place, endpoint];
        let legs = [0, 1, 2, 3].map(|at| leg(places[at], places[at + 1]));
        let [first_us, middle_us, last_us] = [a, b, c].map(|relay| relays[relay].added_delay_ms * 1e3);
        let last_mile_us = 2e3 * (client.last_mile.delay_ms + client.last_mile.jitter_ms);
        let (entry_us, exit_us) = (legs[0][0] + last_mile_us + first_us, legs[3][0] + last_us);
        // The yardstick's never-twice takes one more exchange on each outer leg.
        let outer_us = |leg_us| if client.policy.never_twice { 2.0 * leg_us } else { leg_us };
        let times_us = [
            outer_us(entry_us),
            legs[1][0] + first_us + middle_us,
            legs[2][0] + middle_us + last_us,
            outer_us(exit_us),
        ];
        let bound_m = legs.iter().map(|leg| 2.0 * leg[1]).sum::<f64>()
            + legs.iter().map(|leg| leg[2]).fold(f64::INFINITY, f64::min);
        let misses = |rtt_us: f64, gap_m: f64| rtt_us * REACH_M_PER_US / 2.0 < gap_m;
        let twice = gaps.iter().all(|gaps| misses(entry_us, gaps.0) || misses(exit_us, gaps.1));
        a != b && b != c && a != c && times_us.iter().sum::<f64>() * REACH_M_PER_US < bound_m && twice
    })
}

/// Whether a stage of this time, from an anchor or from the client, excludes a country.
fn excludes(ends: (Option<Place>, Place), rtt_us: f64, country: Country) -> bool {
    type Key = ((Option<Place>, Place), Country);
    thread_local!(static BOUNDS_M: RefCell<HashMap<Key, f64>> = RefCell::default());
    let work_out = || match ends {
        (None, first) => 2.0 * gap_m(country, first) - 10_000.0,
        (Some(near), far) => 2.0 * near.distance_m(far) + extra_m(country, near, far),
    };
    rtt_us * REACH_M_PER_US < BOUNDS_M.with_borrow_mut(|known| *known.entry((ends, country)).or_insert_with(work_out))
}

/// Lengthens every circuit by every stage. Nodes are numbered as the relays, then the endpoint, and then the client.
fn any_circuit_proves(world: &World, client: &Client, endpoint: Place) -> bool {
    let (links, relays, end) = (Links::new(&world.settings).unwrap(), &world.relays, world.relays.len());
    let places = Vec::from_iter(relays.iter().map(|relay| relay.place).chain([endpoint, client.place]));
    let last_mile_ms = 2.0 * (client.last_mile.delay_ms + client.last_mile.jitter_ms);
    let adds_ms = Vec::from_iter(relays.iter().map(|relay| relay.added_delay_ms).chain([0.0, last_mile_ms]));
    let way_us = |a: usize, b: usize| {
        let way = links.plain(places[a], places[b]);
        way.delay_us + way.jitter_us + 1e3 * adds_ms[a]
    };
    let ways_us = Vec::from_iter((0..end + 2).map(|a| Vec::from_iter((0..end + 2).map(|b| way_us(a, b)))));
    let rtt_us = |nodes: &[usize]| nodes.windows(2).map(|it| ways_us[it[0]][it[1]] + ways_us[it[1]][it[0]]).sum();
    let volunteers = || (0..end).filter(|&relay| !relays[relay].landmark);
    let anchors = || (0..end).filter(|&it| relays[it].landmark && world.is_steady(Node::Relay(it))).chain([end]);
    let mut leasts_us = HashMap::new();
    // The least time of a stage with so many volunteers, if it meets never-once.
    let mut stage_us = |from: usize, count: u32, to: usize| {
        *leasts_us.entry((from, count, to)).or_insert_with(|| {
            let longer = |begun: &Vec<usize>| Vec::from_iter(volunteers().map(|next| [&begun[..], &[next]].concat()));
            let all = (0..count).fold(vec![vec![from]], |all, _| all.iter().flat_map(longer).collect());
            let times_us = all.iter().map(|begun| -> f64 { rtt_us(&[&begun[..], &[to]].concat()) });
            let ends = ((from < end).then_some(places[from]), places[to]);
            times_us
                .reduce(f64::min)
                .filter(|&it| client.policy.never.iter().all(|country| excludes(ends, it, country)))
        })
    };
    let firsts = anchors().flat_map(|to| if to == end { vec![(3, to)] } else { vec![(1, to), (2, to)] });
    for (count, first) in firsts {
        let Some(first_us) = stage_us(end + 1, count, first) else { continue };
        let is_reached = |it: &Country| client.policy.never_twice && !excludes((None, places[first]), first_us, *it);
        let reached = Vec::from_iter(Country::all().filter(is_reached));
        if first == end {
            return reached.is_empty();
        }
        let (mut open, mut seen) = (vec![(first, count + 1)], HashSet::new());
        while let Some((from, length)) = open.pop() {
            for (count, to) in anchors().flat_map(|to| [(0, to), (1, to)]) {
                let Some(time_us) = stage_us(from, count, to) else { continue };
                let misses = |&country: &Country| excludes((Some(places[from]), endpoint), time_us, country);
                if to == end && (3..=6).contains(&(length + count)) && reached.iter().all(misses) {
                    return true;
                }
                open.extend(Some((to, length + count + 1)).filter(|&it| to != end && it.1 <= 6 && seen.insert(it)));
            }
        }
    }
    false
}

#[test]
fn the_search_agrees_with_every_circuit_tried() {
    let worlds = [("fenwater", 1, 1.0), ("fenwater-stretched", 2, 0.5), ("graze", 3, 0.0), ("fenwater", 4, 1.0)];
    for (name, seed, steady_share) in worlds {
        let options = Options { scale: 0.003, seed, short: true, any_bureau: seed == 4, ..Options::default() };
        let mut world = generate(name, &options).unwrap();
        world.events.clear();
        world.clients.truncate(if options.any_bureau { 30 } else { 90 });
        world.relays.retain(|relay| relay.starts_up);
        world.settings.infrastructure.steady_share = steady_share;
        world.clients.iter_mut().step_by(3).for_each(|client| client.last_mile.jitter_ms = 2.0);
        let count = |staged| world.clients.iter().filter(|client| any_proves(&world, client, staged)).count();
        let (provable, report) = ([count(false), count(true)], report(&world, 0));
        assert!(provable[0] > 10 && provable[0] < world.clients.len(), "{name}: {provable:?} makes a poor test");
        assert_eq!([report.provable, report.provable_staged], provable.map(|count| count as u64), "{name}");
    }
}

#[test]
fn only_relays_that_are_live_at_the_time_count() {
    let mut world = generate("demo", &Options::default()).unwrap();
    let santiago = world.relays.iter().position(|relay| relay.name == "lm-santiago").unwrap();
    world.events.push(Event { at_s: 5.0, action: Action::Leave { relay: santiago } });
    assert_eq!((report(&world, 4_000_000).provable, report(&world, 6_000_000).provable), (5, 4));
}

#[test]
fn the_storys_relays_carry_what_the_surge_world_was_made_for() {
    for seed in 1..4 {
        let world = generate("surge", &Options { scale: 0.02, seed, ..Options::default() }).unwrap();
        let story = world.clients.iter().filter(|client| client.story);
        let surge_per_s = story.map(|client| client.per_minute).sum::<f64>() * 4.0 / 60.0;
        let carry = report(&world, 0).story.unwrap().carry_by_second;
        assert!(carry[0] > carry[119], "the largest relay dies");
        assert!((surge_per_s / carry[119] - 0.7).abs() < 0.02, "{surge_per_s} of {}", carry[119]);
    }
}

#[test]
fn landmarks_do_not_dilute_the_hostile_share_that_is_predicted() {
    let mut world = generate("hostile", &Options { scale: 0.005, seed: 1, ..Options::default() }).unwrap();
    world.relays.iter_mut().for_each(|relay| relay.claimed_capacity = 2 * relay.capacity);
    let volunteer = world.relays.iter().position(|relay| !relay.landmark).unwrap();
    let landmark = world.relays.iter().position(|relay| relay.landmark).unwrap();
    let mut judge = Judge::new(Arc::new(world.clone()));
    for (client, row) in world.clients.iter().enumerate().take(40) {
        let exit = if client % 4 == 0 { landmark } else { volunteer + 2 };
        let id = TripId { session: client as u128, seq: 0 };
        let sent = Some(Sent { id, relays: vec![volunteer, volunteer + 1, exit], ..Sent::default() });
        judge.offer(&[Trip { sent, ..Trip::offered(client, row.policy, 0) }]);
    }
    let report = Report::new(&world, &judge.finish(), Costs::default()).unwrap();
    let shares = [report.hostile_entry_and_exit_share, report.hostile_entry_and_exit_predicted];
    assert_eq!(shares, [Some(0.75); 2], "every volunteer is hostile, and a quarter of the exits are landmarks");
}
