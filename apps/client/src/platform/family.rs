//! When a running client changes between IPv4 and IPv6.
//!
//! A link that is coming back often has IPv6 before IPv4, and would seem to be another network. So she changes only
//! once the other family has been her only one for a while.

use std::time::Duration;

use alibi_base::Stamp;

/// Longer than a router takes to hand out addresses, and well within what open connections wait.
const PATIENCE: Duration = Duration::from_secs(30);
/// An idle client looks more often than this. Looks around a sleep do not show that nothing changed between them.
const LONGEST_GAP: Duration = Duration::from_secs(45);

/// The first and the latest of the looks in a row at which only the other family had a route.
#[derive(Default)]
pub struct Stranded(Option<(Stamp, Stamp)>);

impl Stranded {
    /// Takes a look's finding, and returns whether it is time to change.
    pub fn has_lasted(&mut self, is_stranded: bool, now: Stamp) -> bool {
        let is_unbroken = |(_, last): &(Stamp, Stamp)| now.at_most_since(*last) < LONGEST_GAP;
        let since = self.0.filter(is_unbroken).map_or(now, |(since, _)| since);
        let is_long = now.at_least_since(since) >= PATIENCE;
        self.0 = (is_stranded && !is_long).then_some((since, now));
        is_stranded && is_long
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn she_changes_family_only_once_the_other_has_long_been_her_only_one() {
        let changes = |looks: &[(u64, bool)]| {
            let (mut stranded, start) = (Stranded::default(), Stamp::default());
            looks.iter().any(|&(at_s, is_so)| stranded.has_lasted(is_so, start + Duration::from_secs(at_s)))
        };
        assert!(changes(&[(0, true), (11, true), (22, true), (33, true)]));
        assert!(!changes(&[(0, true), (11, true), (22, true), (33, false)]));
        assert!(!changes(&[(0, true), (11, false), (22, true), (33, true)]));
        assert!(!changes(&[(0, true), (3_600, true)]));
    }
}
