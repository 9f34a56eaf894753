//! How much planning itself loses: what each client's plan would prove over the true links, beside the best circuit.

use std::collections::BTreeMap;

use alibi_net::clock::cost_of;
use alibi_planner::{Planning, Settings};
use alibi_proof::{Borders, Stage, Terms};
use alibi_protocol::advice::{self, Answer, Ping, RelayId, Request};
use alibi_records::snapshot::Entry;
use alibi_world::{Client, LastMile, World};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::prelude::*;

use crate::Arguments;
use crate::best::Best;
use crate::network::{Network, last_mile_us, number, two_jitters};

/// As a client does: the rounds of scouting, its pings to each relay, and the plans and circuits that it tries.
const ROUNDS: usize = 6;
const PINGS: usize = 2;
const PLANS: usize = 6;
const TRIES: usize = 3;
/// It keeps a circuit that proves this share.
const CONTENT: f64 = 0.9;

/// Sums over clients.
#[derive(Default)]
struct Outcome {
    clients: f64,
    best: f64,
    planned: f64,
    pings: f64,
    rounds: f64,
    circuits: f64,
    landmarks: f64,
    refusal: Option<String>,
    requests: f64,
    planning_us: f64,
    /// Whether a forecast from her town called her bureau provable.
    foreseen: bool,
}

pub fn measure(world: &World, settings: Settings, arguments: &Arguments) -> anyhow::Result<()> {
    let mut network = Network::new(world)?;
    network.survey_for(arguments.survey_s);
    let (best, planning) = (Best::new(&network), Planning::new(settings));
    let play = |(seed, client): (usize, &Client)| {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let best = match arguments.any_bureau {
            _ if arguments.quick => 0.0,
            true => best.share(client, 0..world.endpoints.len()),
            false => best.share(client, [client.endpoint.unwrap_or(0)].into_iter()),
        };
        let mut outcome = Outcome { best, ..play(&network, &planning, client, arguments.any_bureau, random) };
        outcome.foreseen = !arguments.quick && is_foreseen(&network, &planning, client, arguments.any_bureau, random);
        (client.policy.never_twice, outcome)
    };
    let outcomes: Vec<(bool, Outcome)> = world.clients.par_iter().enumerate().map(play).collect();
    let by_load = |part: fn(&Outcome) -> f64| {
        let parts = world.clients.iter().zip(&outcomes).map(|(client, it)| client.per_minute * part(&it.1));
        100.0 * parts.sum::<f64>() / world.clients.iter().map(|client| client.per_minute).sum::<f64>()
    };
    println!("of all the load: {:.1}% proves, of {:.1}% at best", by_load(|it| it.planned), by_load(|it| it.best));
    let wrong = |foreseen| {
        let wrong = outcomes.iter().filter(|(_, it)| it.foreseen == foreseen && (it.planned > 0.0) != foreseen);
        100.0 * wrong.count() as f64 / outcomes.len() as f64
    };
    println!("a forecast wrongly says yes to {:.1}% of clients, and no to {:.1}%", wrong(true), wrong(false));
    for (name, never_twice) in [("never-once", false), ("never-twice", true)] {
        let outcomes = || outcomes.iter().filter(|it| it.0 == never_twice).map(|it| &it.1);
        let clients: f64 = outcomes().map(|it| it.clients).sum();
        let mean = |part: fn(&Outcome) -> f64| outcomes().map(part).sum::<f64>() / clients;
        println!(
            "{name}: {:.1}% proves, of {:.1}% at best; a client pings {:.1} relays in {:.1} rounds, builds {:.2} circuits and uses {:.2} landmarks",
            100.0 * mean(|it| it.planned),
            100.0 * mean(|it| it.best),
            mean(|it| it.pings),
            mean(|it| it.rounds),
            mean(|it| it.circuits),
            mean(|it| it.landmarks),
        );
        println!("  she makes {:.2} requests, which take {:.0} µs", mean(|it| it.requests), mean(|it| it.planning_us));
        let mut refusals = BTreeMap::<&str, (f64, f64)>::new();
        for outcome in outcomes() {
            for cause in outcome.refusal.iter().filter(|_| outcome.planned == 0.0) {
                let sums = refusals.entry(cause).or_default();
                *sums = (sums.0 + 100.0 / clients, sums.1 + 100.0 * outcome.best / clients);
            }
        }
        refusals.iter().for_each(|(cause, (all, lost))| println!("  {cause}: {all:.1}%, where {lost:.1}% could prove"));
    }
    Ok(())
}

fn is_foreseen(network: &Network, planning: &Planning, client: &Client, any_bureau: bool, random: &mut StdRng) -> bool {
    let kind =
        advice::LastMile::ALL.into_iter().min_by_key(|kind| kind.adds_us().abs_diff(last_mile_us(client) as u32));
    let request = Request::forecast(network.goal(client), kind.expect("there are kinds"));
    let Answer::Forecast(forecast) = planning.answer(&network.map, &request, random) else { return false };
    let hers = network.entries[network.endpoint_of(client)].endpoint_name();
    forecast.bureaus.iter().any(|it| it.spare_us.is_ok() && (any_bureau || hers == Some(&it.bureau)))
}

