//! Coordinates as maps, phones and encyclopaedias write them.

use alibi_base::BadInput;
use alibi_proof::Point;

const UNIT_MARKS: [char; 9] = ['°', 'º', '′', '\'', '’', '″', '"', '”', ' '];

pub fn is_uri(typed: &str) -> bool {
    typed.get(..4).is_some_and(|scheme| scheme.eq_ignore_ascii_case("geo:"))
}

/// Reads `48.85,2.35`, `(48.85 2.35)`, `48,85, 2,35`, `geo:48.85,2.35;u=35`, `48.85°N, 2.35°E` or
/// `48°51′24″N 2°21′08″E`.
///
/// A sign beside a hemisphere can be read in two ways, and is refused.
pub fn parse(typed: &str) -> Result<Point, BadInput> {
    if is_uri(typed) {
        return uri(&typed[4..]);
    }
    let text = typed.trim_matches(['(', ')']).replace(['−', '–'], "-").replace('\u{a0}', " ");
    let text = with_capital_hemispheres(&text).unwrap_or(text);
    let text = with_hemispheres_last(&text).unwrap_or(text);
    let degrees = text.split_inclusive(['N', 'S']).collect::<Vec<_>>();
    let words = text.split([' ', '\t', ';']).map(|word| word.trim_end_matches(',')).filter(|word| !word.is_empty());
    match (&degrees[..], &words.collect::<Vec<_>>()[..]) {
        ([lat, lon], _) if let Some((lat, lon)) = angle(lat, ['N', 'S']).zip(angle(lon, ['E', 'W'])) => {
            Point::from_degrees(lat, lon)
        }
        (_, [lat, lon]) if let Some((lat, lon)) = fraction(lat).zip(fraction(lon)) => Point::from_degrees(lat, lon),
        _ => text.parse(),
    }
}

/// `48.85n 2.35e`. With any other letter, or a third of these, an `s` might stand for seconds.
fn with_capital_hemispheres(text: &str) -> Option<String> {
    let letters = Vec::from_iter(text.chars().filter(|&c| c.is_alphabetic() && c != 'º'));
    matches!(letters[..], ['n' | 's', 'e' | 'w']).then(|| text.to_ascii_uppercase())
}

/// Satellite receivers write `N48°51.4' E2°21.1'`.
fn with_hemispheres_last(text: &str) -> Option<String> {
    let north = text.chars().next().filter(|letter| ['N', 'S'].contains(letter))?;
    let (lat, lon) = text[1..].split_at(text[1..].find(['E', 'W'])?);
    Some(format!("{}{north}{}{}", lat.trim_end_matches([',', ';', ' ']), &lon[1..], &lon[..1]))
}

/// A number with a decimal point or comma. Whole numbers could be degrees and minutes.
fn fraction(word: &str) -> Option<f64> {
    let word = word.strip_suffix(['°', 'º']).unwrap_or(word);
    let is_fraction = word.contains(['.', ',']) && !word.starts_with(',');
    word.replace(',', ".").parse().ok().filter(|_| is_fraction)
}

/// What follows `geo:` in RFC 5870, or in a phone's link with a zoom.
fn uri(text: &str) -> Result<Point, BadInput> {
    let mut parts = text.split([';', '?', '&']);
    let numbers: Vec<&str> = parts.next().unwrap_or_default().splitn(3, ',').collect();
    let has_height = |height: &&str| height.parse::<f64>().is_ok();
    let point = numbers[..numbers.len() - usize::from(numbers.get(2).is_some_and(has_height))].join(",").parse()?;
    for part in parts {
        match part.to_lowercase().split_once('=') {
            Some(("u", metres)) if matches!(metres.parse(), Ok(0.0..)) => {}
            Some(("crs", "wgs84") | ("z", _)) => {}
            _ => return Err(BadInput(format!("{part:?} may change which place is meant; write LAT,LON"))),
        }
    }
    Ok(point)
}

/// Degrees, then any minutes and seconds, then a hemisphere. Only the last number may have a fraction.
fn angle(text: &str, [positive, negative]: [char; 2]) -> Option<f64> {
    let numbers = text.strip_suffix([positive, negative])?.trim_start_matches([',', ';', ' ']).replace(',', ".");
    let parts: Vec<&str> = numbers.split(UNIT_MARKS).filter(|part| !part.is_empty()).collect();
    let (last, whole) = parts.split_last().filter(|(_, whole)| whole.len() < 3)?;
    let is_plain = |part: &str, dot| part.chars().all(|c| c.is_ascii_digit() || dot && c == '.');
    if !is_plain(last, true) || !whole.iter().all(|part| is_plain(part, false)) {
        return None;
    }
    let values = parts.iter().map(|part| part.parse().ok()).collect::<Option<Vec<f64>>>()?;
    let degrees = values.iter().rev().fold(0.0, |smaller, value| value + smaller / 60.0);
    values[1..].iter().all(|value| *value < 60.0).then_some(if text.ends_with(negative) { -degrees } else { degrees })
}
