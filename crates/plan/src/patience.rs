//! How long a client waits after a failed circuit or a refusal.

use std::time::Duration;

use crate::Cause;

/// Failures in a row that cost no wait, and that cost a wait but no refusal.
const FREE_FAILURES: u32 = 2;
const QUIET_FAILURES: u32 = 6;
const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(20);
const FIRST_REFUSAL_WAIT: Duration = Duration::from_millis(1500);
const LONGEST_REFUSAL_WAIT: Duration = Duration::from_secs(90);
const LASTING_REFUSAL_WAIT: Duration = Duration::from_secs(600);
/// A client whose circuits have done well is probably in a passing crowd, so its next few waits stay short.
const HOPEFUL_WAITS: u32 = 16;
const LONGEST_HOPEFUL_WAIT: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(crate) struct Patience {
    failures: u32,
    refusals: u32,
    hopeful_waits: u32,
}

impl Patience {
    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn refusals(&self) -> u32 {
        self.refusals
    }

    /// Whether its circuits have lately done well.
    pub fn is_hopeful(&self) -> bool {
        self.hopeful_waits > 0
    }

    /// A circuit passed its probes.
    pub fn accepted(&mut self) {
        (self.failures, self.refusals) = (self.failures.min(FREE_FAILURES - 1), 0);
    }

    /// A circuit proved for a good while.
    pub fn did_well(&mut self) {
        (self.failures, self.hopeful_waits) = (0, HOPEFUL_WAITS);
    }

    /// Counts a failure. Returns any wait, and whether payload is refused during it.
    pub fn failed(&mut self) -> Option<(Duration, bool)> {
        self.failures += 1;
        let wait = doubled(FIRST_WAIT, self.failures.checked_sub(FREE_FAILURES + 1)?).min(LONGEST_WAIT);
        Some((self.shortened(wait), self.failures > QUIET_FAILURES))
    }

    /// Counts a refusal, and returns the wait.
    pub fn refused(&mut self, cause: &Cause) -> Duration {
        let doublings = match cause {
            _ if cause.is_lasting() => return LASTING_REFUSAL_WAIT,
            Cause::Busy | Cause::UnknownEndpoint => self.refusals.min(1),
            Cause::NoPlanner => self.refusals.min(2),
            // Only a new landmark or relay could help.
            Cause::NoWayAround => self.refusals + 4,
            _ => self.refusals,
        };
        self.refusals += 1;
        self.shortened(doubled(FIRST_REFUSAL_WAIT, doublings).min(LONGEST_REFUSAL_WAIT))
    }

    fn shortened(&mut self, wait: Duration) -> Duration {
        if wait > LONGEST_HOPEFUL_WAIT && self.hopeful_waits > 0 {
            self.hopeful_waits -= 1;
            return LONGEST_HOPEFUL_WAIT;
        }
        wait
    }
}

fn doubled(time: Duration, times: u32) -> Duration {
    time * (1 << times.min(16))
}
