//! A position, typed as coordinates or as a city.

use std::f64::consts::PI;

use alibi_base::BadInput;
use alibi_proof::{Disc, Point};

use crate::countries::look_up;
use crate::{City, cities, coordinates, fold};

const LONGEST_TEXT: usize = 200;
const MOST_SUGGESTIONS: usize = 5;
/// A sprawling city's density, so that a city's disc takes in its suburbs.
const PEOPLE_PER_SQUARE_KM: f64 = 1_000.0;

/// Where someone says that they are.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Location {
    /// The coordinates as typed, or the city's centre.
    pub point: Point,
    /// What a client should declare: the coarse disc around coordinates, or one around the whole city.
    pub disc: Disc,
    /// What was understood, to show back to the person.
    pub name: String,
}

/// Reads `52.52,13.40`, `Berlin`, `Paris, FR` or `Portland, OR, US`.
///
/// A wrong position could be Proved from inside a forbidden region, so a name that two towns share is never guessed.
pub fn locate(text: &str) -> Result<Location, BadInput> {
    let text = text.trim();
    if text.len() > LONGEST_TEXT {
        return Err(BadInput(format!("a place may have {LONGEST_TEXT} bytes, not {}", text.len())));
    }
    match coordinates::parse(text) {
        Ok(point) => return Ok(Location { point, disc: Disc::coarse(point), name: point.to_string() }),
        Err(why) if !text.contains(char::is_alphabetic) => return Err(why),
        Err(_) => {}
    }
    let found = matches(text);
    // Armenia is also a town in Colombia, and Usa one in Japan.
    if let Ok(countries) = look_up(text)
        && !found.iter().any(|city| countries.contains(&city.country) && fold(city.name) == fold(text))
    {
        return Err(BadInput(format!("{text:?} is a whole country; write CITY, COUNTRY or LAT,LON{}", hint(&found))));
    }
    match found[..] {
        [] => Err(BadInput(format!(
            "{text:?} is not a known city; write CITY, COUNTRY or LAT,LON such as 52.52,13.40{}",
            hint(&matches(text.split(',').next().unwrap_or_default()))
        ))),
        [city] => {
            let extent_m = (f64::from(city.population) / PEOPLE_PER_SQUARE_KM / PI).sqrt() * 1000.0;
            let disc = Disc::new(city.point, Disc::COARSE_RADIUS_M.max(extent_m as u32));
            Ok(Location { point: city.point, disc, name: format!("{}, {}", city.name, city.country) })
        }
        ref several => {
            Err(BadInput(format!("{} places are called {text:?}: write {}", several.len(), choices(several))))
        }
    }
}

fn hint(namesakes: &[&City]) -> String {
    if namesakes.is_empty() { String::new() } else { format!("; of that name there is {}", choices(namesakes)) }
}

fn choices(cities: &[&City]) -> String {
    cities.iter().take(MOST_SUGGESTIONS).map(|city| spell(city)).collect::<Vec<_>>().join(" or ")
}

/// Where coordinates are, in words, so that swapped ones or a lost sign stand out.
pub fn nearest_town(point: Point) -> String {
    let away_m = |city: &City| city.point.approx_distance_m(point) as u64;
    let city = cities().iter().min_by_key(|city| away_m(city)).expect("the table has cities");
    format!("{} km from {}, {}", away_m(city) / 1000, city.name, city.country)
}

/// The cities of this name, or else those also known by it, within each country or province that follows a comma.
fn matches(text: &str) -> Vec<&'static City> {
    let mut parts = text.split(',').map(str::trim);
    let name = fold(parts.next().unwrap_or_default());
    let within: Vec<_> = parts.map(|part| (part, look_up(part).unwrap_or_default())).collect();
    let candidates = || {
        cities().iter().filter(|city| {
            within
                .iter()
                .all(|(part, countries)| countries.contains(&city.country) || part.eq_ignore_ascii_case(city.province))
        })
    };
    let named: Vec<_> = candidates().filter(|city| fold(city.name) == name).collect();
    // A large city's other name competes with a smaller town's own: `Bombay` or `Cologne` must not mean a village.
    let largest = named.first().map_or(0, |city| city.population);
    let also = |city: &&City| city.population > largest && city.other_names.iter().any(|other| fold(other) == name);
    candidates().filter(also).chain(named).collect()
}

/// The shortest way to write a city that means no other. `Richmond, CA` is both in Canada and in California.
fn spell(city: &City) -> String {
    let City { name, province, country, point, population, .. } = city;
    let (short, long) = (format!("{name}, {country}"), format!("{name}, {province}, {country}"));
    if matches(&short) == [city] {
        format!("\"{short}\"")
    } else if matches(&long) == [city] {
        format!("\"{long}\" (at {point})")
    } else {
        format!("{point} (population {population})")
    }
}
