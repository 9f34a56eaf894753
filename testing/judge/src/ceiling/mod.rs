//! The ceilings: how many round trips would prove on the best live relays, with queues empty and jitter at its mean.
//! That of one RTT takes three, each a waypoint at its true position. The staged one goes by the product's rule.
//!
//! Whatever is in doubt favours a higher ceiling: every radius is zero, a region is a bare outline and 30 km, nothing
//! is hijacked or lost, the three relays may share an operator, and a stopped client or endpoint is taken to run. In
//! the staged ceiling, one relay may also serve as two hops.

mod search;
mod sites;
mod staged;

use alibi_world::{Links, Place, World, WorldError, draw};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use rayon::prelude::*;

use crate::Summary;
use crate::measures::ratio;
use crate::timeline::Timeline;
use search::{Case, End, Search};
use sites::Sites;
use staged::Live;

/// About this many cases are searched. A run with no more is searched whole.
const SAMPLE: usize = 6_000;
/// And about this many for eligible capacity.
const ELIGIBILITY_SAMPLE: usize = 300;
/// Each of three relays sends a cell each way.
const PACKETS_PER_ROUND_TRIP: f64 = 6.0;

pub(crate) struct Ceiling<'a> {
    world: &'a World,
    timeline: Timeline,
    sites: Sites,
    /// At each place where one ever stands.
    bureaus: HashMap<Place, End>,
    demands: Vec<Demand>,
}

/// The round trips of all the clients who ask the same from one place.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    case: Case,
    story: bool,
    offered: f64,
    clients: f64,
}

/// Offers that could have proved, with one RTT for the whole circuit and in stages.
#[derive(Clone, Copy)]
pub(crate) struct Provable {
    pub whole: f64,
    pub staged: f64,
}

impl<'a> Ceiling<'a> {
    pub fn new(world: &'a World, summary: &Summary) -> Result<Self, WorldError> {
        let timeline = Timeline::new(world);
        let mut demands = IndexMap::<_, Demand, RandomState>::default();
        for (index, client) in world.clients.iter().enumerate() {
            for asked in &summary.clients[index] {
                let at_s = asked.sample_us as f64 / 1e6;
                let case = Case {
                    client: timeline.clients[index].at(at_s),
                    endpoint: client.endpoint,
                    policy: asked.policy,
                    last_mile_us: (client.last_mile.delay_ms + client.last_mile.jitter_ms) * 1e3,
                    at_s,
                };
                let last_mile = case.last_mile_us.to_bits();
                let key = (case.client, case.endpoint, case.policy, last_mile, client.story, asked.period);
                let demand =
                    demands.entry(key).or_insert(Demand { case, story: client.story, offered: 0.0, clients: 0.0 });
                demand.offered += asked.tally.offered as f64;
                demand.clients += 1.0;
            }
        }
        let sites = Sites::new(Links::new(&world.settings)?, &timeline);
        let places = timeline.endpoints.iter().flat_map(|endpoint| endpoint.values());
        let bureaus = places.map(|place| (place, End::new(&sites, place))).collect();
        Ok(Self { world, timeline, sites, bureaus, demands: demands.into_values().collect() })
    }

    /// By kind of policy: never-once, never-twice, and both.
    pub fn provable(&self) -> [Provable; 3] {
        let of_kind = |once: bool, twice: bool| {
            let weight = |demand: &Demand| {
                let policy = demand.case.policy;
                if policy.never.is_empty() != once && policy.never_twice == twice { demand.offered } else { 0.0 }
            };
            let found = self.survey(weight, SAMPLE / 2, |case, searches| {
                let live = Live::new(self.world, &self.timeline, &self.sites, case.at_s);
                let staged = searches.iter().any(|search| search.is_provable_in_stages(&live));
                [searches.iter().any(Search::is_provable), staged]
            });
            let sum = |rule: usize| found.iter().filter(|found| found.1[rule]).fold(0.0, |sum, found| sum + found.0);
            Provable { whole: sum(0), staged: sum(1) }
        };
        [of_kind(true, false), of_kind(false, true), of_kind(true, true)]
    }

