//! How long a client without a circuit waits before it tries again.
//!
//! Each setback doubles the wait some number of times. What only the search cost is forgotten when a circuit passes
//! its probes. The rest is *strain*, which only a circuit's good service works off. Otherwise each brief success would
//! start the back-off afresh, and clients could keep a slow network slow by rebuilding, or feed a few round trips to
//! a diverter on every new circuit for ever.

use std::time::Duration;

use alibi_protocol::advice::Cause;

/// The doublings that cost no wait, and the wait after one more.
const FREE_DOUBLINGS: f32 = 2.0;
const FIRST_WAIT: Duration = Duration::from_millis(50);
/// The Proved round trips and seconds of use, together, that work off one doubling.
const SERVICE_PER_DOUBLING: f32 = 12.0;
/// What good service can earn in advance.
const MOST_CREDIT: f32 = 2.0;
/// A circuit served well if it proved this many round trips for each that it lost.
const FAIR_RATIO: u32 = 2;
const FIRST_PAUSE: Duration = Duration::from_secs(3);
const LONGEST_PAUSE_S: u64 = 300;
const FIRST_REFUSAL_WAIT: Duration = Duration::from_millis(1500);
const LONGEST_REFUSAL_WAIT: Duration = Duration::from_secs(90);
const LASTING_REFUSAL_WAIT: Duration = Duration::from_secs(600);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Setback {
    /// A circuit broke, or had too little slack. The next may well do.
    Unfit,
    /// Jitter stopped a circuit that was known to be tight. The next will last about as long.
    Unlucky,
    /// A circuit was far slower than predicted, which is the sign of congestion.
    Late,
    /// There was no room. Each try takes a little more from those who have some.
    Full,
    /// A relay asked a working circuit to leave, probably with many others.
    Shed,
}

/// What a circuit did with its payload.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Service {
    pub time: Duration,
    pub proved: u32,
    pub lost: u32,
    /// The losses that its probes foretold, which are no sign of a diverter or a queue.
    pub foreseen: u32,
}

impl Service {
    /// Whether it lost payload, and proved nothing, or little beside what it lost unforeseen.
    pub fn is_barren(&self) -> bool {
        self.lost > 0 && self.proved < self.lost.saturating_sub(self.foreseen).saturating_mul(FAIR_RATIO).max(1)
    }

    pub fn was_unlucky(&self) -> bool {
        self.foreseen > self.lost / 2
    }
}

#[derive(Debug, Default)]
pub(crate) struct Patience {
    /// In doublings. The strain is negative while there is credit.
    search: f32,
    strain: f32,
    /// Since a circuit last passed its probes.
    failures: u32,
    turnings_away: u32,
    refusals: u32,
    unlucky: bool,
}

impl Patience {
    /// The circuits that failed for any reason but a lack of room.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn turnings_away(&self) -> u32 {
        self.turnings_away
    }

    pub fn refusals(&self) -> u32 {
        self.refusals
    }

    /// Whether the last circuit that passed its probes was stopped by jitter alone.
    pub fn was_unlucky(&self) -> bool {
        self.unlucky
    }

    /// Whether its circuits have lately served well.
    pub fn has_credit(&self) -> bool {
        self.strain < 0.0
    }

    /// A circuit passed its probes.
    pub fn accepted(&mut self) {
        *self = Self { strain: self.strain, ..Self::default() };
    }

    /// A circuit that was accepted has ended.
    pub fn served(&mut self, service: Service) {
        if !service.is_barren() {
            let earned = (service.proved as f32 + service.time.as_secs_f32()) / SERVICE_PER_DOUBLING;
            self.strain = (self.strain - earned).max(-MOST_CREDIT);
        }
    }

    /// Counts a setback, which may have ended a barren circuit, and returns the wait.
    pub fn set_back(&mut self, setback: Setback, barren: bool) -> Duration {
        // The doublings of each kind, and the least and longest waits. Those who are shed send their last claims about
        // two seconds later, and their next tries should not meet those.
        let (search, strain, least_s, longest_s) = match setback {
            Setback::Unfit => (1.0, 0.0, 0, 20),
            Setback::Unlucky => (0.0, 0.25, 0, 20),
            Setback::Late => (1.0, 1.5, 0, 25),
            Setback::Full => (1.25, 0.75, if self.search > 0.0 { 2 } else { 0 }, 30),
            Setback::Shed => (1.25, 0.75, 3, 30),
        };
        let (search, strain, longest_s) = match barren {
            // The third in a row brings the first pause, and each later one doubles it.
            true if self.wait() < FIRST_PAUSE => (0.0, 3.0, LONGEST_PAUSE_S),
            true => (0.0, 1.0, LONGEST_PAUSE_S),
            false => (search, strain, longest_s),
        };
        self.unlucky |= setback == Setback::Unlucky;
        let [least, longest] = [least_s, longest_s].map(Duration::from_secs);
        match setback {
            Setback::Unfit | Setback::Unlucky | Setback::Late => self.failures += 1,
            Setback::Full | Setback::Shed => self.turnings_away += 1,
        }
        // Once the wait is at its longest, more strain would only take longer to work off.
        if self.wait() < longest {
            (self.search, self.strain) = (self.search + search, self.strain + strain);
        }
        self.wait().clamp(least, longest)
    }

    /// Counts a planner's refusal, and returns the wait. It is at least as long as the cause is likely to last.
    pub fn refused(&mut self, cause: &Cause) -> Duration {
        let doublings = match cause {
            _ if cause.is_lasting() => return LASTING_REFUSAL_WAIT,
            Cause::Busy => return self.set_back(Setback::Full, false).max(FIRST_REFUSAL_WAIT),
            Cause::UnknownEndpoint => self.refusals.min(1),
            Cause::NoPlanner => self.refusals.min(2),
            // Only a new landmark or relay could help.
            Cause::NoWayAround => self.refusals + 4,
            _ => self.refusals,
        };
        self.refusals += 1;
        (FIRST_REFUSAL_WAIT * (1 << doublings.min(16))).min(LONGEST_REFUSAL_WAIT)
    }

    fn wait(&self) -> Duration {
        let doublings = self.search + self.strain - FREE_DOUBLINGS;
        if doublings > 0.0 { FIRST_WAIT.mul_f32((doublings - 1.0).exp2()) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait after a circuit that passed its probes, and then was stopped.
    fn stopped_after(patience: &mut Patience, seconds: u64, proved: u32) -> u64 {
        let service = Service { time: Duration::from_secs(seconds), proved, lost: 4, foreseen: 0 };
        patience.accepted();
        patience.served(service);
        patience.set_back(Setback::Late, service.is_barren()).as_secs()
    }

    #[test]
    fn brief_successes_do_not_restart_the_back_off_and_good_service_does() {
        let mut patience = Patience::default();
        let waits_s: Vec<_> = (0..20).map(|_| stopped_after(&mut patience, 2, 8)).collect();
        assert_eq!((waits_s[0], waits_s[19]), (0, 25));
        assert_eq!(stopped_after(&mut patience, 90, 90), 0);
    }

    #[test]
    fn time_alone_excuses_no_circuit_that_loses_all_its_payload() {
        let mut patience = Patience::default();
        assert_eq!([(); 7].map(|()| stopped_after(&mut patience, 3_600, 0)), [0, 0, 3, 6, 12, 25, 51]);
    }
}
