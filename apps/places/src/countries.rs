//! Lists of countries, by code, name or group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use alibi_base::BadInput;
use alibi_proof::Country;

use crate::fold;

/// Room for every country by its longest name, several times over.
const LONGEST_LIST: usize = 32 * 1024;

const SEPARATORS: [char; 14] = [',', ';', '+', '/', '|', '{', '}', '[', ']', '"', '“', '”', '\n', '\r'];

/// Groups and everyday names that the standards lack.
const OTHER_NAMES: &[(&str, &str)] = &[
    ("five eyes|5 eyes|FVEY", "AU CA GB NZ US"),
    ("nine eyes|9 eyes", "AU CA GB NZ US DK FR NL NO"),
    ("fourteen eyes|14 eyes", "AU CA GB NZ US DK FR NL NO BE DE ES IT SE"),
    ("EU|European Union", "AT BE BG CY CZ DE DK EE ES FI FR GR HR HU IE IT LT LU LV MT NL PL PT RO SE SI SK"),
    ("EFTA", "CH IS LI NO"),
    ("NATO", "AL BE BG CA CZ DE DK EE ES FI FR GB GR HR HU IS IT LT LU LV ME MK NL NO PL PT RO SE SI SK TR US"),
    ("CSTO", "AM BY KG KZ RU TJ"),
    ("GCC", "AE BH KW OM QA SA"),
    ("UK|Britain|Great Britain", "GB"),
    ("UAE|Emirates", "AE"),
    ("Bosnia", "BA"),
    ("DRC|DR Congo|Congo-Kinshasa", "CD"),
    ("Congo-Brazzaville", "CG"),
    ("Ivory Coast", "CI"),
    ("PRC", "CN"),
    ("Cape Verde", "CV"),
    ("Falklands", "FK"),
    ("DPRK", "KP"),
    ("Republic of Korea", "KR"),
    ("Macedonia", "MK"),
    ("Burma", "MM"),
    ("Macau", "MO"),
    ("Holland", "NL"),
    ("Palestine", "PS"),
    ("Swaziland", "SZ"),
    ("East Timor", "TL"),
    ("Turkey", "TR"),
    ("Vatican City|Holy See", "VA"),
];

/// Names that people use for more than one place, whatever a standard says.
const AMBIGUOUS: &[(&str, &str)] =
    &[("Congo", "CD CG"), ("Korea", "KP KR"), ("Saint Martin", "MF SX"), ("Virgin Islands", "VG VI")];

pub(crate) struct Row {
    pub code: Country,
    /// The country itself, unless it is a territory.
    pub sovereign: Country,
    names: Vec<&'static str>,
}

pub(crate) static COUNTRIES: LazyLock<Vec<Row>> = LazyLock::new(|| {
    let parse = |row: &'static str| {
        let fields: Vec<&str> = row.split('\t').collect();
        Row { code: code(fields[0]), sovereign: code(fields[1]), names: fields[2..].to_vec() }
    };
    include_str!("../data/countries.tsv").lines().map(parse).collect()
});

/// Each folded name, with its proper spelling and what it means.
static NAMES: LazyLock<BTreeMap<String, (&str, Vec<Country>)>> = LazyLock::new(|| {
    let standard = COUNTRIES
        .iter()
        .flat_map(|row| row.names.iter().copied().chain([row.code.as_str()]).map(|name| (name, vec![row.code])));
    let others = OTHER_NAMES.iter().flat_map(|(names, members)| names.split('|').map(|name| (name, codes(members))));
    standard.chain(others).map(|(name, members)| (fold(name), (name, members))).collect()
});

fn code(text: &str) -> Country {
    text.parse().expect("our own tables hold codes")
}

fn codes(list: &str) -> Vec<Country> {
    list.split(' ').map(code).collect()
}

/// A country's short English name.
pub fn country_name(country: Country) -> Option<&'static str> {
    COUNTRIES.iter().find(|row| row.code == country).map(|row| row.names[0])
}

