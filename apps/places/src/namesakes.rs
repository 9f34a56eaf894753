//! The places that go by one name, and which of them she may mean.

use std::sync::LazyLock;

use alibi_proof::Country;

use crate::cities::{cities_in, provinces};
use crate::surroundings::lies_in;
use crate::{City, cities, fold, villages, words};

const MOST_SUGGESTIONS: usize = 5;
/// What a name passes over: `Berlin` is also eight villages, and North Canton's old name.
const FAR_SMALLER: u32 = 50;
/// A city with no town of a province this near is not that province's own.
const BESIDE_PROVINCE_M: f64 = 100_000.0;

/// How a name fits a place. Only the first two can choose it. The others stop another place from being chosen.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    OwnName,
    OtherName,
    FirstWords,
    /// It has the own name of a town that this is another name of.
    Twin,
    Village,
}

type Fitting = (&'static City, Fit);

/// Each folded name with each place that it fits, by name and then the most populous cities first.
///
/// A map of lists would not fit the memory of a small relay's host.
static PLACES: LazyLock<Vec<(Box<str>, Fitting)>> = LazyLock::new(|| {
    let mut places: Vec<(Box<str>, Fitting)> = Vec::new();
    let mut add = |name: String, place: &'static City, fit| {
        let mut own = places.iter().rev().take_while(|(_, (last, _))| std::ptr::eq(*last, place));
        if !name.is_empty() && own.all(|(known, _)| **known != name) {
            places.push((name.as_str().into(), (place, fit)));
        }
    };
    for city in cities() {
        let words = words(city.name);
        add(words.concat(), city, Fit::OwnName);
        city.other_names.iter().for_each(|name| add(fold(name), city, Fit::OtherName));
        (1..words.len()).for_each(|count| add(words[..count].concat(), city, Fit::FirstWords));
    }
    for village in villages() {
        village.other_names.iter().chain([&village.name]).for_each(|name| add(fold(name), village, Fit::Village));
    }
    // Each table's places lie in its order.
    let rank = |&(place, fit): &Fitting| (fit == Fit::Village, std::ptr::from_ref(place));
    places.sort_unstable_by(|one, other| (&one.0, rank(&one.1)).cmp(&(&other.0, rank(&other.1))));
    places
});

pub struct Namesakes {
    name: String,
    places: Vec<Fitting>,
}

impl Namesakes {
    pub fn of(name: &str) -> Self {
        let folded = fold(name);
        let from_first = PLACES[PLACES.partition_point(|(known, _)| **known < *folded)..].iter();
        let places = from_first.take_while(|(known, _)| **known == folded).map(|(_, fitting)| *fitting).collect();
        Self { name: name.into(), places }
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn has_a_city(&self) -> bool {
        self.places.iter().any(|&(_, fit)| fit <= Fit::OtherName)
    }

    /// Those that the name may mean within each of these countries or provinces. None, unless a city is among them.
    pub fn within(&self, parts: &[&str]) -> Vec<&'static City> {
        let mut found = self.places.to_vec();
        // The gazetteer may give a spelling to only one of a country's towns that have the same name. A name
        // that adds to the town's own, as `Washington DC` does, is no such spelling.
        let is_spelling =
            |&&(city, fit): &&Fitting| fit == Fit::OtherName && !words(&self.name).starts_with(&words(city.name));
        for &(city, _) in self.places.iter().filter(is_spelling) {
            for (twin, fit) in Self::of(city.name).places {
                let is_twin = twin.country == city.country && matches!(fit, Fit::OwnName | Fit::Village);
                if is_twin && !found.iter().any(|(place, _)| std::ptr::eq(*place, twin)) {
                    found.push((twin, Fit::Twin));
                }
            }
        }
        for part in parts {
            let is_inside = lies_in(part);
            found.retain(|(place, _)| is_inside(place));
        }
        let Some(&(first, best)) = found.iter().find(|&&(_, fit)| fit <= Fit::OtherName) else { return Vec::new() };
        let counts = |&(place, fit): &Fitting| {
            let may_yield = fit > Fit::OtherName || fit > best;
            let yields = may_yield && place.population < first.population / FAR_SMALLER;
            std::ptr::eq(place, first) || !yields && !first.takes_in(place)
        };
        found.into_iter().filter(counts).map(|(place, _)| place).collect()
    }

    /// The country of a province, far from the city, that the same text names: `Ontario, CA` is in California too.
    pub fn far_province(&self, city: &City, parts: &[&str]) -> Option<Country> {
        let is_far =
            |towns: &[&City]| towns.iter().all(|town| town.point.approx_distance_m(city.point) > BESIDE_PROVINCE_M);
        let is_named = |towns: &[&City]| towns.first().is_some_and(|town| parts.iter().all(|part| lies_in(part)(town)));
        let mut named = provinces(&self.name).iter().filter(|&&province| is_named(cities_in(province)));
        named.find(|&&province| is_far(cities_in(province))).map(|&(country, _)| country)
    }

    /// A town is "upon" its river to tell it from others, which the gazetteer may count as a city's districts.
    pub fn leaves_out_river(&self, city: &City) -> bool {
        words(city.name)
            .strip_prefix(&words(&self.name)[..])
            .is_some_and(|rest| rest.first().is_some_and(|it| it == "upon"))
    }

    pub fn choices(&self, places: &[&City]) -> String {
        places.iter().take(MOST_SUGGESTIONS).map(|place| spell(place)).collect::<Vec<_>>().join(" or ")
    }

    pub fn hint(&self) -> String {
        match &self.within(&[])[..] {
            [] => String::new(),
            places => format!("; of that name there is {}", self.choices(places)),
        }
    }
}

/// The shortest way to write a place that means no other. `Richmond, CA` is both in Canada and in California.
fn spell(place: &City) -> String {
    let City { name, province, country, point, population, .. } = place;
    let namesakes = Namesakes::of(name);
    // What follows a comma in the name itself would be read as its country.
    let is_alone = |parts: &[&str]| {
        !name.contains(',') && namesakes.within(parts) == [place] && namesakes.far_province(place, parts).is_none()
    };
    if is_alone(&[country.as_str()]) {
        format!("\"{name}, {country}\"")
    } else if is_alone(&[province, country.as_str()]) {
        format!("\"{name}, {province}, {country}\" (at {point})")
    } else {
        format!("{point} ({name}, {country}, population {population})")
    }
}
