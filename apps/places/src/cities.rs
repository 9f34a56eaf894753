//! The embedded gazetteer: towns of about 15,000 people or more, from GeoNames (CC BY 4.0).

use std::sync::LazyLock;

use alibi_proof::{Country, Point};

use crate::fold;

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
    static CITIES: LazyLock<Vec<City>> = LazyLock::new(|| {
        include_str!("../data/cities.tsv").lines().map(|row| parse(row).expect("an embedded row is whole")).collect()
    });
    &CITIES
}

/// The codes of the states and provinces of this name, each with its country.
pub(crate) fn provinces(name: &str) -> Vec<(Country, &'static str)> {
    let name = fold(name);
    let named = |row: &'static str| match row.split('\t').collect::<Vec<_>>()[..] {
        [country, code, known] if fold(known) == name => Some((country.parse().ok()?, code)),
        _ => None,
    };
    include_str!("../data/provinces.tsv").lines().filter_map(named).collect()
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
