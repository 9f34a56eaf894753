//! The embedded gazetteer: towns of about 15,000 people or more, from GeoNames (CC BY 4.0).

use std::collections::HashMap;
use std::sync::LazyLock;

use alibi_proof::{Country, Point};

use crate::fold;

/// The gazetteer does not say which towns are a city's districts, so each one this near counts.
const FARTHEST_DISTRICT_M: f64 = 50_000.0;
const LEAST_WITH_DISTRICTS: u32 = 100_000;
const SAME_TOWN_M: f64 = 10_000.0;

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

impl City {
    /// Whether that place may be one of the city's districts, so that a name which fits both means the city.
    pub(crate) fn takes_in(&self, place: &City) -> bool {
        let most_m = if self.population >= LEAST_WITH_DISTRICTS { FARTHEST_DISTRICT_M } else { SAME_TOWN_M };
        place.country == self.country && place.point.approx_distance_m(self.point) <= most_m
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
