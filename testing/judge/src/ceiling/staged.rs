//! Whether any circuit proves one client's policy by the product's own rule: the entry is a volunteer, only landmarks
//! are waypoints, and a steady one ends a stage.

use alibi_world::{Node, World};

use super::search::Search;
use super::sites::{BUFFER_M, REACH_M_PER_US, extra_m};
use crate::timeline::Timeline;

/// The relays that are live at some moment.
pub(super) struct Live {
    /// For each site, the least added delay of a volunteer there; infinite if there is none.
    volunteers_us: Vec<f64>,
    landmarks: Vec<Landmark>,
}

#[derive(Clone, Copy)]
struct Landmark {
    site: usize,
    delay_us: f64,
    steady: bool,
}

impl Live {
    pub fn new(world: &World, timeline: &Timeline, sites: &super::Sites, at_s: f64) -> Self {
        let mut live = Self { volunteers_us: vec![f64::INFINITY; sites.places.len()], landmarks: Vec::new() };
        let states = timeline.relays.iter().map(|relay| relay.at(at_s)).enumerate();
        for (relay, state) in states.filter(|(_, state)| state.is_live()) {
            let (site, delay_us) = (sites.number(state.place), state.added_delay_us);
            if world.relays[relay].landmark {
                live.landmarks.push(Landmark { site, delay_us, steady: world.is_steady(Node::Relay(relay)) });
            } else {
                live.volunteers_us[site] = live.volunteers_us[site].min(delay_us);
            }
        }
        live
    }
}

/// The way between two waypoints: its cost, and how to look up what a detour adds to it.
type Span<'a> = (f64, &'a dyn Fn() -> f64);

/// Whether each stage costs less than its least extra. `ends_stage` is for the landmarks between the spans.
fn holds(spans: &[Span], ends_stage: &[bool]) -> bool {
    let mut first = 0;
    (0..spans.len()).filter(|&last| ends_stage.get(last).is_none_or(|&ends| ends)).all(|last| {
        let stage = &spans[std::mem::replace(&mut first, last + 1)..=last];
        let cost_m: f64 = stage.iter().map(|span| span.0).sum();
        cost_m.is_finite() && stage.iter().all(|span| cost_m < span.1())
    })
}

