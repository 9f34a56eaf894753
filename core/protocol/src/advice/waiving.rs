//! Finding the least that a reporter must waive. The planner asks its map, and a client the times of her probes.

use std::cmp::Reverse;

use alibi_proof::{Borders, Country, Point, Policy, Waiver};

/// How many other parts are tried as the first that is kept.
const OTHER_STARTS: usize = 4;
/// What is untried after so many trials is waived. `--only` may forbid two hundred countries, and would take as many.
const MOST_TRIALS: usize = 64;
/// With more countries than this, the furthest are tried first. So the first few trials keep most, and few that are untried would do.
const FEW_COUNTRIES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Country(Country),
    Areas,
}

/// The smallest waiver that it finds which `works`, and has all that is `waived` already. `None` if even the largest fails.
///
/// It keeps never-twice if it can at any price, since few commands may waive that. She is `near` that point.
pub fn least_waiver(
    policy: &Policy,
    waived: &Waiver,
    near: Point,
    mut works: impl FnMut(&Waiver) -> bool,
) -> Option<Waiver> {
    let rest = policy.without(waived);
    let areas = (!rest.areas.is_empty()).then_some(Part::Areas);
    let (mut countries, borders) = (Vec::from_iter(rest.never.iter().copied()), Borders::current());
    if countries.len() > FEW_COUNTRIES {
        let gaps = borders.gaps(near);
        countries.sort_by_key(|country| Reverse(borders.countries().binary_search(country).ok().map(|it| gaps[it])));
    }
    let parts = Vec::from_iter(areas.into_iter().chain(countries.into_iter().map(Part::Country)));
    let keeping = |kept: &[Part], keeps_twice: bool| {
        let mut waiver = Waiver::of_all(policy);
        waiver.never.retain(|country| !kept.contains(&Part::Country(*country)));
        waiver.areas &= !kept.contains(&Part::Areas);
        waiver.never_twice &= !keeps_twice;
        waiver
    };
    let keeps_twice = [rest.never_twice, false].into_iter().find(|&keeps| works(&keeping(&[], keeps)))?;
    let mut trials = 0..MOST_TRIALS;
    let kept = most_kept(&parts, |kept| trials.next().is_some() && works(&keeping(kept, keeps_twice)));
    Some(keeping(&kept, keeps_twice))
}

/// Some of these that `work` together, and would not with any other. None at all must work.
///
/// One that is kept early may rule out two others, as when it fixes the bureau. So it also starts from some that it left out.
fn most_kept<T: Copy + Eq>(all: &[T], mut work: impl FnMut(&[T]) -> bool) -> Vec<T> {
    let mut best = put_back(Vec::new(), all, &mut work);
    let (mut open, left_out) = (all.to_vec(), Vec::from_iter(all.iter().copied().filter(|it| !best.contains(it))));
    if left_out.len() < 2 {
        return best;
    }
    let (starts, hopeless): (Vec<_>, Vec<_>) = left_out.into_iter().partition(|&part| work(&[part]));
    open.retain(|part| !hopeless.contains(part));
    for &start in starts.iter().take(OTHER_STARTS) {
        if best.len() + 1 < open.len() {
            let (first, later): (Vec<_>, Vec<_>) =
                open.iter().filter(|it| **it != start).partition(|it| starts.contains(it));
            let other = put_back(vec![start], &[first, later].concat(), &mut work);
            best = if other.len() > best.len() { other } else { best };
        }
    }
    best
}

/// Adds each of the `others` with which those `kept` still `work`. It goes by halves, since few of a long list are ever in the way.
pub fn put_back<T: Copy>(mut kept: Vec<T>, others: &[T], work: &mut impl FnMut(&[T]) -> bool) -> Vec<T> {
    let mut untried = Vec::from_iter((!others.is_empty()).then_some(others));
    while let Some(some) = untried.pop() {
        match some.split_at(some.len() / 2) {
            _ if work(&[&kept, some].concat()) => kept.extend(some),
            ([], _) => {}
            (earlier, later) => untried.extend([later, earlier]),
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    fn policy(never: &str, never_twice: bool) -> Policy {
        Policy::new(never.split_whitespace().map(|it| it.parse().unwrap()), never_twice)
    }

    fn madrid() -> Point {
        "40.42,-3.70".parse().unwrap()
    }

    /// Each of the `ways` proves its own policy.
    fn waive(hers: &Policy, waived: &Policy, ways: &[Policy]) -> Option<String> {
        let works = |waiver: &Waiver| ways.iter().any(|way| way.covers(&hers.without(waiver)));
        least_waiver(hers, &Waiver::of_all(waived), madrid(), works).map(|waiver| waiver.to_string())
    }

    #[test]
    fn the_first_country_is_waived_if_it_would_cost_two_others() {
        let ways = [policy("AU RU", false), policy("BY CN RU", false)];
        assert_eq!(waive(&policy("AU BY CN GB RU", false), &Policy::default(), &ways).unwrap(), "AU, GB");
    }

    #[test]
    fn of_all_the_worlds_countries_the_far_ones_are_kept_in_few_trials() {
        let (borders, mut trials) = (Borders::current(), 0);
        let mut by_gap = Vec::from_iter(borders.gaps(madrid()).iter().zip(borders.countries()).map(|(a, b)| (*a, *b)));
        by_gap.sort();
        let near = Waiver::of_all(&Policy::new(by_gap[..100].iter().map(|(_, country)| *country), false));
        let works = |waiver: &Waiver| {
            trials += 1;
            waiver.never.is_superset(&near.never)
        };
        let all = Policy::new(borders.countries().iter().copied(), false);
        assert_eq!(least_waiver(&all, &Waiver::default(), madrid(), works), Some(near));
        assert!(trials <= MOST_TRIALS + 1);
    }

    /// Each of the first five can be proved only by itself.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_the_waiver_is_the_least() {
        let ways = ["AU", "BR", "BY", "CA", "CN", "RU US"].map(|it| policy(it, false));
        let hers = policy("AU BR BY CA CN RU US", false);
        let waived = waive(&hers, &Policy::default(), &ways).unwrap();
        assert_eq!(waived, "AU, BR, BY, CA, CN", "a known issue");
    }

    #[test]
    fn a_waiver_only_grows() {
        let ways = [policy("AU RU", false), policy("BY CN RU", false)];
        assert_eq!(waive(&policy("AU BY CN RU", false), &policy("BY CN", false), &ways).unwrap(), "BY, CN");
    }

    #[test]
    fn never_twice_goes_only_if_it_cannot_be_proved_by_itself() {
        let (hers, none) = (policy("CN RU", true), Policy::default());
        assert_eq!(waive(&hers, &none, &[policy("CN RU", false), policy("", true)]).unwrap(), "CN, RU");
        assert_eq!(waive(&hers, &none, &[policy("CN RU", false)]).unwrap(), "never-twice");
        assert_eq!(waive(&hers, &none, &[]), None);
    }
}
