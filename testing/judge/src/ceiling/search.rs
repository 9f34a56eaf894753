//! Whether any three live relays prove one client's policy by the fixed yardstick: one RTT for never-once, and each end
//! timing its own leg for never-twice.

use std::cell::OnceCell;
use std::sync::OnceLock;

use alibi_atlas::Outline;
use alibi_world::{Countries, Country, Place, Policy};

use super::sites::{BUFFER_M, Leg, REACH_M_PER_US, Sites, extra_m, unset};
use crate::inequality::{Frontier, gaps_m};
use crate::timeline::Timeline;

/// What a client asks for, and when.
#[derive(Debug, Clone, Copy)]
pub(super) struct Case {
    pub client: Place,
    /// `None` for any bureau.
    pub endpoint: Option<usize>,
    pub policy: Policy,
    pub last_mile_us: f64,
    pub at_s: f64,
}

/// A client or a bureau, with its leg to each site.
pub(super) struct End {
    place: Place,
    legs: Vec<Leg>,
    gaps_m: OnceLock<Vec<f64>>,
    /// By site and by country, what a detour adds to that leg.
    extras_m: Vec<OnceLock<Vec<OnceLock<f64>>>>,
}

impl End {
    pub fn new(sites: &Sites, place: Place) -> Self {
        Self { place, legs: sites.legs(place), gaps_m: OnceLock::new(), extras_m: unset(sites.places.len()) }
    }

    pub fn extra_m(&self, site: usize, country: Country, work_out: impl FnOnce() -> f64) -> f64 {
        *self.extras_m[site].get_or_init(|| unset(Country::all().count()))[country.index()].get_or_init(work_out)
    }

    pub fn gaps_m(&self) -> &[f64] {
        self.gaps_m.get_or_init(|| gaps_m(self.place))
    }
}

pub(super) struct Search<'a> {
    pub sites: &'a Sites,
    pub bureau: &'a End,
    pub never: Countries,
    pub frontier: Option<Frontier>,
    /// For each site, the three least added delays of its live relays; infinite where it has fewer.
    delays_us: Vec<[f64; 3]>,
    /// The client's side, then the endpoint's.
    pub sides: [Side; 2],
    /// No circuit may cost this much, since a detour from an end and back adds no more.
    budget_m: f64,
}

/// The outer legs from one end to each site.
pub(super) struct Side {
    pub end: Place,
    pub legs: Vec<Leg>,
    /// What a detour from this end and back adds.
    room_m: f64,
    extras_m: Vec<OnceCell<f64>>,
}

/// An outer relay's site, with the cost and the least extra of the two legs between its end and the middle.
#[derive(Clone, Copy)]
struct Half {
    site: usize,
    cost_m: f64,
    extra_m: f64,
}

