//! Whether any circuit of three to six relays proves one client's policy by the product's own rule: the entry is a
//! volunteer, each anchor ends a stage, and the first stage is judged about its anchor alone. A circuit with a landmark has
//! up to two volunteers in its first stage, and one in each other.

use std::cell::OnceCell;

use alibi_world::{Country, Node, World};

use super::search::Search;
use super::sites::{BUFFER_M, REACH_M_PER_US, extra_m};
use crate::inequality::TRAVEL_M;
use crate::timeline::Timeline;

const MOST_RELAYS: usize = 6;

/// The relays that may carry payload at some moment, under one policy.
pub(super) struct Live {
    /// For each site, the least added delay of a volunteer there; infinite if there is none.
    volunteers_us: Vec<f64>,
    landmarks: Vec<Landmark>,
    /// For each two landmarks, the fewest relays that a stage from the one to the other adds to a circuit.
    steps: Vec<OnceCell<Option<usize>>>,
}

#[derive(Clone, Copy)]
struct Landmark {
    site: usize,
    delay_us: f64,
}

impl Live {
    pub fn new(world: &World, timeline: &Timeline, sites: &super::Sites, at_s: f64) -> Self {
        let mut live =
            Self { volunteers_us: vec![f64::INFINITY; sites.places.len()], landmarks: Vec::new(), steps: Vec::new() };
        let states = timeline.relays.iter().map(|relay| relay.at(at_s)).enumerate();
        for (relay, state) in states.filter(|(_, state)| state.is_live()) {
            let (site, delay_us) = (sites.number(state.place), state.added_delay_us);
            if !world.relays[relay].landmark {
                live.volunteers_us[site] = live.volunteers_us[site].min(delay_us);
            } else if world.is_steady(Node::Relay(relay)) {
                live.landmarks.push(Landmark { site, delay_us });
            }
        }
        Self { steps: vec![OnceCell::new(); live.landmarks.len().pow(2)], ..live }
    }
}

/// Whether a first stage of this time misses a country that lies so far from its anchor.
fn loop_misses(rtt_us: f64, gap_m: f64) -> bool {
    rtt_us * REACH_M_PER_US < 2.0 * (gap_m - BUFFER_M) - TRAVEL_M
}

