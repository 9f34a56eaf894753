//! P2: the two inequalities, from a receipt's own fields and the reference geometry.

use std::ops::RangeInclusive;
use std::sync::Arc;

use alibi_atlas::Outline;
use alibi_world::{Countries, Country, Place};
use foldhash::HashMap;

use crate::records::Stage;
use crate::{Disc, Fault, Receipt, Terms};

/// 0.69 c, rounded down.
pub(crate) const LEAST_SPEED_M_PER_S: u32 = 206_856_796;
pub(crate) const LEAST_MARGIN_PPM: u32 = 20_000;
/// How far a client may travel between the two cells of a timed pair.
pub(crate) const TRAVEL_M: f64 = 10_000.0;
const RELAYS: RangeInclusive<usize> = 3..=6;

/// How far a signal is taken to reach in a microsecond.
pub(crate) const fn reach_m_per_us(speed_m_per_s: u32, margin_ppm: u32) -> f64 {
    speed_m_per_s as f64 / 1e6 * (1.0 + margin_ppm as f64 / 1e6)
}

/// The distance from a place to each country, by the country's index.
pub(crate) fn gaps_m(place: Place) -> Vec<f64> {
    Country::all().map(|country| Outline::of(country).gap_m(place)).collect()
}

/// For each country and alliance, two lengths, of which one must not be reached for it to miss an outer leg. One that
/// lies farther on both sides than another does is left out.
pub(crate) struct Frontier(Vec<(f64, f64)>);

impl Frontier {
    /// The lengths are by country, on the client's side and on the endpoint's.
    pub fn new(client: &[f64], endpoint: &[f64], alliances: &[Countries]) -> Self {
        let nearest = |lengths: &[f64], allies: Countries| {
            allies.iter().map(|country| lengths[country.index()]).fold(f64::INFINITY, f64::min)
        };
        let allied = alliances.iter().map(|&allies| (nearest(client, allies), nearest(endpoint, allies)));
        let mut pairs: Vec<_> = client.iter().copied().zip(endpoint.iter().copied()).chain(allied).collect();
        pairs.sort_by(|a, b| a.0.total_cmp(&b.0));
        pairs.dedup_by(|later, kept| later.1 >= kept.1);
        Self(pairs)
    }

    /// Whether nothing lies within both of these lengths.
    pub fn allows(&self, client_m: f64, endpoint_m: f64) -> bool {
        self.0.iter().all(|&(client, endpoint)| client_m < client || endpoint_m < endpoint)
    }
}

/// What a circuit's times must stay under.
pub(crate) struct Limits {
    /// For each stage. Infinite if no country is forbidden.
    bounds_m: Vec<f64>,
    /// For the first stage and the last.
    frontier: Option<Arc<Frontier>>,
}

/// A stage's two ends.
type Ends = (Option<Disc>, Disc);

/// Works out limits, remembering the geometry that circuits share.
#[derive(Default)]
pub(crate) struct Reference {
    detours_m: HashMap<(Place, Country, Place), f64>,
    frontiers: HashMap<([Ends; 2], Vec<Countries>), Arc<Frontier>>,
}

impl Reference {
    pub fn limits(&mut self, terms: &Terms) -> Limits {
        let stages: Vec<Ends> = terms.stages().map(|Stage { near, far, .. }| (near, far)).collect();
        let least_m = |&ends: &Ends| {
            terms.policy.never.iter().map(|country| self.bound_m(ends, country)).fold(f64::INFINITY, f64::min)
        };
        let (bounds_m, outer) = (stages.iter().map(least_m).collect(), [stages[0], stages[stages.len() - 1]]);
        Limits { bounds_m, frontier: terms.policy.never_twice.then(|| self.frontier(outer, &terms.alliances)) }
    }

    /// The least that a stage's pair travels if it touches a country, less what the discs' radii could hide.
    fn bound_m(&mut self, (near, far): Ends, country: Country) -> f64 {
        let (a, b) = (near.unwrap_or(far).centre, far.centre);
        let detour_m = *self.detours_m.entry((a, country, b)).or_insert_with(|| Outline::of(country).detour_m(a, b));
        match near {
            // A loop through the first anchor, wherever she is.
            None => detour_m - 2.0 * f64::from(far.radius_m) - TRAVEL_M,
            // Straight one way and by the detour the other.
            Some(near) => a.distance_m(b) + detour_m - 2.0 * (f64::from(near.radius_m) + f64::from(far.radius_m)),
        }
    }

    fn frontier(&mut self, outer: [Ends; 2], alliances: &[Countries]) -> Arc<Frontier> {
        let key = (outer, alliances.to_vec());
        if !self.frontiers.contains_key(&key) {
            let [first, last] = outer.map(|ends| Vec::from_iter(Country::all().map(|it| self.bound_m(ends, it))));
            self.frontiers.insert(key.clone(), Arc::new(Frontier::new(&first, &last, alliances)));
        }
        self.frontiers[&key].clone()
    }
}

impl Limits {
    /// What a Proved receipt's own numbers show.
    pub fn faults(&self, receipt: &Receipt) -> impl Iterator<Item = Fault> + use<> {
        let (terms, times_us) = (receipt.terms, receipt.stage_rtt_us);
        let reach_m = |time_us: u32| f64::from(time_us) * reach_m_per_us(terms.speed_m_per_s, terms.margin_ppm);
        let weak = terms.speed_m_per_s < LEAST_SPEED_M_PER_S || terms.margin_ppm < LEAST_MARGIN_PPM;
        let misshapen = !RELAYS.contains(&terms.landmarks.len()) || terms.landmarks[0].is_some();
        let matched = times_us.len() == self.bounds_m.len() && receipt.rtt_us.is_some();
        let once = || times_us.iter().zip(&self.bounds_m).all(|(&time_us, &bound_m)| reach_m(time_us) < bound_m);
        let twice = |near: &Arc<Frontier>| near.allows(reach_m(times_us[0]), reach_m(times_us[times_us.len() - 1]));
        [
            (weak, Fault::WeakConstants),
            (misshapen, Fault::Misshapen),
            (matched && !once(), Fault::NeverOnceFails),
            (matched && !self.frontier.as_ref().is_none_or(twice), Fault::NeverTwiceFails),
            (!matched, Fault::StagesMismatch),
        ]
        .into_iter()
        .filter_map(|(found, fault)| found.then_some(fault))
    }
}
