//! Whether any circuit of three relays proves one client's policy by the product's own rule: the entry is a volunteer,
//! each anchor ends a stage, and the first stage is judged about its anchor alone.

use alibi_world::{Country, Node, World};

use super::search::Search;
use super::sites::{BUFFER_M, REACH_M_PER_US, extra_m};
use crate::inequality::TRAVEL_M;
use crate::timeline::Timeline;

/// The relays that may carry payload at some moment.
pub(super) struct Live {
    /// For each site, the least added delay of a volunteer there; infinite if there is none.
    volunteers_us: Vec<f64>,
    landmarks: Vec<Landmark>,
}

#[derive(Clone, Copy)]
struct Landmark {
    site: usize,
    delay_us: f64,
}

impl Live {
    pub fn new(world: &World, timeline: &Timeline, sites: &super::Sites, at_s: f64) -> Self {
        let mut live = Self { volunteers_us: vec![f64::INFINITY; sites.places.len()], landmarks: Vec::new() };
        let states = timeline.relays.iter().map(|relay| relay.at(at_s)).enumerate();
        for (relay, state) in states.filter(|(_, state)| state.is_live()) {
            let (site, delay_us) = (sites.number(state.place), state.added_delay_us);
            if !world.relays[relay].landmark {
                live.volunteers_us[site] = live.volunteers_us[site].min(delay_us);
            } else if world.is_steady(Node::Relay(relay)) {
                live.landmarks.push(Landmark { site, delay_us });
            }
        }
        live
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
        let exits = live.landmarks.iter().map(|exit| (exit, last_cost_m(exit, self.sides[1].legs[exit.site].rtt_us)));
        let exits = Vec::from_iter(exits.filter(|&(exit, cost_m)| last_holds(exit, cost_m)));
        let middles = || live.landmarks.iter().filter(|middle| first_holds(middle, from_client_us[middle.site]));

        let by_two_landmarks = |middle: &Landmark| {
            let (first_us, gaps_m) = (from_client_us[middle.site] + middle.delay_us, self.sites.gaps_m(middle.site));
            let reached = || Country::all().filter(|it| never_twice && !loop_misses(first_us, gaps_m[it.index()]));
            exits.iter().any(|&(exit, last_m)| {
                let inner_m = f64::from(self.sites.inner(middle.site).costs_m[exit.site]);
                let inner_m = inner_m + (middle.delay_us + exit.delay_us) * REACH_M_PER_US;
                reached().all(|country| last_misses(exit, last_m, country))
                    && inner_m < self.sites.extra_m(self.never, middle.site, exit.site)
            })
        };
        // With fewer landmarks, one anchor's own country is in the first stage and in the last.
        if never_twice {
            return middles().any(by_two_landmarks);
        }
        let whole_us = by_two_us(&|site| from_endpoint_us[site]);
        self.never.iter().all(|country| loop_misses(whole_us, self.bureau.gaps_m()[country.index()]))
            || middles().any(|middle| last_holds(middle, last_cost_m(middle, from_endpoint_us[middle.site])))
            || exits.iter().any(|(exit, _)| {
                let inner = self.sites.inner(exit.site);
                first_holds(exit, by_two_us(&|site| inner.rtts_us[site].into()))
            })
            || middles().any(by_two_landmarks)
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
