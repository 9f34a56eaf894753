//! The most that any planner could do: the best circuit for each client, by the proof's own terms, with every link
//! known and every queue empty. Two volunteers may share an operator, and none is hostile or tiny.

use std::sync::OnceLock;

use alibi_proof::{Borders, Disc, LegLimits, Policy, Terms};
use alibi_protocol::advice::Goal;
use alibi_world::{Client, Place};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::network::Network;

/// A relay that sends fewer packets a second queues one client's own cells for milliseconds.
const LEAST_CAPACITY: u32 = 300;

/// No landmark is sought for a client who proves this much without.
const AMPLE_SHARE: f32 = 0.995;

/// What the proof allows for the way between two waypoints and back, and what a detour would add, in microseconds.
type Leg = (f64, f64);

/// A leg, how many links it takes, and their mean time.
type Timed = (Leg, usize, f64);

/// The landmarks of a circuit, by their number among the world's, and the share that the best circuit through them proves.
#[derive(Clone, Copy)]
pub struct Way {
    pub landmarks: [Option<u16>; 2],
    pub share: f32,
}

pub struct Best<'a> {
    network: &'a Network<'a>,
    /// Where volunteers stand, and then each landmark.
    sites: Vec<Place>,
    landmarks: Vec<Disc>,
    rtts_us: Vec<Vec<f64>>,
    /// For each policy, the leg between each two landmarks.
    legs: HashMap<Policy, Vec<OnceLock<Leg>>>,
}

fn leg(policy: &Policy, from: Disc, to: Disc) -> Leg {
    let once = Policy { never_twice: false, ..policy.clone() };
    let Ok(terms) = Terms::new(Borders::current(), &once, from, &[], to) else { return (0.0, f64::MAX) };
    let straight_us = f64::from(terms.least_rtt_us());
    (straight_us, terms.max_rtt_us().map_or(f64::MAX, |limit_us| f64::from(limit_us) - straight_us))
}

fn least_sum(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(a, b)| a + b).fold(f64::INFINITY, f64::min)
}

fn least(times_us: &[f64]) -> f64 {
    times_us.iter().copied().fold(f64::INFINITY, f64::min)
}

impl<'a> Best<'a> {
    pub fn new(network: &'a Network<'a>) -> Self {
        let (world, mut volunteers) = (network.world, HashMap::<Place, usize>::default());
        let honest = world.relays.iter().zip(world.hostile_relays()).filter(|(it, hostile)| it.starts_up && !hostile);
        let usable = honest.map(|(relay, _)| relay).filter(|it| !it.landmark && it.capacity >= LEAST_CAPACITY);
        usable.for_each(|relay| *volunteers.entry(relay.place).or_default() += 1);
        let landmarks = || world.relays.iter().zip(&network.entries).filter(|(relay, _)| relay.landmark);
        let sites: Vec<Place> = volunteers.keys().copied().chain(landmarks().map(|(relay, _)| relay.place)).collect();
        let mut rtts_us: Vec<_> = sites.par_iter().map(|&from| network.mean_links_us(from, &sites)).collect();
        for site in (0..sites.len()).filter(|&site| site >= volunteers.len() || volunteers[&sites[site]] < 2) {
            rtts_us[site][site] = f64::INFINITY;
        }
        let landmarks: Vec<Disc> = landmarks().filter_map(|(_, entry)| entry.surveyed()).collect();
        let policies: HashSet<Policy> = world.clients.iter().map(|client| network.goal(client).policy).collect();
        let legs = policies.into_iter().map(|policy| (policy, vec![OnceLock::new(); landmarks.len().pow(2)])).collect();
        Self { network, sites, landmarks, rtts_us, legs }
    }

    pub fn share(&self, client: &Client) -> f64 {
        self.ways(client).iter().map(|way| f64::from(way.share)).fold(0.0, f64::max)
    }

