//! A position, typed as coordinates or as a city.

use alibi_base::BadInput;
use alibi_proof::Point;

use crate::countries::meaning;
use crate::namesakes::Namesakes;
use crate::{City, cities, coordinates, fold};

const LONGEST_TEXT: usize = 200;

/// Where someone says that they are.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Location {
    /// The coordinates as typed, or the city's centre.
    pub point: Point,
    /// What was understood, to show back to the person.
    pub name: String,
}

impl Location {
    /// Its name, and for bare coordinates the nearest town too.
    pub fn in_full(&self) -> String {
        let Self { name, point } = self;
        if *name == point.to_string() { format!("{name}, {}", nearest_town(*point)) } else { name.clone() }
    }
}

/// Reads `52.52,13.40`, `Lyon`, `Paris, FR` or `Portland, Oregon`.
///
/// `Berlin` is the city, and none of its far smaller namesakes. Any other name that two places share is never guessed.
pub fn locate(text: &str) -> Result<Location, BadInput> {
    let text = text.trim();
    if text.len() > LONGEST_TEXT {
        return Err(BadInput(format!("a place may have {LONGEST_TEXT} bytes, not {}", text.len())));
    }
    match coordinates::parse(text) {
        Ok(point) => return Ok(Location { point, name: point.to_string() }),
        Err(why) if !text.contains(char::is_alphabetic) || coordinates::is_uri(text) => return Err(why),
        Err(_) => {}
    }
    let cells = text.replace([';', '\t', '，', '、', '،'], ",");
    let (namesakes, around) = split(&cells);
    let found = namesakes.within(&around);
    // Armenia is also a town in Colombia, and Usa one in Japan.
    if let Some(countries) = meaning(text)
        && !matches!(found[..], [city] if countries.contains(&city.country) && fold(city.name) == fold(text))
    {
        let hint = namesakes.hint();
        return Err(BadInput(format!("{text:?} is a whole country; write CITY, COUNTRY or LAT,LON{hint}")));
    }
    match found[..] {
        [] => Err(BadInput(format!(
            "{text:?} is not a known city; write CITY, COUNTRY or LAT,LON such as 52.52,13.40{}",
            namesakes.hint()
        ))),
        [city] if let Some(country) = namesakes.far_province(city, &around) => Err(BadInput(format!(
            "{text:?} is both a province of {country} and a town elsewhere: name a town in the province, or write {}",
            namesakes.choices(&found)
        ))),
        [city] if namesakes.leaves_out_river(city) => {
            Err(BadInput(format!("{text:?} may be more than one town: write {} or LAT,LON", namesakes.choices(&found))))
        }
        [city] => Ok(Location { point: city.point, name: format!("{}, {}", city.name, city.country) }),
        ref several => {
            let choices = namesakes.choices(several);
            Err(BadInput(format!("{} places are called {text:?}: write {choices}", several.len())))
        }
    }
}

/// The towns that the text begins with, and what it says that they lie in. The longest name that is listed counts, so
/// the comma may be left out of `Paris, France`.
fn split(text: &str) -> (Namesakes, Vec<&str>) {
    let (first, rest) = text.split_once(',').map_or((text, None), |(first, rest)| (first, Some(rest.trim())));
    // A country's name may have a comma of its own.
    let mut around = match rest {
        Some(rest) if meaning(rest).is_none() => rest.split(',').map(str::trim).collect(),
        _ => Vec::from_iter(rest),
    };
    let whole = Namesakes::of(first);
    let mut shorter = first.trim().rmatch_indices(' ').map(|(at, _)| (Namesakes::of(&first[..at]), first[at..].trim()));
    if whole.is_empty()
        && meaning(first).is_none()
        && let Some((namesakes, after)) = shorter.find(|(namesakes, _)| namesakes.has_a_city())
    {
        around.push(after);
        return (namesakes, around);
    }
    (whole, around)
}

/// Where coordinates are, in words, so that swapped ones or a lost sign stand out.
pub fn nearest_town(point: Point) -> String {
    let away_m = |city: &City| city.point.approx_distance_m(point) as u64;
    let city = cities().iter().min_by_key(|city| away_m(city)).expect("the table has cities");
    format!("{} km from {}, {}", away_m(city) / 1000, city.name, city.country)
}