impl Search<'_> {
    pub fn is_provable_in_stages(&self, live: &Live) -> bool {
        match &self.frontier {
            Some(frontier) => frontier.choices().any(|within_m| self.proves_within(live, within_m)),
            None => !self.never.is_empty() && self.proves_within(live, [f64::INFINITY; 2]),
        }
    }

    /// `within_m` is how far each outer leg may reach.
    fn proves_within(&self, live: &Live, within_m: [f64; 2]) -> bool {
        let fits = |side: usize, site: usize, delay_us: f64| {
            self.outer_rtt_us(side, site, delay_us) * REACH_M_PER_US / 2.0 + BUFFER_M < within_m[side]
        };
        let outer = [0, 1].map(|side| {
            let sites = live.volunteers_us.iter().copied().enumerate();
            sites.filter(|&(site, delay_us)| fits(side, site, delay_us)).collect::<Vec<_>>()
        });
        let exits = || live.landmarks.iter().filter(|exit| fits(1, exit.site, exit.delay_us));
        if self.never.is_empty() || outer[0].is_empty() || self.budget_m <= 0.0 {
            return self.never.is_empty() && !outer[0].is_empty() && (!outer[1].is_empty() || exits().next().is_some());
        }
        let [from_client_us, from_endpoint_us] = [0, 1].map(|side| self.by_one_volunteer_us(side, &outer[side]));
        let by_two_us = |onward_us: &dyn Fn(usize) -> f64| {
            let through = |site: usize| from_client_us[site] + 2.0 * live.volunteers_us[site] + onward_us(site);
            (0..from_client_us.len()).map(through).fold(f64::INFINITY, f64::min)
        };

        let [client, endpoint] = [self.sides[0].end, self.sides[1].end];
        let cost_m = by_two_us(&|site| from_endpoint_us[site]) * REACH_M_PER_US - 2.0 * client.distance_m(endpoint);
        if cost_m < self.budget_m && self.never.iter().all(|country| cost_m < extra_m(country, client, endpoint)) {
            return true;
        }

        // No stage that touches a place can cost more than a detour from there and back, which spares most look-ups.
        let outer_cost_m = |side: usize, mark: &Landmark, rtt_us: f64| {
            let leg = self.sides[side].legs[mark.site];
            let cost_m = leg.cost_m + (rtt_us + mark.delay_us - leg.rtt_us) * REACH_M_PER_US;
            let room_m = self.sides[side].room_m.min(2.0 * self.sites.gap_m(self.never, mark.site));
            if cost_m < room_m { cost_m } else { f64::INFINITY }
        };
        let exit_cost_m = |exit: &Landmark| outer_cost_m(1, exit, self.outer_time_us(1, exit.site, exit.delay_us));
        let exits: Vec<_> = exits().map(|exit| (exit, exit_cost_m(exit))).filter(|exit| exit.1.is_finite()).collect();
        let by_one = |mark: &Landmark, first_m: f64, last_m: f64| {
            let extra_m = |side| self.outer_extra_m(side, mark.site);
            holds(&[(first_m, &|| extra_m(0)), (last_m, &|| extra_m(1))], &[mark.steady])
        };
        let as_exit = |&(exit, last_m): &(&Landmark, f64)| {
            let inner = self.sites.inner(exit.site);
            by_one(exit, outer_cost_m(0, exit, by_two_us(&|site| inner.rtts_us[site].into())), last_m)
        };
        let as_middle = |middle: &Landmark| {
            let first_m = outer_cost_m(0, middle, from_client_us[middle.site]);
            let by_both = |&(exit, last_m): &(&Landmark, f64)| {
                let inner_m = f64::from(self.sites.inner(middle.site).costs_m[exit.site]);
                let spans: [Span; 3] = [
                    (first_m, &|| self.outer_extra_m(0, middle.site)),
                    (inner_m + (middle.delay_us + exit.delay_us) * REACH_M_PER_US, &|| {
                        self.sites.extra_m(self.never, middle.site, exit.site)
                    }),
                    (last_m, &|| self.outer_extra_m(1, exit.site)),
                ];
                holds(&spans, &[middle.steady, exit.steady])
            };
            first_m.is_finite()
                && (by_one(middle, first_m, outer_cost_m(1, middle, from_endpoint_us[middle.site]))
                    || exits.iter().any(by_both))
        };
        live.landmarks.iter().any(as_middle) || exits.iter().any(as_exit)
    }

    /// An outer leg with the doorbell and token of never-twice, less what its relay adds to the cells.
    fn outer_time_us(&self, side: usize, site: usize, delay_us: f64) -> f64 {
        self.sides[side].legs[site].rtt_us + self.doorbell_us(side, site, delay_us)
    }

    /// The least RTT from an end to each site, through one of these volunteers' sites with their added delays.
    fn by_one_volunteer_us(&self, side: usize, volunteers: &[(usize, f64)]) -> Vec<f64> {
        let mut least_us = vec![f32::INFINITY; self.sites.places.len()];
        for &(site, delay_us) in volunteers {
            if self.outer_cost_m(side, site, delay_us) < self.sides[side].room_m {
                let first_us = (self.outer_time_us(side, site, delay_us) + 2.0 * delay_us) as f32;
                let onward = least_us.iter_mut().zip(&self.sites.inner(site).rtts_us);
                onward.for_each(|(least_us, rtt_us)| *least_us = least_us.min(first_us + rtt_us));
            }
        }
        least_us.into_iter().map(f64::from).collect()
    }
}
