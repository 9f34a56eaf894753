//! Text is never read as something weaker than it says, checked over every code and name.

use std::collections::BTreeSet;

use alibi_places::{City, PolicyText, cities, locate, parse_countries, villages};
use alibi_proof::Country;
use rayon::prelude::*;

const SEPARATORS: [&str; 11] = [" ", ",", ", ", "; ", "+", "/", " and ", " & ", ", and ", "\n", "},{"];
const AMBIGUOUS: [&str; 4] = ["Congo", "Korea", "Saint Martin", "Virgin Islands"];

type Countries = BTreeSet<Country>;

fn rows() -> impl Iterator<Item = Vec<&'static str>> {
    include_str!("../data/countries.tsv").lines().map(|row| row.split('\t').collect())
}

/// Each code and name with what it means alone.
fn items() -> Vec<(&'static str, Countries)> {
    let names = rows().flat_map(|row| [&row[..1], &row[2..]].concat());
    let names = names.chain(["EU", "UK", "EL", "NATO", "five eyes", "Bosnia", "Macedonia", "Hong Kong SAR", "Macau"]);
    names.filter_map(|name| Some((name, parse_countries(name).ok()?))).collect()
}

fn forbidden_by_only(list: &str) -> Option<Countries> {
    PolicyText { only: vec![list.into()], ..PolicyText::default() }.parse().ok().map(|policy| policy.never)
}

/// A comma is tried between every two, since it alone can turn a name round. The other separators take turns.
#[test]
fn no_two_items_are_read_as_other_countries_than_each_alone() {
    let items = items();
    items.par_iter().enumerate().for_each(|(a, (first, one))| {
        for (b, (second, other)) in items.iter().enumerate() {
            let is_one_word = !first.contains(' ') && !second.contains(' ') && *first != "NO";
            let in_turn = SEPARATORS.get((a + b) % 64).filter(|&&separator| separator != " " || is_one_word);
            for separator in [", "].iter().chain(in_turn) {
                let list = format!("{first}{separator}{second}");
                assert_eq!(parse_countries(&list), Ok(one | other), "{list:?}");
            }
        }
    });
}

