//! Finding the least that a reporter must waive. The planner asks its map, and a client the times of her probes.

use alibi_proof::{Country, Policy, Waiver};

/// How many other parts are tried as the first that is kept.
const OTHER_STARTS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Country(Country),
    Areas,
}

/// The smallest waiver that it finds which `works`, and has all that is `waived` already. `None` if even the largest fails.
///
/// It keeps never-twice if it can at any price, since few commands may waive that.
pub fn least_waiver(policy: &Policy, waived: &Waiver, mut works: impl FnMut(&Waiver) -> bool) -> Option<Waiver> {
    let rest = policy.without(waived);
    let areas = (!rest.areas.is_empty()).then_some(Part::Areas);
    let parts = Vec::from_iter(rest.never.iter().copied().map(Part::Country).chain(areas));
    let keeping = |kept: &[Part], keeps_twice: bool| {
        let mut waiver = Waiver::of_all(policy);
        waiver.never.retain(|country| !kept.contains(&Part::Country(*country)));
        waiver.areas &= !kept.contains(&Part::Areas);
        waiver.never_twice &= !keeps_twice;
        waiver
    };
    let keeps_twice = [rest.never_twice, false].into_iter().find(|&keeps| works(&keeping(&[], keeps)))?;
    Some(keeping(&most_kept(&parts, |kept| works(&keeping(kept, keeps_twice))), keeps_twice))
}

/// Some of these that `work` together, and would not with any other. None at all must work.
///
/// One that is kept early may rule out two others, as when it fixes the bureau. So it also starts from some that it left out.
pub fn most_kept<T: Copy + Eq>(all: &[T], mut work: impl FnMut(&[T]) -> bool) -> Vec<T> {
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

/// It goes by halves, since few of a long list are ever in the way.
fn put_back<T: Copy>(mut kept: Vec<T>, others: &[T], work: &mut impl FnMut(&[T]) -> bool) -> Vec<T> {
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

    /// Each of the `ways` proves its own policy.
    fn waive(hers: &Policy, waived: &Policy, ways: &[Policy]) -> Option<String> {
        let works = |waiver: &Waiver| ways.iter().any(|way| way.covers(&hers.without(waiver)));
        least_waiver(hers, &Waiver::of_all(waived), works).map(|waiver| waiver.to_string())
    }

    #[test]
    fn the_first_country_is_waived_if_it_would_cost_two_others() {
        let ways = [policy("AU RU", false), policy("BY CN RU", false)];
        assert_eq!(waive(&policy("AU BY CN GB RU", false), &Policy::default(), &ways).unwrap(), "AU, GB");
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
