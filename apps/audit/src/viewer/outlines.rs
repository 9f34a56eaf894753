//! Coasts and borders for the map's background. No proof uses them.

use alibi_atlas::{Country, Outline};

const UNITS_PER_DEGREE: f64 = 20.0;
/// A vertex is kept once it is this many units from the last one kept.
const STEP: i32 = 2;

/// Every ring as `[lon, lat, lon, lat, …]` in twentieths of a degree, each pair after the first as a difference.
pub fn rings() -> Vec<Vec<i32>> {
    let mut rings: Vec<Vec<i32>> = Country::all().map(Outline::of).flat_map(Outline::rings).filter_map(thin).collect();
    // A territory's rings are also its sovereign's.
    rings.sort();
    rings.dedup();
    rings
}

fn thin(ring: &[alibi_atlas::Place]) -> Option<Vec<i32>> {
    let (mut numbers, mut last) = (Vec::new(), [0, 0]);
    for place in ring {
        let point = [place.lon, place.lat].map(|degrees| (degrees * UNITS_PER_DEGREE).round() as i32);
        let step = [point[0] - last[0], point[1] - last[1]];
        if numbers.is_empty() || step.iter().any(|units| units.abs() >= STEP) {
            numbers.extend(step);
            last = point;
        }
    }
    (numbers.len() >= 6).then_some(numbers)
}
