//! The most that any planner could do: the best circuit for each client, by the proof's own terms, with every link
//! known and every queue empty. Two volunteers may share an operator, and none is hostile or tiny.

use std::sync::OnceLock;

use alibi_proof::{Borders, Disc, Policy, Terms};
use alibi_world::{Client, Place};
use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::network::Network;

/// A relay that sends fewer packets a second queues one client's own cells for milliseconds.
const LEAST_CAPACITY: u32 = 300;
/// No landmark is sought for a client who proves this much without.
const AMPLE_SHARE: f32 = 0.995;
/// A stage between two anchors counts as always in time if it is this often, and otherwise as never.
const SOUND_SHARE: f64 = 0.8;
/// Under never-twice the last landmark is sought among so many that are quickest to the bureau.
const TWICE_EXITS: usize = 12;
/// The relays that may follow the entry and the first landmark.
const LONGEST_TAIL: usize = 4;

/// Landmarks, by their numbers among the world's.
pub type Landmarks = FixedBitSet;
type Reach = [Landmarks; LONGEST_TAIL + 1];

/// Where circuits lead, under which never-once policy. Under never-twice they have one last landmark, and so many
/// volunteers after it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Ending {
    policy: usize,
    endpoint: usize,
    last: Option<(usize, usize)>,
}

/// The share that a client proves if her first landmark, if she has one, reaches an ending with so many more relays.
#[derive(Clone, Copy)]
pub struct Way {
    first: Option<(usize, usize)>,
    ending: Ending,
    pub share: f32,
}

pub struct Best<'a> {
    network: &'a Network<'a>,
    /// Where volunteers stand, and then each anchor.
    sites: Vec<Place>,
    landmarks: usize,
    /// The landmarks, and then the endpoints.
    anchors: Vec<Disc>,
    rtts_us: Vec<Vec<f64>>,
    /// Between each two anchors, straight and by way of the best volunteer.
    stages_us: Vec<Vec<[f64; 2]>>,
    policies: Vec<(Policy, Vec<OnceLock<Joins>>)>,
}

