//! Lists of countries, by code, name or group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use alibi_base::BadInput;
use alibi_proof::Country;

use crate::fold;

/// Room for every country by its longest name, several times over.
const LONGEST_LIST: usize = 32 * 1024;

const SEPARATORS: [char; 14] = [',', ';', '+', '/', '|', '{', '}', '[', ']', '"', '“', '”', '\n', '\r'];

const NEGATIONS: [&str; 7] = ["no", "not", "but", "except", "without", "minus", "excluding"];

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
    ("EL", "GR"),
    ("UAE|Emirates", "AE"),
    ("Bosnia", "BA"),
    ("DRC|DR Congo|Congo-Kinshasa|Congo Dem Rep", "CD"),
    ("Congo-Brazzaville|Congo Rep", "CG"),
    ("Ivory Coast", "CI"),
    ("PRC", "CN"),
    ("Cape Verde", "CV"),
    ("Egypt Arab Rep", "EG"),
    ("Falklands", "FK"),
    ("Micronesia Fed Sts", "FM"),
    ("Hong Kong SAR", "HK"),
    ("Iran Islamic Rep", "IR"),
    ("DPRK|Korea Dem People's Rep", "KP"),
    ("Republic of Korea|Korea Rep", "KR"),
    ("Lao PDR", "LA"),
    ("Macedonia", "MK"),
    ("Burma", "MM"),
    ("Macau|Macao SAR|Macau SAR", "MO"),
    ("Holland", "NL"),
    ("Palestine", "PS"),
    ("Swaziland", "SZ"),
    ("East Timor", "TL"),
    ("Turkey", "TR"),
    ("Vatican City|Holy See", "VA"),
    ("Venezuela RB", "VE"),
    ("Yemen Rep", "YE"),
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
    let list = list.trim();
    let bare = list.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')).unwrap_or(list);
    let items = bare.split(|c| SEPARATORS.contains(&c) || c == '\u{feff}').map(str::trim);
    let items: Vec<&str> = items.filter(|item| !item.is_empty()).collect();
    let (mut countries, mut rest) = (BTreeSet::new(), &items[..]);
    while let [item, after @ ..] = rest {
        rest = after;
        if let [next, after @ ..] = after
            && let Some(members) = with_comma(item, next)
        {
            countries.extend(members);
            rest = after;
            continue;
        }
        match look_up(item) {
            Ok(members) => countries.extend(members),
            Err(_) if let Some(names) = conjoined(item) => {
                for name in names {
                    countries.extend(look_up(&name)?);
                }
            }
            Err(_) if is_spaced_list(item, items.len() == 1) => {
                for word in item.split_whitespace() {
                    countries.extend(look_up(word)?);
                }
            }
            Err(why) => return Err(why),
        }
    }
    Ok(countries)
}

/// Refuses `Hong Kong, China`, which is an official name and also a list of two. A list of what is allowed must not take
/// it for both.
pub(crate) fn refuse_part_beside_whole(list: &str) -> Result<(), BadInput> {
    let between_commas: Vec<&str> = list.split(',').collect();
    for pair in between_commas.windows(2) {
        let [part, whole] = [pair[0].rsplit(SEPARATORS).next(), pair[1].split(SEPARATORS).next()]
            .map(|name| name.unwrap_or_default().trim_matches([' ', '(', ')']));
        let (Some(&[inner]), Some(&[outer])) = (meaning(part).filter(|_| part.len() > 3), meaning(whole)) else {
            continue;
        };
        let is_territory = COUNTRIES.iter().any(|row| row.code == inner && row.sovereign == outer);
        if inner != outer && is_territory || [inner, outer] == [code("TW"), code("CN")] {
            return Err(BadInput(format!(
                "\"{part}, {whole}\" may be one place or two: write {inner}, or \"{inner}, {outer}\""
            )));
        }
    }
    Ok(())
}

/// Two items that are one name, as in `Korea, Republic of` and `Korea, South`. Two names are never taken for one.
fn with_comma(first: &str, second: &str) -> Option<&'static [Country]> {
    let one = |name: String| meaning(&name).filter(|members| members.len() == 1 && fold(&name).len() > 3);
    let are_two = meaning(first).is_some() && meaning(second).is_some();
    one(format!("{first} {second}")).or_else(|| one(format!("{second} {first}"))).filter(|_| !are_two)
}

