//! P2: the two inequalities, from a receipt's own fields and the reference geometry.

use std::ops::Range;
use std::sync::Arc;

use alibi_atlas::Outline;
use alibi_world::{Countries, Country, Place};
use foldhash::HashMap;

use crate::{Disc, Fault, Receipt, Terms};

/// 0.69 c, rounded down.
pub(crate) const LEAST_SPEED_M_PER_S: u32 = 206_856_796;
pub(crate) const LEAST_MARGIN_PPM: u32 = 20_000;

/// How far a signal is taken to reach in a microsecond.
pub(crate) const fn reach_m_per_us(speed_m_per_s: u32, margin_ppm: u32) -> f64 {
    speed_m_per_s as f64 / 1e6 * (1.0 + margin_ppm as f64 / 1e6)
}

/// The distance from a place to each country, by the country's index.
pub(crate) fn gaps_m(place: Place) -> Vec<f64> {
    Country::all().map(|country| Outline::of(country).gap_m(place)).collect()
}

/// The countries and alliances that could carry both outer legs first, as distances from client and endpoint. One
/// that lies farther from both than another does is left out.
pub(crate) struct Frontier(Vec<(f64, f64)>);

impl Frontier {
    pub fn new(client: &[f64], endpoint: &[f64], alliances: &[Countries]) -> Self {
        let nearest = |gaps: &[f64], allies: Countries| {
            allies.iter().map(|country| gaps[country.index()]).fold(f64::INFINITY, f64::min)
        };
        let allied = alliances.iter().map(|&allies| (nearest(client, allies), nearest(endpoint, allies)));
        let mut pairs: Vec<_> = client.iter().copied().zip(endpoint.iter().copied()).chain(allied).collect();
        pairs.sort_by(|a, b| a.0.total_cmp(&b.0));
        pairs.dedup_by(|later, kept| later.1 >= kept.1);
        Self(pairs)
    }

    /// The pairs of distances, from client and endpoint, that the legs may stay under. Any one pair will do.
    pub fn choices(&self) -> impl Iterator<Item = [f64; 2]> {
        let from_client = self.0.iter().map(|pair| pair.0).chain([f64::INFINITY]);
        let from_endpoint = [f64::INFINITY].into_iter().chain(self.0.iter().map(|pair| pair.1));
        from_client.zip(from_endpoint).map(<[f64; 2]>::from)
    }

    /// Whether nothing lies within both of these distances.
    pub fn allows(&self, from_client_m: f64, from_endpoint_m: f64) -> bool {
        self.0.iter().all(|&(client, endpoint)| from_client_m < client || from_endpoint_m < endpoint)
    }
}

/// What a circuit's times must stay under.
pub(crate) struct Limits {
    /// Infinite if no country is forbidden.
    bound_m: f64,
    stage_bounds_m: Vec<f64>,
    frontier: Option<Arc<Frontier>>,
}

/// Works out limits, remembering the geometry that circuits share.
#[derive(Default)]
pub(crate) struct Reference {
    extras: HashMap<(Place, Country, Place), f64>,
    gaps: HashMap<Place, Vec<f64>>,
    frontiers: HashMap<(Place, Place, Vec<Countries>), Arc<Frontier>>,
}

impl Reference {
    pub fn limits(&mut self, terms: &Terms) -> Limits {
        Limits {
            bound_m: self.bound_m(terms, 0..4),
            stage_bounds_m: terms.stages().map(|legs| self.bound_m(terms, legs)).collect(),
            frontier: terms.policy.never_twice.then(|| self.frontier(terms)),
        }
    }

    /// Straight one way and by the least detour the other, less what the waypoints' radii could hide.
    fn bound_m(&mut self, terms: &Terms, legs: Range<usize>) -> f64 {
        let [entry, middle, exit] = terms.landmarks;
        let nodes = [Some(terms.client), entry, middle, exit, Some(terms.endpoint)];
        let waypoints: Vec<_> = nodes[legs.start..=legs.end].iter().flatten().collect();
        let (mut straight, mut extra) = (0.0, f64::INFINITY);
        for pair in waypoints.windows(2) {
            let (a, b) = (pair[0].centre, pair[1].centre);
            let direct = a.distance_m(b);
            straight += direct - f64::from(pair[0].radius_m) - f64::from(pair[1].radius_m);
            for country in terms.policy.never.iter() {
                let known = self.extras.entry((a, country, b));
                extra = extra.min(*known.or_insert_with(|| Outline::of(country).detour_m(a, b) - direct));
            }
        }
        2.0 * straight + extra
    }

    fn frontier(&mut self, terms: &Terms) -> Arc<Frontier> {
        let (client, endpoint) = (terms.client.centre, terms.endpoint.centre);
        let known = self.frontiers.entry((client, endpoint, terms.alliances.clone())).or_insert_with(|| {
            for place in [client, endpoint] {
                self.gaps.entry(place).or_insert_with(|| gaps_m(place));
            }
            Arc::new(Frontier::new(&self.gaps[&client], &self.gaps[&endpoint], &terms.alliances))
        });
        known.clone()
    }
}

impl Limits {
    /// What a Proved receipt's own numbers show.
    pub fn faults(&self, receipt: &Receipt) -> impl Iterator<Item = Fault> + use<> {
        let terms = receipt.terms;
        let per_us = reach_m_per_us(terms.speed_m_per_s, terms.margin_ppm);
        let reach = |time_us: Option<u32>| time_us.map_or(f64::INFINITY, |time_us| f64::from(time_us) * per_us);
        let leg = |time_us, end: Disc| reach(time_us) / 2.0 + f64::from(end.radius_m);
        let (entry, exit) = (leg(receipt.entry_rtt_us, terms.client), leg(receipt.exit_rtt_us, terms.endpoint));
        let weak = terms.speed_m_per_s < LEAST_SPEED_M_PER_S || terms.margin_ppm < LEAST_MARGIN_PPM;
        let times = receipt.stage_rtt_us;
        let matched = times.is_empty() || times.len() == self.stage_bounds_m.len();
        let each = times.iter().zip(&self.stage_bounds_m).all(|(&time_us, &bound_m)| reach(Some(time_us)) < bound_m);
        // With two stages or more, the whole round trip's time has no limit of its own.
        let whole = times.len() > 1 && receipt.rtt_us.is_some() || reach(receipt.rtt_us) < self.bound_m;
        let once = !matched || each && whole;
        let twice = self.frontier.as_ref().is_none_or(|near| (entry + exit).is_finite() && near.allows(entry, exit));
        [
            (weak, Fault::WeakConstants),
            (!once, Fault::NeverOnceFails),
            (!twice, Fault::NeverTwiceFails),
            (!matched, Fault::StagesMismatch),
        ]
        .into_iter()
        .filter_map(|(found, fault)| found.then_some(fault))
    }
}
