//! Places and policies as people type them: city and country names, groups such as `five-eyes`, and GeoJSON areas.
//!
//! A name is either understood in exactly one way or refused with the cause. Nothing here enters a verdict.

mod cities;
mod coordinates;
mod countries;
mod cover;
mod enclosure;
mod geojson;
mod lists;
mod location;
mod namesakes;
mod outline;
mod plane;
mod policy;
mod surroundings;

use unicode_normalization::char::is_combining_mark;

pub use cities::{City, cities, villages};
pub use countries::{countries, country_name, possible_meanings};
pub use lists::parse_countries;
pub use location::{Location, locate, nearest_town};
pub use policy::{PolicyText, describe, describe_area};

/// A name without its case, accents, punctuation or spacing, so that `Côte d'Ivoire` is `cotedivoire`.
fn fold(name: &str) -> String {
    words(name).concat()
}

/// The words of a name, without case or accents. Each keeps its script, since `舞鶴` in Latin letters is another town.
fn words(name: &str) -> Vec<String> {
    let mut plain = String::with_capacity(name.len());
    for c in alibi_text::fold(name).chars() {
        match c {
            '&' => plain.push_str(" and "),
            _ if c.is_ascii() || is_of_another_script(c) => plain.push(c),
            _ => plain.push_str(deunicode::deunicode_char(c).unwrap_or("?")),
        }
    }
    let words = plain
        .split([' ', '\t', '-', '_', '.', '\'', '`', '"', ',', '(', ')'])
        .filter(|word| !["", "the"].contains(word));
    words.map(|word| if word == "st" { "saint".into() } else { word.to_ascii_lowercase() }).collect()
}

/// Whether it is a letter that is not Latin, or a mark on one.
fn is_of_another_script(c: char) -> bool {
    c >= '\u{370}' && !('\u{1e00}'..='\u{1eff}').contains(&c) && (c.is_alphanumeric() || is_combining_mark(c))
}
