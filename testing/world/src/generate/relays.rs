//! Volunteers' relays: crowded into a few hosting cities as Tor's are, very uneven in capacity, and some hostile.

use std::path::Path;

use alibi_atlas::{Outline, cities, countries_at};
use rand::seq::{IndexedRandom, SliceRandom};
use strum::IntoEnumIterator;

use super::builder::{Builder, Urn, cities_of, countries};
use crate::table::{self, Tabular};
use crate::{Action, Behaviour, Countries, Country, Place, Relay, WorldError};

const AT_FULL_SCALE: f64 = 6_000.0;
const FEWEST: usize = 12;
/// Above full scale the count grows as this power, to 18,000 at ten times, and capacity makes up the rest.
const GROWTH: f64 = 0.48;
const MEDIAN_CAPACITY: f64 = 8_000.0;
const CAPACITY_LIMITS: (f64, f64) = (500.0, 120_000.0);
/// Percentiles, and packets a second at each: the shape of Tor's relay weights, of which many are tiny.
const TOR_LIKE_CAPACITIES: [(f64, f64); 13] = [
    (0.0, 1.0),
    (2.0, 1.0),
    (5.0, 36.0),
    (10.0, 320.0),
    (20.0, 1_600.0),
    (30.0, 3_500.0),
    (50.0, 8_500.0),
    (70.0, 20_000.0),
    (90.0, 50_000.0),
    (95.0, 71_000.0),
    (99.0, 110_000.0),
    (99.9, 190_000.0),
    (100.0, 430_000.0),
];
/// Of each country's relays, the share in small towns, and the share whose operator runs several.
const IN_TOWNS: f64 = 0.08;
const IN_FAMILIES: f64 = 0.55;
const FAMILIES_PER_COUNTRY: u32 = 40;

/// Ninety countries, with roughly how many relays in a thousand each one has.
const SHARES: [(&str, f64); 13] = [
    ("US", 245.0),
    ("DE", 185.0),
    ("NL", 110.0),
    ("SE PL", 50.0),
    ("FR", 40.0),
    ("GB AT FI CA", 23.0),
    ("CH RU RO LU", 14.0),
    ("IT AU ES SG EE JP CZ UA BG", 8.0),
    ("MD HU DK NO AL HR LV ZA", 4.5),
    ("IS BE BR KR GR LT", 3.0),
    ("CL IE MY PT SK HK MX TH TW ID IL NZ TR VN", 1.2),
    ("AM KZ AE CR RS SI IN AR CO SC", 0.5),
    ("AO BA BD CY IR MK EC KG MA MT NG PE PH UZ KE GE GH EG TN SN PA UY DO LK NP PK MN MU TZ", 0.1),
];

/// Cities with more hosting than their size suggests, the most first.
const HUBS: [&str; 10] = [
    "Frankfurt am Main",
    "Nuremberg",
    "Amsterdam",
    "Washington",
    "New York City",
    "Dallas",
    "Paris",
    "Strasbourg",
    "Milan",
    "Montréal",
];

/// A row of a table such as Tor publishes. Its bandwidth is taken for packets a second.
#[derive(Clone, Copy)]
pub(super) struct RealRelay(Place, f64);

impl Tabular for RealRelay {
    const COLUMNS: &str = "lat,lon,bandwidth";
    const REQUIRED: usize = 3;
    const ALLOWS_OTHERS: bool = true;
}

impl RealRelay {
    pub fn read(path: &Path) -> Result<Vec<Self>, WorldError> {
        let all = table::read(path, |row| Ok(Self(row.place()?, row.needed("bandwidth", 0.0..=1e9)?)))?;
        if all.is_empty() { Err(WorldError::in_file(path, "it lists no relay")) } else { Ok(all) }
    }
}

impl Builder {
    pub fn add_relays(&mut self) {
        self.add_relays_with(|builder| {
            (MEDIAN_CAPACITY * builder.spread(1.2)).clamp(CAPACITY_LIMITS.0, CAPACITY_LIMITS.1)
        });
    }

    /// A capacity from [`TOR_LIKE_CAPACITIES`], on a logarithmic scale between its percentiles.
    pub fn tor_like_capacity(&mut self) -> f64 {
        let percentile = self.between(0.0..100.0);
        let above = TOR_LIKE_CAPACITIES.partition_point(|known| known.0 <= percentile);
        let [(from, least), (to, most)] = [above - 1, above].map(|index| TOR_LIKE_CAPACITIES[index]);
        least * (most / least).powf((percentile - from) / (to - from))
    }

