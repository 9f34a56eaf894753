//! What a code, a name or a group means.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use alibi_base::BadInput;
use alibi_proof::Country;

use crate::fold;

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
    ("DRC|DR Congo|Congo-Kinshasa|Congo, Dem. Rep.", "CD"),
    ("Congo-Brazzaville|Congo, Rep.", "CG"),
    ("Ivory Coast", "CI"),
    ("PRC", "CN"),
    ("Cape Verde", "CV"),
    ("Egypt, Arab Rep.", "EG"),
    ("Falklands", "FK"),
    ("Micronesia, Fed. Sts.", "FM"),
    ("Hong Kong SAR", "HK"),
    ("Republic of Ireland", "IE"),
    ("Iran, Islamic Rep.", "IR"),
    ("DPRK|Korea, Dem. People's Rep.", "KP"),
    ("Republic of Korea|Korea, Rep.", "KR"),
    ("Lao PDR", "LA"),
    ("Macedonia", "MK"),
    ("Burma|Myanmar (Burma)", "MM"),
    ("Macau|Macao SAR|Macau SAR", "MO"),
    ("Holland", "NL"),
    ("Palestine|West Bank and Gaza", "PS"),
    ("Swaziland", "SZ"),
    ("East Timor", "TL"),
    ("Turkey", "TR"),
    ("Vatican City|Holy See", "VA"),
    ("Venezuela, RB", "VE"),
    ("Yemen, Rep.", "YE"),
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

/// A name's proper spellings, and what it means.
type Named = (Vec<&'static str>, Vec<Country>);

/// By folded name.
static NAMES: LazyLock<BTreeMap<String, Named>> = LazyLock::new(|| {
    let standard = COUNTRIES
        .iter()
        .flat_map(|row| row.names.iter().copied().chain([row.code.as_str()]).map(|name| (name, vec![row.code])));
    let others = OTHER_NAMES.iter().flat_map(|(names, members)| names.split('|').map(|name| (name, codes(members))));
    let mut names = BTreeMap::new();
    for (name, members) in standard.chain(others) {
        names.entry(fold(name)).or_insert((Vec::new(), members)).0.push(name);
    }
    names
});

fn code(text: &str) -> Country {
    text.parse().expect("our own tables hold codes")
}

fn codes(list: &str) -> Vec<Country> {
    list.split(' ').map(code).collect()
}

/// Every country, with its short English name.
pub fn countries() -> impl Iterator<Item = (Country, &'static str)> {
    COUNTRIES.iter().map(|row| (row.code, row.names[0]))
}

/// A country's short English name.
pub fn country_name(country: Country) -> Option<&'static str> {
    COUNTRIES.iter().find(|row| row.code == country).map(|row| row.names[0])
}

/// Whether one is a territory of the other, or is written after it as if it were.
pub(crate) fn is_part_of(part: Country, whole: Country) -> bool {
    part != whole && COUNTRIES.iter().any(|row| row.code == part && row.sovereign == whole)
        || [part, whole] == [code("TW"), code("CN")]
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
    static FOLDED: LazyLock<BTreeMap<String, &str>> =
        LazyLock::new(|| AMBIGUOUS.iter().map(|&(name, meanings)| (fold(name), meanings)).collect());
    FOLDED.get(folded).copied()
}

pub(crate) fn meaning(name: &str) -> Option<&'static [Country]> {
    let folded = fold(name);
    let (spellings, members) = NAMES.get(&folded)?;
    // Folding joins words, but `PE RU` is no way to write `Peru`, nor `us a` to write `USA`.
    let parts = |word: &str| {
        word.split(|c: char| c.is_ascii_punctuation() || "‐‑–’‘".contains(c))
            .filter(|part| part.len() > 1)
            .count()
            .max(1)
    };
    let words: usize = name.split_whitespace().filter(|word| !word.eq_ignore_ascii_case("the")).map(parts).sum();
    let fits = |known: &&str| {
        words <= known.split(|c: char| !c.is_alphanumeric() && c != '&').filter(|word| !word.is_empty()).count()
    };
    (spellings.iter().any(fits) && is_spelled_as_a_name(name) && ambiguity(&folded).is_none()).then_some(members)
}

/// Whether a standard writes this name with a comma, as in `Korea, Republic of`.
pub(crate) fn has_comma(name: &str) -> bool {
    NAMES.get(&fold(name)).is_some_and(|(spellings, _)| spellings.iter().any(|known| known.contains(',')))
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
pub fn possible_meanings(name: &str) -> Vec<Country> {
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
    let likeness = |(known, (spellings, _)): (&String, &Named)| {
        (strsim::normalized_damerau_levenshtein(folded, known), spellings[0])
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
