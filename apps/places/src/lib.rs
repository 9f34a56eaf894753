//! Places and policies as people type them: city and country names, groups such as `five-eyes`, and GeoJSON areas.
//!
//! A name is either understood in exactly one way or refused with the cause. Nothing here enters a verdict.

mod cities;
mod coordinates;
mod countries;
mod cover;
mod geojson;
mod location;
mod outline;
mod policy;
mod surroundings;

pub use cities::{City, cities};
pub use countries::{country_name, parse_countries};
pub use location::{Location, locate, nearest_town};
pub use policy::{PolicyText, describe, describe_area};

/// A name without its case, accents, punctuation or spacing, so that `Côte d'Ivoire` is `cote divoire`.
fn fold(name: &str) -> String {
    let plain = deunicode::deunicode(name).to_lowercase().replace('&', " and ");
    let words = plain.split([' ', '\t', '-', '_', '.', '\'', '`', ',', '(', ')']).filter(|&word| word != "the");
    words.map(|word| if word == "st" { "saint" } else { word }).collect()
}