    /// Of circuits with a volunteer at each end, the share that would have a hostile one at both, if each were drawn by
    /// true capacity from the volunteers eligible for it.
    pub fn hostile_share_predicted(&self) -> Option<f64> {
        let hostile = self.world.hostile_relays();
        let midway_s = self.world.settings.duration_s / 2.0;
        let predict = |_: &Case, searches: &[Search]| {
            let eligible = searches[0].eligible();
            let share = |end: usize| {
                let fits = |site: usize| eligible[site][end];
                let theirs = self.capacity(midway_s, |relay, site| hostile[relay] && fits(site));
                ratio(theirs, self.capacity(midway_s, |relay, site| !self.world.relays[relay].landmark && fits(site)))
            };
            Some(share(0)? * share(1)?)
        };
        let found = self.survey(|demand| demand.clients, ELIGIBILITY_SAMPLE, predict);
        let known = || found.iter().filter_map(|&(weight, share)| Some((weight, share?)));
        ratio(known().map(|(weight, share)| weight * share).sum(), known().map(|(weight, _)| weight).sum())
    }

    /// For each second, the round trips that the live relays eligible for most of the story have packets for. A far
    /// relay that a lucky link opens to a few clients could not carry the rest.
    pub fn story_carry_per_s(&self, seconds: usize) -> Vec<f64> {
        let found = self.survey(
            |demand| f64::from(demand.story) * demand.offered,
            ELIGIBILITY_SAMPLE,
            |_, searches| searches[0].eligible(),
        );
        let total: f64 = found.iter().map(|(weight, _)| weight).sum();
        let served = |site: usize| found.iter().filter(move |(_, eligible)| eligible[site] != [false; 2]);
        let fits = |site| served(site).map(|(weight, _)| weight).sum::<f64>() > total / 2.0;
        let eligible: Vec<_> = (0..self.sites.places.len()).map(fits).collect();
        let carry = |second| self.capacity(second as f64 + 0.5, |_, site| eligible[site]) / PACKETS_PER_ROUND_TRIP;
        (0..seconds).map(carry).collect()
    }

    /// The packets a second of the live relays that `counts` picks, by their number and their site's.
    fn capacity(&self, at_s: f64, counts: impl Fn(usize, usize) -> bool) -> f64 {
        let states = self.timeline.relays.iter().map(|relay| relay.at(at_s)).enumerate();
        let picked = states.filter(|(relay, state)| state.is_live() && counts(*relay, self.sites.number(state.place)));
        picked.map(|(relay, _)| f64::from(self.world.relays[relay].capacity)).sum()
    }

    /// Examines a sample of the demands, and returns each finding with the weight that it stands for. A case has a
    /// search for each bureau that will do, the nearest first.
    fn survey<T: Send>(
        &self,
        weight: impl Fn(&Demand) -> f64,
        size: usize,
        examine: impl Fn(&Case, &[Search]) -> T + Sync,
    ) -> Vec<(f64, T)> {
        let weighted = self.demands.iter().map(|demand| (weight(demand), demand.case));
        let cases =
            sample(weighted.filter(|(weight, _)| *weight > 0.0).collect(), size, draw([self.world.settings.seed]));
        let find = |(weight, case): (f64, Case)| {
            let all = self.timeline.endpoints.iter().enumerate();
            let wanted = all.filter(|(number, _)| case.endpoint.is_none_or(|endpoint| endpoint == *number));
            let mut places: Vec<_> = wanted.map(|(_, endpoint)| endpoint.at(case.at_s)).collect();
            places.sort_by_cached_key(|&place| case.client.distance_m(place) as u64);
            let client = End::new(&self.sites, case.client);
            let search = |place| Search::new(&self.sites, &self.timeline, &case, [&client, &self.bureaus[place]]);
            (weight, examine(&case, &places.iter().map(search).collect::<Vec<_>>()))
        };
        cases.into_par_iter().map(find).collect()
    }
}

/// Keeps every heavy case with its own weight, and the light ones at even steps of weight from `start`, in `0..1`.
/// Like cases are sorted together first, so that the steps spread over all kinds.
fn sample(mut cases: Vec<(f64, Case)>, size: usize, start: f64) -> Vec<(f64, Case)> {
    if cases.len() <= size {
        return cases;
    }
    let step = cases.iter().map(|(weight, _)| weight).sum::<f64>() / size as f64;
    cases.sort_by_cached_key(|(_, case)| (Vec::from(case.policy.never), case.endpoint, case.client.cell()));
    let mut carried = start * step;
    cases.retain_mut(|(weight, _)| {
        if *weight >= step {
            return true;
        }
        carried += std::mem::replace(weight, step);
        let taken = carried >= step;
        carried %= step;
        taken
    });
    cases
}
