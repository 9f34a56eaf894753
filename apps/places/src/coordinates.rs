//! Coordinates as maps, phones and encyclopaedias write them.

use alibi_base::BadInput;
use alibi_proof::Point;

const UNIT_MARKS: [char; 10] = ['°', 'º', '′', '\'', '’', '″', '"', '”', ',', ' '];

/// Reads `48.85,2.35`, `(48.85 2.35)`, `geo:48.85,2.35`, `48.85°N, 2.35°E` or `48°51′24″N 2°21′08″E`.
///
/// Decimal commas, and a sign beside a hemisphere, can be read in two ways and are refused.
pub fn parse(typed: &str) -> Result<Point, BadInput> {
    let text = typed.trim_start_matches("geo:").trim_matches(['(', ')']).replace('−', "-").replace('\u{a0}', " ");
    let degrees = text.split_inclusive(['N', 'S']).collect::<Vec<_>>();
    match (&degrees[..], &text.split_whitespace().collect::<Vec<_>>()[..]) {
        ([lat, lon], _) if let Some((lat, lon)) = angle(lat, ['N', 'S']).zip(angle(lon, ['E', 'W'])) => {
            Point::from_degrees(lat, lon)
        }
        // Whole numbers could be degrees and minutes.
        (_, [lat, lon]) if !text.contains(',') && lat.contains('.') && lon.contains('.') => {
            format!("{lat},{lon}").parse()
        }
        _ => text.parse(),
    }
}

/// Degrees, then any minutes and seconds, then a hemisphere. Only the last number may have a fraction.
fn angle(text: &str, [positive, negative]: [char; 2]) -> Option<f64> {
    let numbers = text.strip_suffix([positive, negative])?.trim_start_matches([',', ' ']);
    let has_decimal_comma = numbers.contains(',');
    let parts: Vec<&str> = numbers.split(UNIT_MARKS).filter(|part| !part.is_empty()).collect();
    let (last, whole) = parts.split_last().filter(|(_, whole)| whole.len() < 3 && !has_decimal_comma)?;
    let is_plain = |part: &str, dot| part.chars().all(|c| c.is_ascii_digit() || dot && c == '.');
    if !is_plain(last, true) || !whole.iter().all(|part| is_plain(part, false)) {
        return None;
    }
    let values = parts.iter().map(|part| part.parse().ok()).collect::<Option<Vec<f64>>>()?;
    let degrees = values.iter().rev().fold(0.0, |smaller, value| value + smaller / 60.0);
    values[1..].iter().all(|value| *value < 60.0).then_some(if text.ends_with(negative) { -degrees } else { degrees })
}
