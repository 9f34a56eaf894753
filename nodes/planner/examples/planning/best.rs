//! The most that any planner could do: the best circuit for each client, by the proof's own terms, with every link
//! known, every queue empty, and jitter at its mean. Two volunteers may share an operator, and none is hostile.

use std::sync::OnceLock;

use alibi_proof::{Borders, Disc, LegLimits, Policy, Terms};
use alibi_protocol::advice::Goal;
use alibi_world::{Client, Place};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::stage::Stage;

const SLACKS_US: [f64; 5] = [0.0, 500.0, 1_000.0, 2_000.0, 4_000.0];

/// What the proof allows for the way between two waypoints and back, and what a detour would add, in microseconds.
type Leg = (f64, f64);

/// The landmarks of a circuit, by their number among the world's, and the slack of the best circuit through them.
#[derive(Clone, Copy)]
pub struct Way {
    pub landmarks: [Option<u16>; 2],
    pub slack_us: f32,
}

pub struct Links<'a> {
    stage: &'a Stage<'a>,
    /// Where volunteers stand, and then each landmark.
    sites: Vec<Place>,
    landmarks: Vec<Disc>,
    rtts_us: Vec<Vec<f64>>,
    /// From each landmark to each, by way of a volunteer.
    bridges_us: Vec<Vec<f64>>,
    /// For each policy, the leg between each two landmarks.
    legs: HashMap<Policy, Vec<OnceLock<Leg>>>,
}

/// For each of a few slacks, the share of the load whose best circuit has more.
pub fn shares(stage: &Stage) -> [(f64, f64); SLACKS_US.len()] {
    let links = Links::new(stage);
    let clients = stage.world.clients.par_iter().filter(|client| client.per_minute > 0.0);
    let best_us = |client| links.ways(client).iter().map(|way| f64::from(way.slack_us)).fold(0.0, f64::max);
    let best: Vec<(f64, f64)> = clients.map(|client| (client.per_minute, best_us(client))).collect();
    let load_over = |slack_us: f64| best.iter().filter(|it| it.1 > slack_us).map(|it| it.0).sum::<f64>();
    SLACKS_US.map(|slack_us| (slack_us, load_over(slack_us) / best.iter().map(|it| it.0).sum::<f64>()))
}

fn leg(policy: &Policy, from: Disc, to: Disc) -> Leg {
    let once = Policy { never_twice: false, ..policy.clone() };
    let Ok(terms) = Terms::new(Borders::current(), &once, from, &[], to) else { return (0.0, f64::MAX) };
    let straight_us = f64::from(terms.least_rtt_us());
    (straight_us, terms.max_rtt_us().map_or(f64::MAX, |limit_us| f64::from(limit_us) - straight_us))
}

fn limit_us(legs: &[Leg]) -> f64 {
    legs.iter().map(|leg| leg.0).sum::<f64>() + legs.iter().map(|leg| leg.1).fold(f64::MAX, f64::min)
}

fn most(times_us: &[f64]) -> f64 {
    times_us.iter().copied().fold(f64::MIN, f64::max)
}

fn least_sum(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(a, b)| a + b).fold(f64::INFINITY, f64::min)
}

impl<'a> Links<'a> {
    pub fn new(stage: &'a Stage<'a>) -> Self {
        let (world, mut volunteers) = (stage.world, HashMap::<Place, usize>::default());
        let honest = world.relays.iter().zip(world.hostile_relays()).filter(|(it, hostile)| it.starts_up && !hostile);
        honest.filter(|(it, _)| !it.landmark).for_each(|(it, _)| *volunteers.entry(it.place).or_default() += 1);
        let landmarks = || world.relays.iter().zip(&stage.entries).filter(|(relay, _)| relay.landmark);
        let sites: Vec<Place> = volunteers.keys().copied().chain(landmarks().map(|(relay, _)| relay.place)).collect();
        let mut rtts_us: Vec<_> = sites.par_iter().map(|&from| stage.mean_links_us(from, &sites)).collect();
        for site in (0..sites.len()).filter(|&site| site >= volunteers.len() || volunteers[&sites[site]] < 2) {
            rtts_us[site][site] = f64::INFINITY;
        }
        let rows = &rtts_us[volunteers.len()..];
        let bridges = |from: &Vec<f64>| rows.iter().map(|to| least_sum(&from[..volunteers.len()], to)).collect();
        let policies: HashSet<Policy> = world.clients.iter().map(|client| stage.goal(client).policy).collect();
        let unknown = |policy| (policy, vec![OnceLock::new(); rows.len().pow(2)]);
        let (bridges_us, legs) = (rows.iter().map(bridges).collect(), policies.into_iter().map(unknown).collect());
        let landmarks = landmarks().filter_map(|(_, entry)| entry.surveyed()).collect();
        Self { stage, sites, landmarks, rtts_us, bridges_us, legs }
    }

