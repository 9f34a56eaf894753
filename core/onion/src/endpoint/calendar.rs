//! An endpoint's date. It never leaps, since a client would take that for a stop of her own clocks.

use std::time::Duration;

use alibi_base::Stamp;

use crate::timing::steady_us;

/// It follows the wall clock by this much a second, which makes up for a raw clock's usual drift.
const MOST_US_PER_S: i64 = 100;

#[derive(Default)]
pub struct Calendar {
    /// The date less the steady clock.
    pub lead_us: i64,
    moved_us: Option<i64>,
}

impl Calendar {
    pub fn see(&mut self, wall: Duration, now: Stamp) {
        let (now_us, wanted_us) = (steady_us(now), wall.as_micros() as i64 - steady_us(now));
        let most_us = self.moved_us.map_or(i64::MAX, |moved_us| (now_us - moved_us) / 1_000_000 * MOST_US_PER_S);
        if most_us > 0 {
            self.lead_us += (wanted_us - self.lead_us).clamp(-most_us, most_us);
            self.moved_us = Some(now_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_starts_at_the_wall_clock_and_follows_its_drift_but_not_its_steps() {
        let (mut calendar, start) = (Calendar::default(), Duration::from_secs(1 << 30));
        let mut lead_after = |seconds, off: Duration| {
            let passed = Duration::from_secs(seconds);
            calendar.see(start + passed + off, Stamp::default() + passed);
            calendar.lead_us - start.as_micros() as i64
        };
        assert_eq!(lead_after(0, Duration::ZERO), 0);
        assert_eq!(lead_after(100, Duration::from_millis(5)), 5_000);
        assert_eq!(lead_after(110, Duration::from_secs(3600)), 6_000);
    }
}
