//! The places where relays stand, and what each way between two of them costs and proves.
//!
//! Never-once holds when `reach(rtt) < 2 × straight + extra`, where `extra` is the least that a detour adds to any
//! leg. Charge each leg its *cost*, `reach(its rtt) − 2 × its length`, and it holds when the four costs together are
//! less than every leg's extra.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use alibi_atlas::Outline;
use alibi_world::{Countries, Country, Links, Place};
use foldhash::{HashMap, HashSet};

use crate::inequality::{LEAST_MARGIN_PPM, LEAST_SPEED_M_PER_S, gaps_m, reach_m_per_us};
use crate::timeline::Timeline;

pub(super) const REACH_M_PER_US: f64 = reach_m_per_us(LEAST_SPEED_M_PER_S, LEAST_MARGIN_PPM);
/// Every region takes in this much around its country.
pub(super) const BUFFER_M: f64 = 30_000.0;
const SEARCH_SLACK_M: f64 = 2_000.0;
/// With more places than this, neighbours on an ever coarser grid are treated as standing together.
const MOST_SITES: usize = 2_500;
const FINEST_GRID_DEGREES: f64 = 1e-6;
const UNKNOWN: u32 = u32::MAX;

/// A leg with queues empty and jitter at its mean.
#[derive(Debug, Clone, Copy)]
pub(super) struct Leg {
    pub rtt_us: f64,
    pub cost_m: f64,
}

pub(super) struct Sites {
    links: Links,
    pub places: Vec<Place>,
    numbers: HashMap<Place, usize>,
    inner: Vec<OnceLock<Inner>>,
    countries: Vec<OnceLock<CountryTable>>,
    gaps_m: Vec<OnceLock<Vec<f64>>>,
}

/// The legs from one site to each site.
pub(super) struct Inner {
    pub rtts_us: Vec<f32>,
    pub costs_m: Vec<f32>,
}

struct CountryTable {
    gaps_m: Vec<f64>,
    /// The bits of an `f32` for each earlier site, filled in as they are needed.
    extras: Vec<OnceLock<Vec<AtomicU32>>>,
}

impl Sites {
    pub fn new(links: Links, timeline: &Timeline) -> Self {
        let all = || timeline.relays.iter().flat_map(|relay| relay.values()).map(|state| state.place);
        let cell = |place: Place, size: f64| ((place.lat / size).floor() as i64, (place.lon / size).floor() as i64);
        let mut size = FINEST_GRID_DEGREES;
        while all().map(|place| cell(place, size)).collect::<HashSet<_>>().len() > MOST_SITES {
            size *= 2.0;
        }
        let (mut places, mut cells) = (Vec::new(), HashMap::default());
        let number = |place| {
            let known = cells.entry(cell(place, size)).or_insert_with(|| {
                places.push(place);
                places.len() - 1
            });
            (place, *known)
        };
        let numbers = all().map(number).collect();
        let (inner, gaps_m) = (unset(places.len()), unset(places.len()));
        Self { links, numbers, inner, countries: unset(Country::all().count()), gaps_m, places }
    }

    /// The site of a place where some relay stands at some time.
    pub fn number(&self, place: Place) -> usize {
        self.numbers[&place]
    }

    /// The leg from a place to each site.
    pub fn legs(&self, from: Place) -> Vec<Leg> {
        let leg = |&to: &Place| {
            let distance_m = from.distance_m(to);
            let ways = [self.links.over(from, to, distance_m), self.links.over(to, from, distance_m)];
            let rtt_us = ways.iter().map(|link| link.delay_us + link.jitter_us).sum::<f64>();
            Leg { rtt_us, cost_m: rtt_us * REACH_M_PER_US - 2.0 * distance_m }
        };
        self.places.iter().map(leg).collect()
    }

    pub fn inner(&self, site: usize) -> &Inner {
        self.inner[site].get_or_init(|| {
            let legs = self.legs(self.places[site]);
            let (rtts_us, costs_m) = legs.iter().map(|leg| (leg.rtt_us as f32, leg.cost_m as f32)).unzip();
            Inner { rtts_us, costs_m }
        })
    }

    /// The distance from a site to each country's bare outline.
    pub fn gaps_m(&self, site: usize) -> &[f64] {
        self.gaps_m[site].get_or_init(|| gaps_m(self.places[site]))
    }

    fn table(&self, country: Country) -> &CountryTable {
        self.countries[country.index()].get_or_init(|| CountryTable {
            gaps_m: self.places.iter().map(|&place| Outline::of(country).gap_m(place) - BUFFER_M).collect(),
            extras: unset(self.places.len()),
        })
    }

    /// The distance from a site to a region set, negative inside it.
    pub fn gap_m(&self, never: Countries, site: usize) -> f64 {
        never.iter().map(|country| self.table(country).gaps_m[site]).fold(f64::INFINITY, f64::min)
    }

    /// What a detour adds to the leg between two sites outside the region set.
    pub fn extra_m(&self, never: Countries, a: usize, b: usize) -> f64 {
        let (a, b) = (a.max(b), a.min(b));
        let extra = |country| {
            let row = self.table(country).extras[a].get_or_init(|| (0..=a).map(|_| AtomicU32::new(UNKNOWN)).collect());
            if row[b].load(Relaxed) == UNKNOWN {
                row[b].store((extra_m(country, self.places[a], self.places[b]) as f32).to_bits(), Relaxed);
            }
            f64::from(f32::from_bits(row[b].load(Relaxed)))
        };
        never.iter().map(extra).fold(f64::INFINITY, f64::min)
    }
}

/// What a detour to a country's region adds to the leg between two places outside it.
pub(super) fn extra_m(country: Country, a: Place, b: Place) -> f64 {
    Outline::of(country).rough_extra_m(a, b, BUFFER_M, SEARCH_SLACK_M)
}

pub(super) fn unset<T>(count: usize) -> Vec<OnceLock<T>> {
    (0..count).map(|_| OnceLock::new()).collect()
}