fn play(network: &Network, planning: &Planning, client: &Client, any_bureau: bool, random: &mut StdRng) -> Outcome {
    let mut client = client.clone();
    let (mut request, mut outcome) =
        (Request::new(network.goal(&client)), Outcome { clients: 1.0, ..Outcome::default() });
    let (mut rounds, mut plans, LastMile { delay_ms, jitter_ms, .. }) = (0, 0, client.last_mile);
    while plans < PLANS && outcome.planned < CONTENT {
        (request.may_scout, request.any_bureau, request.may_redirect) = (rounds < ROUNDS, true, any_bureau);
        let (answer, cost) = cost_of(|| planning.answer(&network.map, &request, random));
        (outcome.requests, outcome.planning_us) =
            (outcome.requests + 1.0, outcome.planning_us + cost.as_micros() as f64);
        if let Answer::PlanTo(endpoint, _) = answer {
            client.endpoint = network.entries[network.world.relays.len()..].iter().position(|it| it.key == endpoint);
            request.goal.endpoint = endpoint;
        }
        let pinged: Vec<usize> = match answer {
            Answer::Scout(relays) => {
                (rounds, outcome.pings) = (rounds + 1, outcome.pings + relays.len() as f64);
                outcome.rounds += 1.0;
                relays.iter().map(|relay| number(relay.address)).collect()
            }
            Answer::Plan(plan) | Answer::PlanTo(_, plan) => {
                let mut entries = Vec::new();
                for hops in plan.routes.iter().filter_map(|route| plan.hops(route)).take(TRIES) {
                    let share = if outcome.planned < CONTENT { share(network, &client, &hops) } else { break };
                    if share > outcome.planned {
                        (outcome.planned, outcome.landmarks) =
                            (share, hops.iter().filter(|hop| hop.is_anchor()).count() as f64);
                    }
                    outcome.circuits += 1.0;
                    entries.push(number(hops[0].address));
                    // A plan that guessed her first link gets one try.
                    if request.pings.iter().all(|ping| ping.relay != RelayId::from(&hops[0].key)) {
                        break;
                    }
                }
                plans += 1;
                entries
            }
            Answer::Forecast(_) | Answer::Later { .. } => unreachable!("she asked for a plan"),
            Answer::Refused(refusal) => {
                let cause = format!("{:?}", refusal.cause).chars().take_while(char::is_ascii_alphabetic).collect();
                outcome.refusal = Some(cause);
                break;
            }
        };
        for relay in pinged {
            let mut ping_us = || {
                network.ping_us(client.place, relay, random) + 1e3 * (2.0 * delay_ms + jitter_ms * two_jitters(random))
            };
            let rtt_us = (0..PINGS).map(|_| ping_us() as u32).min().unwrap_or(0);
            request.pings.insert(0, Ping { relay: RelayId::from(&network.entries[relay].key), rtt_us });
        }
        request.pings.truncate(Request::MOST_PINGS);
        request.jitter_us = (jitter_ms * 1e3 * std::f64::consts::SQRT_2) as u32;
    }
    outcome
}

/// The share of a client's round trips that a circuit would prove.
fn share(network: &Network, client: &Client, hops: &[&Entry]) -> f64 {
    let (endpoint, relays) = (network.endpoint_of(client), Vec::from_iter(hops.iter().map(|hop| number(hop.address))));
    let anchors = Vec::from_iter(hops.iter().copied().chain([&network.entries[endpoint]]).filter_map(Entry::surveyed));
    let terms = Terms::new(Borders::current(), &network.goal(client).policy, &anchors).expect("it was planned");

    let nodes = relays.iter().chain([&endpoint]).map(|&node| network.place(node));
    let places = Vec::from_iter([client.place].into_iter().chain(nodes));
    let added_us = |hop: usize| relays.get(hop).map_or(0.0, |&relay| 1e3 * network.world.relays[relay].added_delay_ms);
    // Each stage's links, and their mean time.
    let mut stages = vec![(0, 0.0)];
    for (link, ends) in places.windows(2).enumerate() {
        let own_us = if link == 0 { last_mile_us(client) } else { added_us(link - 1) };
        let (links, time_us) = stages.last_mut().expect("there is a stage");
        *links += 1;
        *time_us += network.mean_links_us(ends[0], &ends[1..])[0] + own_us + added_us(link);
        stages.extend(hops.get(link).filter(|hop| hop.is_anchor()).map(|_| (0, 0.0)));
    }
    let within = |outer_us: [u32; 2]| -> f64 {
        let share = |(index, (&(links, time_us), stage)): (usize, (&(usize, f64), &Stage))| {
            let twice_us = [0, stages.len() - 1].into_iter().zip(outer_us).filter(|it| it.0 == index).map(|it| it.1);
            let limit_us = twice_us.chain(stage.max_rtt_us()).min().unwrap_or(u32::MAX);
            network.share_in_time(f64::from(limit_us) - time_us, links, (index == 0).then_some(client))
        };
        stages.iter().zip(terms.stages()).enumerate().map(share).product()
    };
    match terms.leg_limits() {
        Some(ways) => ways.iter().map(|way| within([way.entry_rtt_us, way.exit_rtt_us])).fold(0.0, f64::max),
        None => within([u32::MAX; 2]),
    }
}
