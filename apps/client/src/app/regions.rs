//! One policy that avoids what either of two avoids.

use alibi_proof::{Disc, Policy};

/// The distance between two centres is only approximate.
const ROOM: f64 = 1.01;

pub fn forbid_also(policy: &mut Policy, other: &Policy) {
    policy.never.extend(&other.never);
    policy.areas.retain(|area| !other.areas.contains(area));
    policy.areas.extend(&other.areas);
    while policy.areas.len() > Policy::MOST_AREAS {
        policy.areas = coarser(&policy.areas);
    }
}

/// Covers the same with a tenth fewer discs. Those take in another that need to grow the least for it.
fn coarser(discs: &[Disc]) -> Vec<Disc> {
    let growth = |one: Disc, other: Disc| {
        let reach = ROOM * one.centre.approx_distance_m(other.centre) + f64::from(other.radius_m);
        (reach.ceil() as u32).saturating_sub(one.radius_m)
    };
    let pairs = (0..discs.len()).flat_map(|a| (0..a).flat_map(move |b| [(a, b), (b, a)]));
    let mut pairs = Vec::from_iter(pairs.map(|(a, b)| (growth(discs[a], discs[b]), a, b)));
    pairs.sort_unstable();
    let (mut single, mut grown) = (Vec::from_iter(discs.iter().copied().map(Some)), Vec::new());
    for (growth, a, b) in pairs {
        if grown.len() < discs.len() / 10 && single[a].and(single[b]).is_some() {
            (single[a], single[b]) = (None, None);
            grown.push(Disc::new(discs[a].centre, discs[a].radius_m + growth));
        }
    }
    single.into_iter().flatten().chain(grown).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_full_areas_make_a_policy_that_covers_both_and_little_else() {
        let grid = |(lat, lon): (f64, f64)| {
            let disc = |number: u32| {
                let place =
                    format!("{:.2},{:.2}", lat + f64::from(number / 16) / 10.0, lon + f64::from(number % 16) / 10.0);
                Disc::new(place.parse().unwrap(), 8_000)
            };
            Policy { areas: (0..Policy::MOST_AREAS as u32).map(disc).collect(), ..Policy::default() }
        };
        for corner in [(10.03, 20.03), (-40.0, 170.0)] {
            let [one, other] = [(10.0, 20.0), corner].map(grid);
            let mut both = one.clone();
            forbid_also(&mut both, &other);
            assert!(both.check().is_ok() && both.areas.iter().all(|disc| disc.radius_m < 50_000));
            for inner in one.areas.iter().chain(&other.areas) {
                let reach = |outer: &Disc| outer.centre.approx_distance_m(inner.centre) + f64::from(inner.radius_m);
                assert!(both.areas.iter().any(|outer| outer == inner || reach(outer) <= outer.radius_m.into()));
            }
        }
    }
}
