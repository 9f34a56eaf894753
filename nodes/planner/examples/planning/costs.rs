//! What planning costs.

use std::collections::HashSet;
use std::hint::black_box;
use std::time::{Duration, Instant};

use alibi_base::{Peer, codec};
use alibi_planner::ranked;
use alibi_planner::{Demand, Lot, Map, Planning, Settings, Siting};
use alibi_protocol::advice::Request;
use alibi_records::snapshot::Entry;
use alibi_world::World;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::time::{ClockId, clock_gettime};

use crate::network::{Network, key, point};

const SURVEY_S: u64 = 15;
const BATCHES: usize = 300;
const CHANGES: u32 = 200_000;

fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("a clock that has run")
}

pub fn measure(world: &World, settings: Settings) -> anyhow::Result<()> {
    let mut network = Network::new(world)?;
    network.survey_for(SURVEY_S);
    let request = |client| Request { may_scout: true, ..Request::new(network.goal(client)) };
    let requests: Vec<Request> = world.clients.iter().filter(|client| client.per_minute > 0.0).map(request).collect();

    let rebuild = from_cold(&network.map, settings, &requests);
    let [few, many] = [1, 10].map(|copies| change(&network.entries, copies));
    println!("one relay change: {few:.2?}, which is 1/{:.0} of all plans", rebuild.div_duration_f64(few));
    println!("  with ten times the relays: {many:.2?}, or {:.2} times as much", many.div_duration_f64(few));
    let [few, many] = [1, 10].map(|copies| after_batch(&network.entries, copies, settings, &requests));
    println!("the first plan after a batch of changes costs {few:.2?} more; with ten times the relays, {many:.2?}");
    let [one, four] = [1, 4].map(|planners| throughput(&network.map, settings, &requests, planners));
    println!(
        "answers a second from cold, a thread each: {one:.0} by one planner, {four:.0} by four ({:.2} times)",
        four / one
    );
    advice(&network.map, settings, &requests);
    Ok(())
}

/// What `alibi admin advise` costs with every built-in site, if one planner has answered every client.
fn advice(map: &Map, settings: Settings, requests: &[Request]) {
    let (planning, demand, mut random) = (Planning::new(settings), Demand::default(), StdRng::seed_from_u64(0));
    for (number, request) in requests.iter().enumerate() {
        let (request, client) = (Request { may_scout: false, ..request.clone() }, key(&number.to_string()));
        let answer = planning.answer(map, &request, &mut random);
        demand.note(&planning, map, &request, Lot::new(&client, &request.goal.policy), &answer);
    }
    let (sites, start) = (alibi_world::sites(), cpu_time());
    let siting = Siting { sites: sites.iter().map(|it| point(it.place)).collect(), made: Vec::new() };
    let gains = demand.gains(&Planning::new(settings), map.sketch(), &siting);
    println!(
        "advice on {:.0} refused clients, with {:.0} withheld: {:.1?}",
        gains.refused,
        gains.withheld,
        cpu_time() - start
    );
    let mut ranked = Vec::from_iter(gains.sites.iter().zip(&sites).map(|(gains, site)| (gains[0] as u32, &site.name)));
    ranked.sort_unstable();
    ranked.iter().rev().take(5).for_each(|(gain, name)| println!("  {name} would serve {gain}"));
}

/// Answers every client once, with nothing remembered.
fn from_cold(map: &Map, settings: Settings, requests: &[Request]) -> Duration {
    let (planning, mut random, mut seen) = (Planning::new(settings), StdRng::seed_from_u64(0), HashSet::new());
    let (mut new, mut known, mut longest) = (Vec::new(), Vec::new(), 0);
    for request in requests {
        let start = cpu_time();
        let answer = planning.answer(map, request, &mut random);
        if seen.insert(&request.goal) { &mut new } else { &mut known }.push(cpu_time() - start);
        longest = codec::encode(&answer).len().max(longest);
    }
    let total = new.iter().chain(&known).sum();
    println!("all {} plans from cold: {total:.1?} of CPU; the longest answer has {longest} bytes", requests.len());
    println!("  {} searches of the borders", planning.border_searches());
    for (name, mut times) in [("new", new), ("known", known)] {
        times.sort_unstable();
        let [median, p99] = [50, 99].map(|percent| times.get(times.len() * percent / 100).copied().unwrap_or_default());
        println!("  {} {name} goals: {median:.2?} at the median, {p99:.2?} at p99", times.len());
    }
    total
}

/// This many copies of each volunteer, and a map of them and the anchors.
fn copied(entries: &[Entry], copies: usize) -> (Vec<Entry>, Map) {
    let copy = |(number, entry): (usize, &Entry)| Entry { key: key(&number.to_string()), ..entry.clone() };
    let volunteers = entries.iter().filter(|entry| !entry.is_anchor());
    let relays: Vec<Entry> = std::iter::repeat_n(volunteers, copies).flatten().enumerate().map(copy).collect();
    let mut map = Map::default();
    relays.iter().chain(entries.iter().filter(|entry| entry.is_anchor())).for_each(|entry| map.list(entry));
    (relays, map)
}

/// What it costs to make again the tables that requests share, which any number of changes drop once.
fn after_batch(entries: &[Entry], copies: usize, settings: Settings, requests: &[Request]) -> Duration {
    let ((relays, mut map), planning) = (copied(entries, copies), Planning::new(settings));
    let (sample, mut extra) = (&requests[..requests.len().min(BATCHES)], Duration::ZERO);
    let time = |map: &Map, request| {
        let start = cpu_time();
        black_box(planning.answer(map, request, &mut StdRng::seed_from_u64(0)));
        cpu_time() - start
    };
    for request in sample {
        time(&map, request);
        let shared = time(&map, request);
        map.list(&relays[0]);
        extra += time(&map, request).saturating_sub(shared);
    }
    extra / sample.len() as u32
}

/// The mean cost of a join, a leave or a move.
fn change(entries: &[Entry], copies: usize) -> Duration {
    let ((relays, mut map), mut random) = (copied(entries, copies), StdRng::seed_from_u64(0));
    // Each is drawn beforehand: a relay that leaves and joins again, and a place to which it then moves.
    let mut draw = || relays.choose(&mut random).expect("there are relays").clone();
    let turns: Vec<[Entry; 2]> = (0..CHANGES / 4).map(|_| [draw(), draw()]).collect();
    let start = cpu_time();
    for [relay, other] in &turns {
        map.unlist(&relay.key);
        map.list(relay);
        map.list(&Entry { kind: other.kind.clone(), ..relay.clone() });
        map.list(relay);
    }
    (cpu_time() - start) / CHANGES
}

/// Splits the requests as endpoints do, and times the planners side by side.
fn throughput(map: &Map, settings: Settings, requests: &[Request], planners: usize) -> f64 {
    let peer = |number: usize| Peer { key: key(&format!("planner {number}")), address: ([0; 4], 0).into() };
    let peers: Vec<Peer> = (0..planners).map(peer).collect();
    let share_of = |peer: &Peer| requests.iter().filter(|it| ranked(&it.goal, peers.clone())[0] == *peer).collect();
    let shares: Vec<Vec<&Request>> = peers.iter().map(share_of).collect();
    let start = Instant::now();
    std::thread::scope(|scope| {
        for share in &shares {
            scope.spawn(move || {
                let (planning, mut random) = (Planning::new(settings), StdRng::seed_from_u64(0));
                share.iter().for_each(|request| drop(black_box(planning.answer(map, request, &mut random))));
            });
        }
    });
    requests.len() as f64 / start.elapsed().as_secs_f64()
}
