//! The embedded gazetteer: towns of about 15,000 people or more, from GeoNames (CC BY 4.0).

use std::collections::HashMap;
use std::f64::consts::PI;
use std::sync::LazyLock;

use alibi_proof::{Country, Disc, Point};

use crate::fold;

/// A sprawling city's density, so that a city's disc takes in its suburbs.
const PEOPLE_PER_SQUARE_KM: f64 = 1_000.0;
/// The gazetteer does not say which towns are a city's districts, so each smaller one of its province this near counts.
const FARTHEST_DISTRICT_M: f64 = 50_000.0;
const LEAST_WITH_DISTRICTS: u32 = 100_000;
/// How far a district reaches from its own centre.
const DISTRICT_M: f64 = 5_000.0;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct City {
    pub name: &'static str,
    pub country: Country,
    /// GeoNames' code for the state or province, such as `TX`.
    pub province: &'static str,
    pub point: Point,
    pub population: u32,
    pub other_names: Vec<&'static str>,
}

/// Every city, the most populous first.
pub fn cities() -> &'static [City] {
    static CITIES: LazyLock<Vec<City>> = LazyLock::new(|| table(include_str!("../data/cities.tsv")));
    &CITIES
}

/// The smaller places, of about 500 people or more, that share a name with a city.
pub fn villages() -> &'static [City] {
    static VILLAGES: LazyLock<Vec<City>> = LazyLock::new(|| table(include_str!("../data/villages.tsv")));
    &VILLAGES
}

/// A country, and its code for a state or province.
pub(crate) type Province = (Country, &'static str);

/// The states and provinces of this name.
pub(crate) fn provinces(name: &str) -> &'static [Province] {
    static NAMED: LazyLock<HashMap<String, Vec<Province>>> = LazyLock::new(|| {
        let mut named: HashMap<_, Vec<_>> = HashMap::new();
        for row in include_str!("../data/provinces.tsv").lines() {
            let fields: Vec<&str> = row.split('\t').collect();
            named.entry(fold(fields[2])).or_default().push((fields[0].parse().expect("a code"), fields[1]));
        }
        named
    });
    NAMED.get(&fold(name)).map_or(&[], Vec::as_slice)
}

pub(crate) fn cities_in(province: Province) -> &'static [&'static City] {
    static WITHIN: LazyLock<HashMap<Province, Vec<&City>>> = LazyLock::new(|| {
        let mut within: HashMap<_, Vec<_>> = HashMap::new();
        cities().iter().for_each(|city| within.entry((city.country, city.province)).or_default().push(city));
        within
    });
    WITHIN.get(&province).map_or(&[], Vec::as_slice)
}

/// How far from this city lies the farthest town of a province or county of its name, which may be the city itself.
fn reach_m(city: &City) -> Option<f64> {
    static REACHES: LazyLock<HashMap<&str, Vec<(Point, f64)>>> = LazyLock::new(|| {
        let mut named: HashMap<_, Vec<_>> = HashMap::new();
        for row in include_str!("../data/reaches.tsv").lines() {
            let fields: Vec<&str> = row.split('\t').collect();
            let reach = (fields[0].parse().expect("a point"), fields[1].parse().expect("kilometres"));
            named.entry(fields[2]).or_default().push(reach);
        }
        named
    });
    REACHES.get(city.name)?.iter().find(|(point, _)| *point == city.point).map(|(_, km)| km * 1000.0)
}

impl City {
    /// A disc around all of the city.
    pub(crate) fn disc(&self) -> Disc {
        let sprawl_m = (f64::from(self.population) / PEOPLE_PER_SQUARE_KM / PI).sqrt() * 1000.0;
        let districts = cities_in((self.country, self.province))
            .iter()
            .filter(|town| self.population >= LEAST_WITH_DISTRICTS && town.population < self.population)
            .map(|town| town.point.approx_distance_m(self.point))
            .filter(|&away_m| away_m <= FARTHEST_DISTRICT_M);
        let extent_m = districts.chain(reach_m(self)).map(|away_m| away_m + DISTRICT_M).fold(sprawl_m, f64::max);
        Disc::new(self.point, Disc::COARSE_RADIUS_M.max(extent_m.ceil() as u32))
    }

    /// Whether the city's disc takes in that place too.
    pub(crate) fn takes_in(&self, place: &City) -> bool {
        place.country == self.country
            && place.point.approx_distance_m(self.point) + DISTRICT_M <= f64::from(self.disc().radius_m)
    }
}

fn table(rows: &'static str) -> Vec<City> {
    rows.lines().map(|row| parse(row).expect("an embedded row is whole")).collect()
}

fn parse(row: &'static str) -> Option<City> {
    let mut fields = row.split('\t');
    Some(City {
        name: fields.next()?,
        country: fields.next()?.parse().ok()?,
        province: fields.next()?,
        point: fields.next()?.parse().ok()?,
        population: fields.next()?.parse().ok()?,
        other_names: fields.collect(),
    })
}