impl Search<'_> {
    pub fn is_provable_in_stages(&self, live: &Live) -> bool {
        let never_twice = self.frontier.is_some();
        if self.never.is_empty() && !never_twice {
            return false;
        }
        let [from_client_us, from_endpoint_us] = [0, 1].map(|side| self.by_one_volunteer_us(side, live));
        let by_two_us = |onward_us: &dyn Fn(usize) -> f64| {
            let through = |site: usize| from_client_us[site] + 2.0 * live.volunteers_us[site] + onward_us(site);
            (0..from_client_us.len()).map(through).fold(f64::INFINITY, f64::min)
        };
        let first_holds = |mark: &Landmark, rtt_us: f64| {
            let gaps_m = self.sites.gaps_m(mark.site);
            rtt_us.is_finite() && self.never.iter().all(|it| loop_misses(rtt_us + mark.delay_us, gaps_m[it.index()]))
        };
        let last_cost_m = |mark: &Landmark, rtt_us: f64| {
            let leg = self.sides[1].legs[mark.site];
            leg.cost_m + (rtt_us + mark.delay_us - leg.rtt_us) * REACH_M_PER_US
        };
        let last_misses = |mark: &Landmark, cost_m: f64, country: Country| {
            let gap_m = self.sites.gaps_m(mark.site)[country.index()].min(self.bureau.gaps_m()[country.index()]);
            let work_out = || extra_m(country, self.sides[1].end, self.sites.places[mark.site]);
            // No stage can cost more than a detour from one of its ends and back, which spares most look-ups.
            cost_m < 2.0 * (gap_m - BUFFER_M) && cost_m < self.bureau.extra_m(mark.site, country, work_out)
        };
        let last_holds = |mark: &Landmark, cost_m: f64| {
            cost_m.is_finite() && self.never.iter().all(|country| last_misses(mark, cost_m, country))
        };
        // Each last stage that holds: its landmark, its volunteers, and its cost.
        let lasts = live.landmarks.iter().enumerate().flat_map(|(number, mark)| {
            let rtts_us = [self.sides[1].legs[mark.site].rtt_us, from_endpoint_us[mark.site]];
            [0, 1].map(|volunteers| (number, volunteers, last_cost_m(mark, rtts_us[volunteers])))
        });
        let lasts = Vec::from_iter(lasts.filter(|&(number, _, cost_m)| last_holds(&live.landmarks[number], cost_m)));
        let by_landmarks = |volunteers: usize| {
            live.landmarks.iter().enumerate().any(|(number, first)| {
                let rtt_us = match volunteers {
                    1 => from_client_us[first.site],
                    _ => {
                        let inner = self.sites.inner(first.site);
                        by_two_us(&|site| inner.rtts_us[site].into())
                    }
                };
                if !first_holds(first, rtt_us) {
                    return false;
                }
                let (first_us, gaps_m) = (rtt_us + first.delay_us, self.sites.gaps_m(first.site));
                let reached = || Country::all().filter(|it| never_twice && !loop_misses(first_us, gaps_m[it.index()]));
                let relays = OnceCell::new();
                lasts.iter().any(|&(last, more, last_m)| {
                    let relays_to = || relays.get_or_init(|| self.fewest_relays(live, number, volunteers + 1))[last];
                    reached().all(|country| last_misses(&live.landmarks[last], last_m, country))
                        && (last == number && volunteers + more > 1 || relays_to() + more <= MOST_RELAYS)
                })
            })
        };
        // With no landmark, the bureau's own country is in the only stage.
        let whole_us = by_two_us(&|site| from_endpoint_us[site]);
        !never_twice && self.never.iter().all(|country| loop_misses(whole_us, self.bureau.gaps_m()[country.index()]))
            || !lasts.is_empty() && (by_landmarks(1) || by_landmarks(2))
    }

    /// For each landmark, the fewest relays up to and with it, in a circuit that has `relays` up to and with an earlier one.
    fn fewest_relays(&self, live: &Live, earlier: usize, relays: usize) -> Vec<usize> {
        let mut fewest = vec![MOST_RELAYS + 1; live.landmarks.len()];
        for count in relays..MOST_RELAYS {
            let froms = (0..fewest.len()).filter(|&from| fewest[from] == count || from == earlier && count == relays);
            for from in Vec::from_iter(froms) {
                for (to, fewest) in fewest.iter_mut().enumerate().filter(|(_, fewest)| **fewest > count + 1) {
                    *fewest = self.step(live, from, to).map_or(*fewest, |more| (count + more).min(*fewest));
                }
            }
        }
        fewest
    }

    fn step(&self, live: &Live, one: usize, other: usize) -> Option<usize> {
        *live.steps[one.min(other) * live.landmarks.len() + one.max(other)].get_or_init(|| {
            let ends @ [from, to] = [one, other].map(|number| live.landmarks[number]);
            let gap_m = self.sites.gap_m(self.never, from.site).min(self.sites.gap_m(self.never, to.site));
            let [near, far] = ends.map(|end| self.sites.inner(end.site));
            let holds = |rtt_us: f64| {
                let more_us = rtt_us + from.delay_us + to.delay_us - f64::from(near.rtts_us[to.site]);
                let cost_m = f64::from(near.costs_m[to.site]) + more_us * REACH_M_PER_US;
                cost_m < 2.0 * gap_m && cost_m < self.sites.extra_m(self.never, from.site, to.site)
            };
            let sites = near.rtts_us.iter().zip(&far.rtts_us).zip(&live.volunteers_us);
            let bridged_us = sites.map(|((near_us, far_us), delay_us)| f64::from(near_us + far_us) + 2.0 * delay_us);
            let straight = holds(near.rtts_us[to.site].into()).then_some(1);
            straight.or_else(|| holds(bridged_us.fold(f64::INFINITY, f64::min)).then_some(2))
        })
    }

    /// The least RTT from an end to each site through one volunteer, with its added delay.
    fn by_one_volunteer_us(&self, side: usize, live: &Live) -> Vec<f64> {
        let mut least_us = vec![f32::INFINITY; self.sites.places.len()];
        for (site, delay_us) in live.volunteers_us.iter().enumerate().filter(|(_, delay_us)| delay_us.is_finite()) {
            let first_us = (self.sides[side].legs[site].rtt_us + 2.0 * delay_us) as f32;
            let onward = least_us.iter_mut().zip(&self.sites.inner(site).rtts_us);
            onward.for_each(|(least_us, rtt_us)| *least_us = least_us.min(first_us + rtt_us));
        }
        least_us.into_iter().map(f64::from).collect()
    }
}