/// The names around `and` or `&`, if an item has either. Only in capitals is `AND` Andorra.
fn conjoined(item: &str) -> Option<Vec<String>> {
    let words: Vec<&str> = item.split_whitespace().collect();
    let names: Vec<String> =
        words.split(|word| ["and", "And", "&"].contains(word)).map(|name| name.join(" ")).collect();
    (names.len() > 1).then(|| names.into_iter().filter(|name| !name.is_empty()).collect())
}

/// Whether each word stands for itself. Short words in a phrase do not: `no russia` is not Norway and Russia, and
/// `NO US` is Norway and the US only where the whole list is codes in capitals.
fn is_spaced_list(item: &str, is_whole_list: bool) -> bool {
    let words: Vec<&str> = item.split_whitespace().collect();
    let (upper, lower) = (item == item.to_uppercase(), item == item.to_lowercase());
    let may_negate = words.iter().rev().skip(1).any(|word| word.eq_ignore_ascii_case("no"));
    let stands_alone = |word: &&str| meaning(word).is_some() && (word.len() > 3 || **word == word.to_uppercase());
    let are_codes = (upper || lower) && words.iter().all(|word| word.len() == 2);
    if may_negate { are_codes && upper && is_whole_list } else { are_codes || words.iter().all(stands_alone) }
}

/// Whether it has only what names have. Folding would drop a minus, brackets or a stroke through the letters, and turn
/// a Cyrillic `СН` into Senegal.
fn is_spelled_as_a_name(name: &str) -> bool {
    let letters: Vec<char> = name.chars().collect();
    let is_latin = |c: char| c.is_alphanumeric() && matches!(c, ..'\u{250}' | '\u{1e00}'..='\u{1eff}');
    let is_letter = |c: &char| is_latin(*c) || ('\u{300}'..='\u{328}').contains(c);
    letters.iter().enumerate().all(|(at, c)| match c {
        '-' | '_' | '‐' | '‑' | '–' => {
            letters[..at].last().is_some_and(is_letter) && letters.get(at + 1).is_some_and(is_letter)
        }
        '(' => at > 0,
        _ => is_letter(c) || c.is_whitespace() || ".,&)'’‘`".contains(*c),
    })
}

fn ambiguity(folded: &str) -> Option<&'static str> {
    AMBIGUOUS.iter().find(|(ambiguous, _)| fold(ambiguous) == folded).map(|(_, meanings)| *meanings)
}

fn meaning(name: &str) -> Option<&'static [Country]> {
    let folded = fold(name);
    // Folding joins words, but `us a` is no way to write `USA`, nor `r u` to write `RU`.
    let split_code = folded.len() <= 3 && name.contains(' ') && !name.to_lowercase().starts_with("the ");
    let (_, members) = NAMES.get(&folded)?;
    (!split_code && is_spelled_as_a_name(name) && ambiguity(&folded).is_none()).then_some(members)
}

pub(crate) fn look_up(name: &str) -> Result<&'static [Country], BadInput> {
    meaning(name).ok_or_else(|| {
        let folded = fold(name);
        let Some(meanings) = ambiguity(&folded) else {
            return BadInput(format!("{name:?} is not a country, code or group{}", hint(name, &folded)));
        };
        let spell = |country| format!("{country} ({})", country_name(country).unwrap_or_default());
        let meanings: Vec<String> = codes(meanings).into_iter().map(spell).collect();
        BadInput(format!("{name:?} is ambiguous: write {}, or both", meanings.join(" or ")))
    })
}

/// Every country that a name may mean. After a town's name, `Korea` is clear enough.
pub(crate) fn possible_meanings(name: &str) -> Vec<Country> {
    ambiguity(&fold(name)).map_or_else(|| meaning(name).unwrap_or_default().to_vec(), codes)
}

fn hint(name: &str, folded: &str) -> String {
    const LEAST_LIKENESS: f64 = 0.65;
    if name.split_whitespace().any(|word| word.eq_ignore_ascii_case("only")) {
        return "; to allow only some countries, list them under --only".into();
    }
    let negates = |word: &str| {
        word.starts_with(['-', '−', '–', '—', '!', '~', '^', '(']) || NEGATIONS.contains(&word.to_lowercase().as_str())
    };
    if name.split_whitespace().any(negates) {
        return "; a list cannot leave a country out, so separate names with commas, and put it under --never".into();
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