/// A list of any length can go wrong only where its items join into a name, so each way to cut each name is tried.
#[test]
fn no_items_that_spell_a_name_are_read_as_that_name() {
    fn cuts(text: &str, items: &[(&'static str, Countries)]) -> Vec<Vec<&'static str>> {
        let tails = |(head, _): &(&'static str, _)| match text.strip_prefix(&joined(head)) {
            None => Vec::new(),
            Some("") => vec![vec![*head]],
            Some(rest) => cuts(rest, items).into_iter().map(|tail| [vec![*head], tail].concat()).collect(),
        };
        items.iter().flat_map(tails).collect()
    }
    fn joined(name: &str) -> String {
        name.to_uppercase().replace(|c: char| !c.is_alphabetic(), "")
    }
    let items = items();
    let lists: Vec<_> = items.par_iter().flat_map(|(name, _)| cuts(&joined(name), &items)).collect();
    assert!(lists.contains(&vec!["BR", "AZ", "IL"]));
    for parts in lists.iter().filter(|parts| parts.len() > 1) {
        let each: Countries = parts.iter().flat_map(|part| parse_countries(part).unwrap()).collect();
        let lists = SEPARATORS.iter().map(|separator| parts.join(separator));
        // In small letters, Andorra's code is a separator.
        let small = lists.clone().filter(|_| !parts.contains(&"AND")).map(|list| list.to_lowercase());
        for list in lists.chain(small) {
            assert!(parse_countries(&list).ok().is_none_or(|read| read == each), "{list:?}");
        }
    }
    assert!(["PE-RU", "PE.RU", "PE(RU)", "PE'RU", "pe_ru"].iter().all(|list| parse_countries(list).is_err()));
    assert_eq!(parse_countries("PE RU"), parse_countries("Peru, Russia"));
}

#[test]
fn an_ambiguous_name_never_swallows_its_neighbour() {
    items().par_iter().for_each(|(name, _)| {
        for (ambiguous, separator) in AMBIGUOUS.iter().flat_map(|it| SEPARATORS[1..].iter().map(move |by| (it, by))) {
            for list in [format!("{name}{separator}{ambiguous}"), format!("{ambiguous}{separator}{name}")] {
                assert!(parse_countries(&list).is_err(), "{list:?}");
            }
        }
    });
    let error = parse_countries("UK, Virgin Islands, U.S.").unwrap_err().0;
    assert!(error.contains(r#"write VI, or the codes of "Virgin Islands" and "U.S.""#), "{error}");
}

#[test]
fn a_territory_before_its_country_never_allows_the_country() {
    let short_name = |code: &str| rows().find(|row| row[0] == code).unwrap()[2];
    let territories = rows().filter(|row| row[0] != row[1]).map(|row| (row[2], short_name(row[1])));
    for (part, whole) in territories.chain([("Taiwan", "China")]) {
        for place in [" ", ", ", "/"].map(|separator| format!("{part}{separator}{whole}")) {
            let lists = SEPARATORS.iter().flat_map(|it| [format!("Japan{it}{place}"), format!("{place}{it}Japan")]);
            lists.chain([place.clone()]).for_each(|list| assert_eq!(forbidden_by_only(&list), None, "{list:?}"));
        }
    }
    assert_eq!(forbidden_by_only("China, Hong Kong SAR"), None);
}

#[test]
fn a_word_of_a_phrase_never_allows_a_country() {
    for list in ["only in eu", "in eu", "ONLY IN DE FR", "EU NO HU", "FRANCE AND SPAIN", "de to fr", "by eu"] {
        assert_eq!(forbidden_by_only(list), None, "{list}");
    }
    assert!(["IN, EU", "eu in", "DE AT CH", "DK, NO, SE"].iter().all(|list| forbidden_by_only(list).is_some()));
}

/// The places that some name of theirs does not lead to, each with the city that it leads to. A name may lead to a city
/// beside the place, or to one fifty times its size.
fn misplaced(places: &'static [City], names: fn(&'static City) -> Vec<String>) -> Vec<(&'static City, &'static City)> {
    let of_place = |place: &'static City| {
        let found = names(place).into_iter().filter_map(|name| locate(&name).ok());
        let elsewhere = found.filter(|found| found.point.approx_distance_m(place.point) > 50_000.0);
        let cities = elsewhere.filter_map(|found| cities().iter().find(|city| city.point == found.point));
        cities.filter(|city| place.population >= city.population / 50).map(move |city| (place, city))
    };
    places.par_iter().flat_map_iter(of_place).collect()
}

fn every_name(city: &City) -> Vec<String> {
    let first_word = city.name.split([' ', '-']).next();
    let plain = city.other_names.iter().copied().chain(first_word).filter(|name| !name.contains(','));
    plain.map(String::from).collect()
}

#[test]
fn no_towns_own_name_gives_another_town() {
    let names = |city: &City| vec![city.name.into(), format!("{}, {}", city.name, city.country)];
    assert_eq!(misplaced(cities(), names).first(), None);
}

#[test]
fn no_other_name_of_a_place_gives_another_town() {
    let wrong = [misplaced(cities(), every_name), misplaced(villages(), |village| vec![village.name.into()])].concat();
    assert_eq!(wrong.first().map(|(meant, found)| (meant.name, found.name)), None);
}

#[test]
fn a_name_passes_over_far_smaller_namesakes() {
    assert_eq!(locate("Berlin"), locate("Berlin, DE"));
    assert!(locate("Paris").is_err());
}

#[test]
fn a_name_in_its_own_script_finds_its_own_town() {
    for (typed, name) in [
        ("Washington DC", "Washington, US"),
        ("Сарни", "Sarny, UA"),
        ("თბილისი", "Tbilisi, GE"),
        ("舞鶴", "Maizuru, JP"),
        ("เลย", "Loei, TH"),
        ("خمين", "Khomeyn, IR"),
    ] {
        assert_eq!(locate(typed).map(|found| found.name).as_deref(), Ok(name));
    }
}

#[test]
fn a_place_with_two_readings_names_both() {
    for (typed, readings) in [
        ("San Juan, USA", ["San Juan, PR", "TX, US"]),
        ("Saint-Denis, France", ["Saint-Denis, RE", ", FR"]),
        ("विजयपुरा", ["16.824,75.715", " or "]),
        ("Reggio, IT", ["Reggio Calabria", "Emilia"]),
        ("Campos, BR", ["Goytacazes", "Jordão"]),
        ("Vitoria, ES", ["Gasteiz", "Vitória"]),
        ("Ontario, CA", ["province of CA", "Ontario, "]),
    ] {
        let error = locate(typed).unwrap_err().0;
        assert!(readings.iter().all(|reading| error.contains(reading)), "{error}");
    }
}