/// An anchor under one never-once policy.
struct Joins {
    first_limit_us: f64,
    /// The landmarks with a sound stage to it, by the volunteers in that.
    sound: [Landmarks; 2],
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
        let anchors = || network.entries.iter().enumerate().filter_map(|(node, it)| Some((node, it.surveyed()?)));
        let sites = Vec::from_iter(volunteers.keys().copied().chain(anchors().map(|(node, _)| network.place(node))));
        let mut rtts_us: Vec<_> = sites.par_iter().map(|&from| network.mean_links_us(from, &sites)).collect();
        let first = volunteers.len();
        (0..first).filter(|&site| volunteers[&sites[site]] < 2).for_each(|site| rtts_us[site][site] = f64::INFINITY);
        let stage_us = |from: &[f64], to: usize| [from[to], least_sum(&from[..first], &rtts_us[to])];
        let stages_us = rtts_us[first..].iter().map(|from| (first..sites.len()).map(|to| stage_us(from, to)).collect());
        let (stages_us, anchors) = (stages_us.collect(), Vec::from_iter(anchors().map(|(_, disc)| disc)));
        let policies: HashSet<Policy> = world.clients.iter().map(|client| once(&network.goal(client).policy)).collect();
        let policies = policies.into_iter().map(|it| (it, anchors.iter().map(|_| OnceLock::new()).collect())).collect();
        Self { network, sites, landmarks: world.landmarks().count(), anchors, rtts_us, stages_us, policies }
    }

    /// To the best of these bureaus.
    pub fn share(&self, client: &Client, bureaus: impl Iterator<Item = usize>) -> f64 {
        let (all, starts_us, mut best) = (Landmarks::from_iter(0..self.landmarks), self.starts_us(client), 0.0);
        for bureau in bureaus {
            if best < AMPLE_SHARE {
                let better = self.ways_to(client, &starts_us, bureau).into_iter().filter(|way| way.share > best);
                best = better.filter(self.opened_by(&all)).map(|way| way.share).fold(best, f32::max);
            }
        }
        best.into()
    }

    /// A test of whether a way is open with only these landmarks.
    pub fn opened_by(&self, present: &Landmarks) -> impl FnMut(&Way) -> bool {
        let mut reaches = HashMap::default();
        move |&Way { first, ending, .. }| {
            first.is_none_or(|(landmark, relays)| {
                reaches.entry(ending).or_insert_with(|| self.reach(ending, present))[relays].contains(landmark)
            })
        }
    }

    /// For each number of relays, those of some landmarks that reach an ending with no more after them.
    fn reach(&self, Ending { policy, endpoint, last }: Ending, present: &Landmarks) -> Reach {
        let mut reach: Reach = Default::default();
        let lasts = [0, 1].map(|volunteers| match last {
            Some(last) => Landmarks::from_iter((last.1 == volunteers).then_some(last.0)),
            None => self.joins(policy, endpoint).sound[volunteers].clone(),
        });
        reach[..2].clone_from_slice(&lasts);
        let mut known = Landmarks::new();
        for relays in 0..=LONGEST_TAIL {
            let (own, longer) = reach[relays..].split_first_mut().expect("it is not the last");
            own.intersect_with(present);
            for landmark in own.difference(&known) {
                longer.iter_mut().zip(&self.joins(policy, landmark).sound).for_each(|(it, more)| it.union_with(more));
            }
            own.union_with(&known);
            known.clone_from(own);
        }
        reach
    }

    fn joins(&self, policy: usize, anchor: usize) -> &Joins {
        let (policy, joins) = &self.policies[policy];
        joins[anchor].get_or_init(|| {
            let limit_us = |anchors: &[Disc]| {
                let terms = Terms::new(Borders::current(), policy, anchors).ok();
                terms.and_then(|it| it.stages()[anchors.len() - 1].max_rtt_us()).map_or(f64::MAX, f64::from)
            };
            let (own, mut sound) = (self.anchors[anchor], [(); 2].map(|()| Landmarks::with_capacity(self.landmarks)));
            let first_limit_us = limit_us(&[own]);
            for other in (0..self.landmarks).filter(|&other| other != anchor) {
                let (times_us, disc) = (self.stages_us[anchor][other], self.anchors[other]);
                // No detour is longer than the straight way and a loop from one end, which spares most searches.
                if times_us[0].min(times_us[1]) < own.centre.approx_distance_m(disc.centre) / 100.0 + first_limit_us {
                    let limit_us = limit_us(&[own, disc]);
                    let share = |count: usize| self.network.share_in_time(limit_us - times_us[count], count + 1, None);
                    (0..2).for_each(|volunteers| sound[volunteers].set(other, share(volunteers) >= SOUND_SHARE));
                }
            }
            Joins { first_limit_us, sound }
        })
    }

    /// From the client to each site by way of one volunteer, and of two.
    fn starts_us(&self, client: &Client) -> [Vec<f64>; 2] {
        let first = self.sites.len() - self.anchors.len();
        let mut links_us = self.network.mean_links_us(client.place, &self.sites[..first]);
        links_us.iter_mut().for_each(|link_us| *link_us += crate::network::last_mile_us(client));
        let onward = |times: &[f64]| Vec::from_iter(self.rtts_us.iter().map(|row| least_sum(&times[..first], row)));
        let by_one = onward(&links_us);
        let by_two = onward(&by_one);
        [by_one, by_two]
    }

    /// Every way to begin a circuit that proves some of a client's round trips.
    pub fn ways(&self, client: &Client) -> Vec<Way> {
        self.ways_to(client, &self.starts_us(client), client.endpoint.unwrap_or(0))
    }

    fn ways_to(&self, client: &Client, [by_one, by_two]: &[Vec<f64>; 2], bureau: usize) -> Vec<Way> {
        let (network, asked) = (self.network, self.network.goal(client).policy);
        let (first, endpoint) = (self.sites.len() - self.anchors.len(), self.landmarks + bureau);
        let policy = self.policies.iter().position(|it| it.0 == once(&asked)).expect("every client's is known");
        let by_three_us = least_sum(&by_two[..first], &self.rtts_us[first + endpoint]);

        let hers = |slack_us, volunteers: usize| network.share_in_time(slack_us, volunteers + 1, Some(client)) as f32;
        let (ending, mut ways) = (Ending { policy, endpoint, last: None }, Vec::new());
        let mut exits = Vec::from_iter(0..self.landmarks);
        exits.sort_by(|&a, &b| self.stages_us[endpoint][a][0].total_cmp(&self.stages_us[endpoint][b][0]));
        if !asked.never_twice {
            let share = hers(self.joins(policy, endpoint).first_limit_us - by_three_us, 3);
            ways.push(Way { first: None, ending, share });
        }
        let is_ample = ways.iter().any(|way| way.share >= AMPLE_SHARE);
        for (landmark, site) in (0..self.landmarks).zip(first..).filter(|_| !is_ample) {
            let (limit_us, first) = (self.joins(policy, landmark).first_limit_us, Some((landmark, LONGEST_TAIL)));
            if !asked.never_twice {
                ways.push(Way { first, ending, share: hers(limit_us - by_one[site], 1) });
                ways.push(Way { first: Some((landmark, 0)), ending, share: hers(limit_us - by_two[site], 2) });
                continue;
            }
            // The first stage must exclude the bureau's country, so it is quicker than the way there.
            let is_near = by_one[site] < limit_us.min(self.stages_us[endpoint][landmark][0]);
            for &exit in exits.iter().take(TWICE_EXITS).filter(|&&exit| is_near && exit != landmark) {
                let limits_us = twice_limits_us([landmark, exit, endpoint].map(|it| self.anchors[it]));
                for count in (0..2).filter(|&count| self.joins(policy, endpoint).sound[count].contains(exit)) {
                    let share = |[first_us, last_us]: &[f64; 2]| {
                        let last =
                            network.share_in_time(last_us - self.stages_us[endpoint][exit][count], count + 1, None);
                        hers(limit_us.min(*first_us) - by_one[site], 1) * last as f32
                    };
                    let ending = Ending { last: Some((exit, count)), ..ending };
                    ways.push(Way { first, ending, share: limits_us.iter().map(share).fold(0.0, f32::max) });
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
fn twice_limits_us(anchors: [Disc; 3]) -> Vec<[f64; 2]> {
    let terms = Terms::new(Borders::current(), &Policy::new([], true), &anchors).expect("it asks for something");
    let ways = terms.leg_limits().unwrap_or_default().iter();
    ways.map(|way| [way.entry_rtt_us, way.exit_rtt_us].map(f64::from)).collect()
}
