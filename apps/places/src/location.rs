//! A position, typed as coordinates or as a city.

use std::f64::consts::PI;

use alibi_base::BadInput;
use alibi_proof::{Disc, Point};

use crate::countries::look_up;
use crate::surroundings::lies_in;
use crate::{City, cities, coordinates, fold};

const LONGEST_TEXT: usize = 200;
const MOST_SUGGESTIONS: usize = 5;
/// A sprawling city's density, so that a city's disc takes in its suburbs.
const PEOPLE_PER_SQUARE_KM: f64 = 1_000.0;
/// The error in coordinates that a coarse disc already allows for.
const SPARE_M: u32 = 5_000;
/// A namesake that lies this far inside a city's disc is a part of that city.
const DISTRICT_M: f64 = 5_000.0;
/// Nobody means North Canton by `Berlin`, its old name. But `Syracuse` may well mean Siracusa.
const FAR_SMALLER: u32 = 5;
/// The same for a short form, which people use far more: `Minsk` still does not mean Mińsk Mazowiecki.
const FAR_SMALLER_IF_SHORT: u32 = 20;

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

/// Reads `52.52,13.40`, `Berlin`, `Paris, FR` or `Portland, Oregon`.
///
/// A wrong position could be Proved from inside a forbidden region, so a name that two towns share is never guessed.
pub fn locate(text: &str) -> Result<Location, BadInput> {
    let text = text.trim();
    if text.len() > LONGEST_TEXT {
        return Err(BadInput(format!("a place may have {LONGEST_TEXT} bytes, not {}", text.len())));
    }
    match coordinates::parse(text) {
        Ok((point, error_m)) => {
            let Disc { centre, radius_m } = Disc::coarse(point);
            let disc = Disc::new(centre, radius_m.saturating_add(error_m.saturating_sub(SPARE_M)));
            return Ok(Location { point, disc, name: point.to_string() });
        }
        Err(why) if !text.contains(char::is_alphabetic) || coordinates::is_uri(text) => return Err(why),
        Err(_) => {}
    }
    let (namesakes, around) = split(text);
    let found = namesakes.within(&around);
    // Armenia is also a town in Colombia, and Usa one in Japan.
    if let Ok(countries) = look_up(text)
        && !found.iter().any(|city| countries.contains(&city.country) && fold(city.name) == fold(text))
    {
        let hint = namesakes.hint();
        return Err(BadInput(format!("{text:?} is a whole country; write CITY, COUNTRY or LAT,LON{hint}")));
    }
    match found[..] {
        [] => Err(BadInput(format!(
            "{text:?} is not a known city; write CITY, COUNTRY or LAT,LON such as 52.52,13.40{}",
            namesakes.hint()
        ))),
        [city] => {
            Ok(Location { point: city.point, disc: disc(city), name: format!("{}, {}", city.name, city.country) })
        }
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
        Some(rest) if look_up(rest).is_err() => rest.split(',').map(str::trim).collect(),
        _ => Vec::from_iter(rest),
    };
    let whole = Namesakes::of(first);
    let mut shorter = first.trim().rmatch_indices(' ').map(|(at, _)| (Namesakes::of(&first[..at]), first[at..].trim()));
    if whole.cities.is_empty()
        && look_up(first).is_err()
        && let Some((namesakes, after)) = shorter.find(|(namesakes, _)| !namesakes.cities.is_empty())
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

/// A disc around all of a city.
fn disc(city: &City) -> Disc {
    let extent_m = (f64::from(city.population) / PEOPLE_PER_SQUARE_KM / PI).sqrt() * 1000.0;
    Disc::new(city.point, Disc::COARSE_RADIUS_M.max(extent_m as u32))
}

/// The cities that go by one name, the most populous first.
struct Namesakes {
    folded: String,
    cities: Vec<&'static City>,
}

impl Namesakes {
    fn of(name: &str) -> Self {
        let folded = fold(name);
        let goes_by = |city: &&City| fold(city.name) == folded || city.other_names.iter().any(|it| fold(it) == folded);
        Self { cities: cities().iter().filter(goes_by).filter(|_| !folded.is_empty()).collect(), folded }
    }

    /// Those that the name may mean within each of these countries or provinces.
    fn within(&self, parts: &[&str]) -> Vec<&'static City> {
        let mut found = self.cities.clone();
        for part in parts {
            let is_inside = lies_in(part);
            found.retain(|city| is_inside(city));
        }
        // Against a city's own name, a far smaller town's other name does not count.
        let largest = found.iter().find(|city| fold(city.name) == self.folded).map_or(0, |city| city.population);
        found.retain(|city| match fold(city.name) {
            name if name == self.folded => true,
            name if name.contains(&self.folded) => city.population > largest / FAR_SMALLER_IF_SHORT,
            _ => city.population > largest / FAR_SMALLER,
        });
        let Some(&first) = found.first() else { return found };
        let is_district = |city: &City| {
            city.country == first.country
                && city.point.approx_distance_m(first.point) + DISTRICT_M < f64::from(disc(first).radius_m)
        };
        found.retain(|&city| city == first || !is_district(city));
        found
    }

    fn choices(&self, cities: &[&City]) -> String {
        cities.iter().take(MOST_SUGGESTIONS).map(|city| self.spell(city)).collect::<Vec<_>>().join(" or ")
    }

    fn hint(&self) -> String {
        match &self.within(&[])[..] {
            [] => String::new(),
            cities => format!("; of that name there is {}", self.choices(cities)),
        }
    }

    /// The shortest way to write a city that means no other. `Richmond, CA` is both in Canada and in California.
    fn spell(&self, city: &City) -> String {
        let City { name, province, country, point, population, .. } = city;
        let own = (fold(name) != self.folded).then(|| Self::of(name));
        let is_alone = |parts: &[&str]| own.as_ref().unwrap_or(self).within(parts) == [city];
        if is_alone(&[country.as_str()]) {
            format!("\"{name}, {country}\"")
        } else if is_alone(&[province, country.as_str()]) {
            format!("\"{name}, {province}, {country}\" (at {point})")
        } else {
            format!("{point} ({name}, population {population})")
        }
    }
}
