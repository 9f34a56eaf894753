//! The most that any planner could do: the best circuit for each client, by the proof's own terms, with every link
//! known and every queue empty. Two volunteers may share an operator, and none is hostile or tiny.

use std::sync::OnceLock;

use alibi_proof::{Borders, Disc, Policy, Terms};
use alibi_world::{Client, Place};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::network::Network;

/// A relay that sends fewer packets a second queues one client's own cells for milliseconds.
const LEAST_CAPACITY: u32 = 300;

/// No landmark is sought for a client who proves this much without.
const AMPLE_SHARE: f32 = 0.995;

/// Under never-twice the last landmark is sought among so many that are quickest to the bureau.
const TWICE_EXITS: usize = 8;

/// A stage's limit, how many links it takes, and their mean time. Times are in microseconds.
type Timed = (f64, usize, f64);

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
    landmarks: usize,
    /// The landmarks, and then the endpoints.
    anchors: Vec<Disc>,
    rtts_us: Vec<Vec<f64>>,
    /// For each policy, the never-once limit on the stage between each two anchors. A first stage has one at both ends.
    limits_us: HashMap<Policy, Vec<OnceLock<f64>>>,
}

fn least_sum(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(a, b)| a + b).fold(f64::INFINITY, f64::min)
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
        let anchors: Vec<Disc> = network.entries.iter().filter_map(|entry| entry.surveyed()).collect();
        let policies: HashSet<Policy> = world.clients.iter().map(|client| once(&network.goal(client).policy)).collect();
        let limits_us = policies.into_iter().map(|it| (it, vec![OnceLock::new(); anchors.len().pow(2)])).collect();
        Self { network, sites, landmarks: landmarks().count(), anchors, rtts_us, limits_us }
    }

    pub fn share(&self, client: &Client) -> f64 {
        self.ways(client).iter().map(|way| f64::from(way.share)).fold(0.0, f64::max)
    }

    /// Every way with at most two landmarks that proves some of a client's round trips.
    pub fn ways(&self, client: &Client) -> Vec<Way> {
        let (network, policy, first) =
            (self.network, self.network.goal(client).policy, self.sites.len() - self.landmarks);
        let far_place = network.place(network.endpoint_of(client));
        let mut outer_us = [client.place, far_place].map(|end| network.mean_links_us(end, &self.sites));
        outer_us[0].iter_mut().for_each(|link_us| *link_us += crate::network::last_mile_us(client));
        let onward = |times: &Vec<f64>| Vec::from_iter(self.rtts_us.iter().map(|row| least_sum(&times[..first], row)));
        // From each end to each site by way of one volunteer, and from the client by way of two.
        let by_one = outer_us.each_ref().map(onward);
        let by_two = onward(&by_one[0]);

        let (once, end) = (once(&policy), self.landmarks + client.endpoint.unwrap_or(0));
        let limits_us = &self.limits_us[&once];
        let limit_us = |from: usize, to: usize| {
            let work_out = || {
                let terms = Terms::new(Borders::current(), &once, &[self.anchors[from], self.anchors[to]]).ok();
                terms.and_then(|it| it.stages()[usize::from(from != to)].max_rtt_us()).map_or(f64::MAX, f64::from)
            };
            *limits_us[from.min(to) * self.anchors.len() + from.max(to)].get_or_init(work_out)
        };
        let way = |landmarks: [Option<usize>; 2], stages: &[Timed]| {
            let share = |(index, &(limit_us, links, time_us)): (usize, &Timed)| {
                network.share_in_time(limit_us - time_us, links, (index == 0).then_some(client))
            };
            let share = stages.iter().enumerate().map(share).product::<f64>() as f32;
            Way { landmarks: landmarks.map(|landmark| landmark.map(|it| it as u16)), share }
        };
        let mut ways = Vec::new();
        let mut exits = Vec::from_iter(0..self.landmarks);
        if policy.never_twice {
            exits.sort_by(|a, b| outer_us[1][first + a].total_cmp(&outer_us[1][first + b]));
            exits.truncate(TWICE_EXITS);
        } else {
            ways.push(way([None; 2], &[(limit_us(end, end), 4, least_sum(&by_one[0][..first], &by_one[1]))]));
        }
        let fits = |(limit_us, _, time_us): Timed| time_us < limit_us;
        let last = |exit: usize| (limit_us(exit, end), 1, outer_us[1][first + exit]);
        let is_ample = ways.iter().any(|way| way.share >= AMPLE_SHARE);
        for (one, site) in (0..self.landmarks).zip(first..).filter(|_| !is_ample) {
            let start = (limit_us(one, one), 2, by_one[0][site]);
            if !policy.never_twice {
                ways.push(way([Some(one), None], &[start, (limit_us(one, end), 2, by_one[1][site])]));
                ways.push(way([None, Some(one)], &[(start.0, 3, by_two[site]), last(one)]));
            } else if start.2 > outer_us[1][site] {
                // The first stage must exclude the bureau's country, so it is quicker than the way there.
                continue;
            }
            for &other in exits.iter().filter(|&&other| other != one && fits(start) && fits(last(other))) {
                let (between, last) = ((limit_us(one, other), 1, self.rtts_us[site][first + other]), last(other));
                for [first_us, last_us] in twice_limits_us(&policy, [one, other, end].map(|it| self.anchors[it])) {
                    let stages = [(start.0.min(first_us), 2, start.2), between, (last.0.min(last_us), 1, last.2)];
                    ways.push(way([Some(one), Some(other)], &stages));
                }
            }
        }
        ways.retain(|way| way.share > 0.0);
        ways
    }
}

fn once(policy: &Policy) -> Policy {
    Policy { never_twice: false, ..policy.clone() }
}

/// The limits on the first stage and the last, for each way to meet never-twice.
fn twice_limits_us(policy: &Policy, anchors: [Disc; 3]) -> Vec<[f64; 2]> {
    if !policy.never_twice {
        return vec![[f64::MAX; 2]];
    }
    let terms = Terms::new(Borders::current(), &Policy::new([], true), &anchors).expect("it asks for something");
    let ways = terms.leg_limits().unwrap_or_default().iter();
    ways.map(|way| [way.entry_rtt_us, way.exit_rtt_us].map(f64::from)).collect()
}