    /// Every way that leaves a client some slack.
    pub fn ways(&self, client: &Client) -> Vec<Way> {
        let (stage, endpoint) = (self.stage, self.stage.endpoint_of(client));
        let (goal, far_end) = (stage.goal(client), stage.entries[endpoint].surveyed().expect("it is an anchor"));
        let Ok(terms) = Terms::new(Borders::current(), &goal.policy, goal.client, &[], far_end) else {
            return Vec::new();
        };
        let mut outer_us = [client.place, stage.place(endpoint)].map(|end| stage.mean_links_us(end, &self.sites));
        outer_us[0].iter_mut().for_each(|link_us| *link_us += 2e3 * client.last_mile.delay_ms);
        let crossings = if goal.policy.never_twice { 2.0 } else { 1.0 };
        let by_limits = |limits: &LegLimits| {
            let limits_us = [limits.entry_rtt_us, limits.exit_rtt_us].map(f64::from);
            // A leg has half the jitter of a round trip, so its slack counts double.
            let spares_us =
                [0, 1].map(|end| Vec::from_iter(outer_us[end].iter().map(|it| 2.0 * (limits_us[end] - it))));
            if !goal.policy.never_once() {
                return self.twice_ways(&spares_us);
            }
            let cost =
                |end: usize, link_us: f64| if link_us < limits_us[end] { crossings * link_us } else { f64::INFINITY };
            let costs_us = [0, 1].map(|end| outer_us[end].iter().map(|&link_us| cost(end, link_us)).collect());
            let legs_us = most(&spares_us[0]).min(most(&spares_us[1])) as f32;
            let mut ways = self.once_ways(&goal, far_end, &costs_us);
            ways.iter_mut().for_each(|way| way.slack_us = way.slack_us.min(legs_us));
            ways
        };
        let any = [LegLimits { entry_rtt_us: u32::MAX, exit_rtt_us: u32::MAX }];
        terms.leg_limits().unwrap_or(&any).iter().flat_map(by_limits).filter(|way| way.slack_us > 0.0).collect()
    }

    /// With the best volunteer or any landmark at each end, given what the outer legs would spare by way of each site.
    fn twice_ways(&self, spares_us: &[Vec<f64>; 2]) -> Vec<Way> {
        let [entries, exits] = spares_us.each_ref().map(|spares_us| {
            let (volunteers, landmarks) = spares_us.split_at(self.sites.len() - self.landmarks.len());
            let all = (0..).map(Some).zip(landmarks.iter().copied()).chain([(None, most(volunteers))]);
            Vec::from_iter(all.filter(|&(_, spare_us)| spare_us > 0.0))
        });
        let way = |(entry, one_us): (_, f64), (exit, other_us)| Way {
            landmarks: [entry, exit],
            slack_us: one_us.min(other_us) as f32,
        };
        entries.iter().flat_map(|&entry| exits.iter().map(move |&exit| way(entry, exit))).collect()
    }

    /// With at most two landmarks, given what the outer legs cost by way of each site.
    fn once_ways(&self, goal: &Goal, far_end: Disc, outer_us: &[Vec<f64>; 2]) -> Vec<Way> {
        let (count, policy) = (self.landmarks.len(), &goal.policy);
        let first = self.sites.len() - count;
        let onward =
            |times: &Vec<f64>| self.rtts_us.iter().map(|row| least_sum(&times[..first], row)).collect::<Vec<_>>();
        // From each end to each site, by way of one volunteer and of two.
        let by_one = outer_us.each_ref().map(onward);
        let by_two = by_one.each_ref().map(onward);
        let [starts, finishes] =
            [goal.client, far_end].map(|end| Vec::from_iter(self.landmarks.iter().map(|&it| leg(policy, end, it))));
        let direct_us = limit_us(&[leg(policy, goal.client, far_end)]) - least_sum(&by_one[0][..first], &by_one[1]);
        let mut ways = vec![Way { landmarks: [None; 2], slack_us: direct_us as f32 }];
        for (one, other) in (0..count).flat_map(|one| (0..count).map(move |other| (one, other))) {
            let (a, b) = (first + one, first + other);
            let (link_us, bridge_us) = (self.rtts_us[a][b], self.bridges_us[one][other]);
            let (entry_us, exit_us) = (outer_us[0][a], outer_us[1][b]);
            let rtts_us = if one == other {
                [by_one[0][a] + by_one[1][a], entry_us + by_two[1][a], by_two[0][a] + exit_us]
            } else {
                [entry_us + link_us + by_one[1][b], by_one[0][a] + link_us + exit_us, entry_us + bridge_us + exit_us]
            };
            let rtt_us = rtts_us.into_iter().fold(f64::INFINITY, f64::min);
            let slack_us = |between: Leg| limit_us(&[starts[one], between, finishes[other]]) - rtt_us;
            let between = || leg(policy, self.landmarks[one], self.landmarks[other]);
            let between = match one == other {
                true => (0.0, f64::MAX),
                // The proof allows a leg less than its link takes.
                false if slack_us((link_us, f64::MAX)) <= 0.0 => continue,
                false => *self.legs[policy][one * count + other].get_or_init(between),
            };
            ways.push(Way { landmarks: [one, other].map(|it| Some(it as u16)), slack_us: slack_us(between) as f32 });
        }
        ways
    }
}