/// Reads a list such as `ru, BY`, `{uk},{us}`, `RU BY` or `United Kingdom; 14 eyes`. A blank list is an empty set.
pub fn parse_countries(list: &str) -> Result<BTreeSet<Country>, BadInput> {
    if list.len() > LONGEST_LIST {
        return Err(BadInput(format!("a list of countries may have {LONGEST_LIST} bytes, not {}", list.len())));
    }
    let mut countries = BTreeSet::new();
    for item in
        list.split(|c| SEPARATORS.contains(&c) || c == '\u{feff}').map(str::trim).filter(|item| !item.is_empty())
    {
        match look_up(item) {
            Ok(members) => countries.extend(members),
            Err(_) if let Some(names) = conjoined(item) => {
                for name in names {
                    countries.extend(look_up(&name)?);
                }
            }
            Err(_) if is_spaced_list(item) => {
                for word in item.split_whitespace() {
                    countries.extend(look_up(word)?);
                }
            }
            Err(why) => return Err(why),
        }
    }
    Ok(countries)
}

/// The names around `and` or `&`, if an item has either. Only in capitals is `AND` Andorra.
fn conjoined(item: &str) -> Option<Vec<String>> {
    let words: Vec<&str> = item.split_whitespace().collect();
    let names: Vec<String> =
        words.split(|word| ["and", "And", "&"].contains(word)).map(|name| name.join(" ")).collect();
    (names.len() > 1).then(|| names.into_iter().filter(|name| !name.is_empty()).collect())
}

/// Whether each word stands for itself. Short words in a phrase do not: `no russia` is not Norway and Russia.
fn is_spaced_list(item: &str) -> bool {
    let stands_alone = |word: &str| look_up(word).is_ok() && (word.len() > 3 || word == word.to_uppercase());
    let words = || item.split_whitespace();
    words().all(|word| word.len() == 2) || words().all(stands_alone)
}

pub(crate) fn look_up(name: &str) -> Result<&'static [Country], BadInput> {
    let folded = fold(name);
    if let Some((_, meanings)) = AMBIGUOUS.iter().find(|(ambiguous, _)| fold(ambiguous) == folded) {
        let spell = |country| format!("{country} ({})", country_name(country).unwrap_or_default());
        let meanings: Vec<String> = codes(meanings).into_iter().map(spell).collect();
        return Err(BadInput(format!("{name:?} is ambiguous: write {}, or both", meanings.join(" or "))));
    }
    // Folding joins words, but `us a` is no way to write `USA`, nor `r u` to write `RU`.
    let split_code = folded.len() <= 3 && name.contains(' ') && !name.to_lowercase().starts_with("the ");
    match NAMES.get(&folded) {
        Some((_, members)) if !split_code => Ok(members),
        _ => Err(BadInput(format!("{name:?} is not a country, code or group{}", hint(name, &folded)))),
    }
}

fn hint(name: &str, folded: &str) -> String {
    const LEAST_LIKENESS: f64 = 0.65;
    if name.split_whitespace().any(|word| word.eq_ignore_ascii_case("only")) {
        return "; to allow only some countries, list them under --only".into();
    }
    if ["england", "scotland", "wales", "northernireland"].contains(&folded) {
        return "; write UK for all of the United Kingdom".into();
    }
    let likeness = |(known, (spelling, _)): (&String, &(&'static str, _))| {
        (strsim::normalized_damerau_levenshtein(folded, known), *spelling)
    };
    match NAMES.iter().map(likeness).max_by(|a, b| a.0.total_cmp(&b.0)) {
        Some((likeness, spelling)) if likeness >= LEAST_LIKENESS => format!("; did you mean {spelling}?"),
        _ if name.contains(' ') => "; separate names with commas".into(),
        _ => String::new(),
    }
}

#[cfg(test)]
mod tests {
    use alibi_proof::Borders;

    use super::*;

    #[test]
    fn every_name_means_its_own_country_and_that_has_a_region() {
        assert!(COUNTRIES.iter().map(|row| &row.code).eq(Borders::current().countries()));
        for row in COUNTRIES.iter() {
            for name in row.names.iter().filter(|name| !AMBIGUOUS.iter().any(|(known, _)| known == *name)) {
                assert_eq!(look_up(name), Ok(&[row.code][..]), "{name}");
            }
        }
        assert!(NAMES.values().flat_map(|(_, members)| members).all(|&member| country_name(member).is_some()));
    }
}