    pub fn add_relays_with(&mut self, draw_capacity: fn(&mut Self) -> f64) {
        let growth = if self.scale > 1.0 { self.scale.powf(GROWTH) } else { self.scale };
        let count = ((AT_FULL_SCALE * growth).round() as usize).max(FEWEST);
        let listed = SHARES.iter().flat_map(|(codes, share)| countries(codes).iter().map(|country| (country, *share)));
        let hosts: Vec<_> = listed.map(|(country, share)| (country, hosting_cities(country), share)).collect();
        let by_share = Urn::new(hosts.iter().map(|host| (host, host.2)));
        let families = Urn::zipf(0..FAMILIES_PER_COUNTRY, 1.0);
        for index in 0..count {
            // A large network has a relay in every one of the countries.
            let everywhere = hosts.get(index).filter(|_| count >= 30 * hosts.len());
            let (country, cities, _) = everywhere.unwrap_or_else(|| by_share.draw(self));
            let city = *cities.draw(self);
            let town = self.chance(IN_TOWNS).then(|| self.near(city, 15.0..150.0));
            let place = town.filter(|&town| Outline::of(*country).holds(town)).unwrap_or(city);
            let (country, place, capacity) = match self.real_relays.choose(&mut self.rng) {
                Some(&RealRelay(at, bandwidth)) => (countries_at(at).iter().next().unwrap_or(*country), at, bandwidth),
                None => (*country, place, draw_capacity(self)),
            };
            let family = self.chance(IN_FAMILIES).then(|| format!("{country}-{}", families.draw(self)).to_lowercase());
            let relay = self.add_relay(place, capacity * (self.scale / growth));
            if let Some(family) = family {
                self.world.relays[relay].operator = family;
            }
        }
    }

    pub fn add_relay(&mut self, place: Place, capacity: f64) -> usize {
        let index = self.world.relays.len();
        self.world.relays.push(Relay::new(format!("r{index}"), place).with_capacity(capacity.max(1.0) as u32));
        index
    }

    /// Turns a share of the relays hostile, each in one way. Those that move in secret go into `lairs`.
    pub fn make_hostile(&mut self, share: f64, lairs: Countries) {
        let mut order: Vec<_> = (0..self.world.relays.len()).collect();
        order.shuffle(&mut self.rng);
        let count = (order.len() as f64 * share).round() as usize;
        let behaviours: Vec<_> = Behaviour::iter().collect();
        for (turn, &relay) in order.iter().take(count).enumerate() {
            let mut row = self.world.relays[relay].clone();
            match turn % 10 {
                0 => row.added_delay_ms = self.between(0.5..30.0),
                // Stands in a forbidden country, and claims the place that it was drawn for.
                1 => row.place = self.city_in(lairs),
                2 | 7 | 9 => {
                    row.behaviours = vec![self.one_of(&behaviours)];
                    row.behaviour_share = self.one_of(&[0.2, 0.5, 1.0]);
                }
                3 => {
                    let (at_s, lair) = (self.any_time(), self.city_in(lairs));
                    self.at(at_s, Action::Sneak { relay, to: lair });
                    // Half come back before a survey is likely to notice.
                    if self.chance(0.5) {
                        self.at(at_s + 1.0, Action::Sneak { relay, to: row.place });
                    }
                }
                // A small lie, which timings can hardly contradict.
                4 => row.claimed = self.near(row.place, 50.0..400.0),
                5 => {
                    let (at_s, lair) = (self.any_time(), self.city_in(lairs));
                    self.at(at_s, Action::Twin { relay, at: lair });
                }
                6 => row.claimed_capacity = row.capacity.saturating_mul(self.one_of(&[10, 100, 1000])),
                _ => row.claimed = self.one_of(&cities().iter().take(500).collect::<Vec<_>>()).place,
            }
            self.world.relays[relay] = row;
        }
    }

    /// Every hostile relay also moves delay about.
    pub fn shift_delays(&mut self) {
        let hostile = self.world.hostile_relays();
        let relays = self.world.relays.iter_mut().zip(hostile).filter(|(_, hostile)| *hostile);
        relays.for_each(|(relay, _)| relay.behaviours.push(Behaviour::ShiftDelay));
    }

    /// Each hour this share of the relays is replaced by new ones, or moves. At least `fewest` do so in the run.
    pub fn churn(&mut self, share_per_hour: f64, fewest: usize) {
        let mut live: Vec<_> = (0..self.world.relays.len()).collect();
        let places: Vec<_> = self.world.relays.iter().map(|relay| relay.place).collect();
        let expected = live.len() as f64 * share_per_hour * self.duration_s() / 3600.0;
        let mut times: Vec<_> = (0..(expected.round() as usize).max(fewest)).map(|_| self.any_time()).collect();
        times.sort_by(f64::total_cmp);
        for at_s in times {
            let slot = self.between(0.0..live.len() as f64) as usize;
            let (relay, place) = (live[slot], self.one_of(&places));
            if self.chance(0.25) {
                self.at(at_s, Action::Move { relay, to: place });
                continue;
            }
            self.at(at_s, Action::Leave { relay });
            live[slot] = self.add_relay(place, self.world.relays[relay].capacity.into());
            self.world.relays[live[slot]].starts_up = false;
            self.at(at_s, Action::Join { relay: live[slot] });
        }
    }

    /// The relays that are up from start to end, and honest.
    pub fn reliable_relays(&self) -> Vec<usize> {
        let mut reliable: Vec<_> = self.world.hostile_relays().into_iter().map(|hostile| !hostile).collect();
        for event in &self.world.events {
            if let Action::Leave { relay } | Action::Move { relay, .. } | Action::Join { relay } = event.action {
                reliable[relay] = false;
            }
        }
        (0..reliable.len()).filter(|&relay| reliable[relay]).collect()
    }
}

fn hosting_cities(country: Country) -> Urn<Place> {
    let mut cities: Vec<_> = cities_of(country).collect();
    cities.sort_by_key(|city| HUBS.iter().position(|hub| *hub == city.name).unwrap_or(HUBS.len()));
    Urn::zipf(cities.into_iter().map(|city| city.place), 1.3)
}