    /// Every way that proves some of a client's round trips.
    pub fn ways(&self, client: &Client) -> Vec<Way> {
        let (network, endpoint) = (self.network, self.network.endpoint_of(client));
        let (goal, far_end) = (network.goal(client), network.entries[endpoint].surveyed().expect("it is an anchor"));
        let Ok(terms) = Terms::new(Borders::current(), &goal.policy, *goal.client, &[], far_end) else {
            return Vec::new();
        };
        let mut outer_us = [client.place, network.place(endpoint)].map(|end| network.mean_links_us(end, &self.sites));
        outer_us[0].iter_mut().for_each(|link_us| *link_us += crate::network::last_mile_us(client));
        let crossings = if goal.policy.never_twice { 2.0 } else { 1.0 };
        let by_limits = |limits: &LegLimits| {
            let limits_us = [limits.entry_rtt_us, limits.exit_rtt_us].map(f64::from);
            let leg_share = |end: usize, link_us: f64| {
                network.share_in_time(limits_us[end] - link_us, 1, (end == 0).then_some(client))
            };
            let entries = leg_share(0, least(&outer_us[0][..self.volunteers()]));
            let (by_volunteers, by_landmarks) = outer_us[1].split_at(self.volunteers());
            if !goal.policy.never_once() {
                let exits = (0..).map(Some).zip(by_landmarks.iter().copied()).chain([(None, least(by_volunteers))]);
                let way =
                    |(exit, link_us)| Way { landmarks: [None, exit], share: (entries * leg_share(1, link_us)) as f32 };
                return exits.map(way).collect();
            }
            let cost =
                |end: usize, link_us: f64| if link_us < limits_us[end] { crossings * link_us } else { f64::INFINITY };
            let costs_us = [0, 1].map(|end| outer_us[end].iter().map(|&link_us| cost(end, link_us)).collect());
            let legs = (entries * leg_share(1, least(&outer_us[1]))) as f32;
            let mut ways = if legs > 0.0 { self.once_ways(client, &goal, far_end, &costs_us) } else { Vec::new() };
            ways.iter_mut().for_each(|way| way.share *= legs);
            ways
        };
        let any = [LegLimits { entry_rtt_us: u32::MAX, exit_rtt_us: u32::MAX }];
        terms.leg_limits().unwrap_or(&any).iter().flat_map(by_limits).filter(|way| way.share > 0.0).collect()
    }

    fn volunteers(&self) -> usize {
        self.sites.len() - self.landmarks.len()
    }

    /// With at most two landmarks, given what the outer legs cost by way of each site.
    fn once_ways(&self, client: &Client, goal: &Goal, far_end: Disc, outer_us: &[Vec<f64>; 2]) -> Vec<Way> {
        let (count, policy, first) = (self.landmarks.len(), &goal.policy, self.volunteers());
        let onward =
            |times: &Vec<f64>| self.rtts_us.iter().map(|row| least_sum(&times[..first], row)).collect::<Vec<_>>();
        // From each end to each site by way of one volunteer, and from the client by way of two.
        let by_one = outer_us.each_ref().map(onward);
        let by_two = onward(&by_one[0]);
        let [starts, finishes] =
            [*goal.client, far_end].map(|end| Vec::from_iter(self.landmarks.iter().map(|&it| leg(policy, end, it))));
        let way = |landmarks: [Option<usize>; 2], legs: &[Timed]| Way {
            landmarks: landmarks.map(|landmark| landmark.map(|it| it as u16)),
            share: self.share_of(client, legs) as f32,
        };
        let direct = (leg(policy, *goal.client, far_end), 4, least_sum(&by_one[0][..first], &by_one[1]));
        let mut ways = vec![way([None; 2], &[direct])];
        for one in (0..count).take(if ways[0].share < AMPLE_SHARE { count } else { 0 }) {
            let site = first + one;
            let (start, last) = ((starts[one], 2, by_one[0][site]), |it| (finishes[it], 1, outer_us[1][first + it]));
            ways.push(way([Some(one), None], &[start, (finishes[one], 2, by_one[1][site])]));
            ways.push(way([None, Some(one)], &[(starts[one], 3, by_two[site]), last(one)]));
            let fits = |((straight_us, extra_us), _, time_us): Timed| time_us < straight_us + extra_us;
            for other in (0..count).filter(|&other| other != one && fits(start) && fits(last(other))) {
                let between = || leg(policy, self.landmarks[one], self.landmarks[other]);
                let between = *self.legs[policy][one * count + other].get_or_init(between);
                let between = (between, 1, self.rtts_us[site][first + other]);
                ways.push(way([Some(one), Some(other)], &[start, between, last(other)]));
            }
        }
        ways
    }

    fn share_of(&self, client: &Client, legs: &[Timed]) -> f64 {
        let stage_share = |(index, legs): (usize, &[Timed])| {
            let extra_us = legs.iter().map(|(leg, ..)| leg.1).fold(f64::MAX, f64::min);
            let slack_us = extra_us + legs.iter().map(|(leg, _, time_us)| leg.0 - time_us).sum::<f64>();
            self.network.share_in_time(slack_us, legs.iter().map(|leg| leg.1).sum(), (index == 0).then_some(client))
        };
        legs.chunks(if self.network.steady { 1 } else { legs.len() }).enumerate().map(stage_share).product()
    }
}
