//! A moment on two clocks, so that every interval can be rounded the safe way.

use std::time::Duration;

/// A reading of the raw clock (never slewed, stops in suspend) and the boot-time clock (slewed, keeps running).
///
/// Stamps order by the raw clock, which suits timers. No verdict may use a wall clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp {
    pub raw_ns: u64,
    pub boot_ns: u64,
    /// How long the machine has been suspended in all. Only a suspend changes it.
    pub asleep_ns: u64,
}

impl Stamp {
    /// Whether the machine was suspended between the two, however briefly.
    pub fn slept_since(self, earlier: Self) -> bool {
        self.asleep_ns != earlier.asleep_ns && !crate::planted::planted(crate::planted::Fault::StampsAfterSleep)
    }

    /// The longer of the two clocks' intervals: for an RTT or a lease's age. The raw clock gets back the time that
    /// it missed in suspend, or a suspend under a slow slew would shorten both.
    pub fn at_most_since(self, earlier: Self) -> Duration {
        let (raw, boot) = self.both_since(earlier);
        Duration::from_nanos(raw.saturating_add(self.asleep_ns.saturating_sub(earlier.asleep_ns)).max(boot))
    }

    /// The shorter of the two clocks' intervals: for a hold that will be subtracted.
    pub fn at_least_since(self, earlier: Self) -> Duration {
        let (raw, boot) = self.both_since(earlier);
        Duration::from_nanos(raw.min(boot))
    }

    fn both_since(self, earlier: Self) -> (u64, u64) {
        (self.raw_ns.saturating_sub(earlier.raw_ns), self.boot_ns.saturating_sub(earlier.boot_ns))
    }
}

impl std::ops::Add<Duration> for Stamp {
    type Output = Self;

    fn add(self, wait: Duration) -> Self {
        let nanos = u64::try_from(wait.as_nanos()).unwrap_or(u64::MAX);
        Self { raw_ns: self.raw_ns.saturating_add(nanos), boot_ns: self.boot_ns.saturating_add(nanos), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspend_lengthens_an_rtt_but_not_a_hold() {
        let later = Stamp { raw_ns: 10, boot_ns: 500, asleep_ns: 490 };
        assert_eq!(later.at_most_since(Stamp::default()), Duration::from_nanos(500));
        assert_eq!(later.at_least_since(Stamp::default()), Duration::from_nanos(10));
    }

    #[test]
    fn a_suspend_shows_and_counts_in_full_under_a_slew_that_cancels_it() {
        let later = Stamp { raw_ns: 1_000, boot_ns: 920 + 80, asleep_ns: 80 };
        assert!(later.slept_since(Stamp::default()) && !(later + Duration::from_secs(1)).slept_since(later));
        assert_eq!(later.at_most_since(Stamp::default()), Duration::from_nanos(1_080));
    }
}