impl<'a> Search<'a> {
    /// `ends` are the client and one bureau.
    pub fn new(sites: &'a Sites, timeline: &Timeline, case: &Case, ends: [&'a End; 2]) -> Self {
        let frontier = case.policy.never_twice.then(|| Frontier::new(ends[0].gaps_m(), ends[1].gaps_m(), &[]));
        let never = case.policy.never;
        let mut delays_us = vec![[f64::INFINITY; 3]; sites.places.len()];
        for relay in timeline.relays.iter().map(|relay| relay.at(case.at_s)).filter(|relay| relay.is_live()) {
            let least = &mut delays_us[sites.number(relay.place)];
            least[2] = least[2].min(relay.added_delay_us);
            least.sort_by(f64::total_cmp);
        }
        let side = |end: &End, wait_us: f64| {
            let slowed = |leg: Leg| Leg { rtt_us: leg.rtt_us + wait_us, cost_m: leg.cost_m + wait_us * REACH_M_PER_US };
            let legs: Vec<_> = end.legs.iter().copied().map(slowed).collect();
            let gap_m = never.iter().map(|country| Outline::of(country).gap_m(end.place)).fold(f64::INFINITY, f64::min);
            Side { end: end.place, room_m: 2.0 * (gap_m - BUFFER_M), extras_m: vec![OnceCell::new(); legs.len()], legs }
        };
        let sides = [side(ends[0], 2.0 * case.last_mile_us), side(ends[1], 0.0)];
        let budget_m = sides[0].room_m.min(sides[1].room_m);
        Self { sites, bureau: ends[1], never, frontier, delays_us, sides, budget_m }
    }

    pub fn is_provable(&self) -> bool {
        if self.never.is_empty() {
            return self.frontier.is_some() && self.nearest_relays_suffice();
        }
        let outer = [0, 1].map(|side| self.usable(|site| self.outer_cost_m(side, site, self.delays_us[site][0])));
        let middles = self.usable(|site| self.sides.iter().map(|side| side.legs[site].cost_m).sum());
        let mut rest = (0..self.delays_us.len()).filter(|&site| self.delays_us[site][0].is_finite());
        // The likely middles first; but two legs can cost less than the one that they replace, so then all of them.
        middles.iter().take(8).any(|middle| self.proves_through(middle.0, &outer))
            || rest.any(|middle| self.proves_through(middle, &outer))
    }

    /// The live sites outside the regions whose cost is within the budget, cheapest first.
    fn usable(&self, cost_m: impl Fn(usize) -> f64) -> Vec<(usize, f64)> {
        let live = (0..self.delays_us.len()).filter(|&site| self.delays_us[site][0].is_finite());
        let mut sites: Vec<_> = live.map(|site| (site, cost_m(site))).collect();
        sites.retain(|&(site, cost_m)| cost_m < self.room_m(site));
        sites.sort_by(|a, b| a.1.total_cmp(&b.1));
        sites
    }

    /// What a circuit through this site must cost less than.
    fn room_m(&self, site: usize) -> f64 {
        self.budget_m.min(2.0 * self.sites.gap_m(self.never, site))
    }

    /// An outer leg's RTT as its end times it. The relay sends once in each exchange.
    fn outer_rtt_us(&self, side: usize, site: usize, delay_us: f64) -> f64 {
        self.sides[side].legs[site].rtt_us + delay_us
    }

    /// In this yardstick, never-twice adds one more exchange on each outer leg.
    fn exchange_us(&self, side: usize, site: usize, delay_us: f64) -> f64 {
        self.frontier.as_ref().map_or(0.0, |_| self.outer_rtt_us(side, site, delay_us))
    }

    /// An outer leg and its relay, which sends once each way.
    fn outer_cost_m(&self, side: usize, site: usize, delay_us: f64) -> f64 {
        let exchange_us = self.exchange_us(side, site, delay_us);
        self.sides[side].legs[site].cost_m + (2.0 * delay_us + exchange_us) * REACH_M_PER_US
    }

    fn outer_extra_m(&self, side: usize, site: usize) -> f64 {
        let (end, place) = (self.sides[side].end, self.sites.places[site]);
        let least = || self.never.iter().map(|country| extra_m(country, end, place)).fold(f64::INFINITY, f64::min);
        *self.sides[side].extras_m[site].get_or_init(least)
    }

    fn legs_allow(&self, entry_rtt_us: f64, exit_rtt_us: f64) -> bool {
        let reach_m = |rtt_us| rtt_us * REACH_M_PER_US / 2.0 + BUFFER_M;
        self.frontier.as_ref().is_none_or(|frontier| frontier.allows(reach_m(entry_rtt_us), reach_m(exit_rtt_us)))
    }

    /// The two relays with the quickest outer leg on a side, as the leg's RTT, the site and the rank there.
    fn nearest(&self, side: usize) -> Vec<(f64, (usize, usize))> {
        let relays = (0..self.delays_us.len()).flat_map(|site| [(site, 0), (site, 1)]);
        let timed =
            relays.map(|(site, rank)| (self.outer_rtt_us(side, site, self.delays_us[site][rank]), (site, rank)));
        let mut live: Vec<_> = timed.filter(|(rtt_us, _)| rtt_us.is_finite()).collect();
        live.sort_by(|a, b| a.0.total_cmp(&b.0));
        live.truncate(2);
        live
    }

    /// Never-twice alone leaves the middle free, and only gets easier as the outer legs get quicker.
    fn nearest_relays_suffice(&self) -> bool {
        let (entries, exits) = (self.nearest(0), self.nearest(1));
        self.delays_us.iter().flatten().filter(|delay| delay.is_finite()).count() >= 3
            && entries
                .iter()
                .any(|entry| exits.iter().any(|exit| entry.1 != exit.1 && self.legs_allow(entry.0, exit.0)))
    }

    fn proves_through(&self, middle: usize, outer: &[Vec<(usize, f64)>; 2]) -> bool {
        let room_m = self.room_m(middle);
        if room_m <= 0.0 {
            return false;
        }
        let inner_m = &self.sites.inner(middle).costs_m;
        let mut halves = [0, 1].map(|side| {
            let half = |&(site, cost_m): &(usize, f64)| Half {
                site,
                cost_m: cost_m + f64::from(inner_m[site]),
                extra_m: room_m,
            };
            outer[side].iter().map(half).collect::<Vec<_>>()
        });
        // Drop each half that fails even beside the cheapest other half, looking up the dearer extras last.
        let cheapest = |halves: &[Half]| halves.iter().map(|half| half.cost_m).fold(f64::INFINITY, f64::min);
        for (side, looks_up) in [(0, true), (1, true), (0, false), (1, false)] {
            let other_m = cheapest(&halves[1 - side]);
            halves[side].retain_mut(|half| {
                let total_m = half.cost_m + other_m;
                if looks_up && total_m < half.extra_m {
                    half.extra_m = half.extra_m.min(self.outer_extra_m(side, half.site));
                }
                if looks_up && total_m < half.extra_m {
                    half.extra_m = half.extra_m.min(self.sites.extra_m(self.never, half.site, middle));
                }
                total_m < half.extra_m
            });
        }
        halves[1].sort_by(|a, b| a.cost_m.total_cmp(&b.cost_m));
        halves[0].iter().any(|entry| {
            let mut exits = halves[1].iter().take_while(|exit| entry.cost_m + exit.cost_m < entry.extra_m);
            exits.any(|exit| self.proves([entry.site, middle, exit.site], entry.extra_m.min(exit.extra_m)))
        })
    }

    /// Hops that share a site take its relays in turn: entry, exit, then middle.
    fn proves(&self, [entry, middle, exit]: [usize; 3], extra_m: f64) -> bool {
        let entry_us = self.delays_us[entry][0];
        let exit_us = self.delays_us[exit][usize::from(exit == entry)];
        let middle_us = self.delays_us[middle][usize::from(middle == entry) + usize::from(middle == exit)];
        let inner = &self.sites.inner(middle).costs_m;
        let inner_m = f64::from(inner[entry] + inner[exit]) + 2.0 * middle_us * REACH_M_PER_US;
        self.outer_cost_m(0, entry, entry_us) + inner_m + self.outer_cost_m(1, exit, exit_us) < extra_m
            && self.legs_allow(self.outer_rtt_us(0, entry, entry_us), self.outer_rtt_us(1, exit, exit_us))
    }

    /// For each site, whether an honest relay there could be the entry, and whether the exit. It takes the other
    /// two relays to stand beside that one for never-once, and the other outer leg to be the quickest for never-twice.
    pub fn eligible(&self) -> Vec<[bool; 2]> {
        let quickest = [0, 1].map(|side| self.nearest(side).first().map_or(f64::INFINITY, |relay| relay.0));
        let at_site = |site: usize| {
            let cost_m = || {
                let inner_m = 2.0 * f64::from(self.sites.inner(site).costs_m[site]);
                self.outer_cost_m(0, site, 0.0) + inner_m + self.outer_cost_m(1, site, 0.0)
            };
            let once = self.never.is_empty()
                || cost_m() < self.room_m(site) && (0..2).all(|side| cost_m() < self.outer_extra_m(side, site));
            let (entry_us, exit_us) = (self.outer_rtt_us(0, site, 0.0), self.outer_rtt_us(1, site, 0.0));
            [once && self.legs_allow(entry_us, quickest[1]), once && self.legs_allow(quickest[0], exit_us)]
        };
        (0..self.delays_us.len()).map(at_site).collect()
    }
}
