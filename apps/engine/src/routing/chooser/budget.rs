//! The one budget for a client's tries at a circuit.
//!
//! Each failed try is a debt that doubles the wait before the next. Proved payload pays it off, and time does slowly.
//! So a client's set-up traffic is bounded by what it proves: one that proves nothing soon tries three times a minute,
//! and a brief success does not start the back-off afresh, which would let clients keep a slow network slow.

use std::time::Duration;

use alibi_base::Stamp;

/// The debt that costs no wait, and the wait at one more.
const FREE: f32 = 2.0;
const FIRST_WAIT: Duration = Duration::from_millis(50);
/// At this the wait is 26 s.
const MOST: f32 = 12.0;
/// What pays off one try.
const CELLS_PER_TRY: f32 = 4.0;
const SECONDS_PER_TRY: f32 = 20.0;

#[derive(Debug, Default)]
pub(super) struct Budget {
    debt: f32,
    since: Stamp,
    /// Whether a debt was forgiven since she last proved.
    was_forgiven: bool,
}

impl Budget {
    /// Counts a failure as so many tries, and returns the wait before the next.
    pub fn spend(&mut self, tries: f32, now: Stamp) -> Duration {
        (self.debt, self.since) = ((self.debt(now) + tries).min(MOST), now);
        if self.debt > FREE { FIRST_WAIT.mul_f32((self.debt - FREE - 1.0).exp2()) } else { Duration::ZERO }
    }

    pub fn earn(&mut self, proved_cells: u32) {
        self.debt = (self.debt - proved_cells as f32 / CELLS_PER_TRY).max(0.0);
        self.was_forgiven = false;
    }

    /// Clears the debt, unless that was done before and nothing has proved since. Returns whether it did.
    pub fn forgive(&mut self) -> bool {
        let forgives = !std::mem::replace(&mut self.was_forgiven, true);
        if forgives {
            self.debt = 0.0;
        }
        forgives
    }

    /// Whether a try that is not needed yet can be afforded.
    pub fn has_spare(&self, now: Stamp) -> bool {
        self.debt(now) <= FREE
    }

    fn debt(&self, now: Stamp) -> f32 {
        (self.debt - now.at_least_since(self.since).as_secs_f32() / SECONDS_PER_TRY).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brief_successes_do_not_restart_the_back_off_and_good_service_does() {
        let (mut budget, mut now) = (Budget::default(), Stamp::default());
        let mut fail_after = |seconds, cells| {
            budget.earn(cells);
            let wait = budget.spend(2.0, now + Duration::from_secs(seconds));
            now = now + Duration::from_secs(seconds) + wait;
            wait.as_secs()
        };
        let waits_s: Vec<_> = (0..20).map(|_| fail_after(2, 2)).collect();
        assert_eq!((waits_s[0], waits_s[19]), (0, 25));
        assert_eq!(fail_after(90, 180), 0);
    }
}
