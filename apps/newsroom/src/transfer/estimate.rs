//! How long the rest of an upload will take, by what the inbox has lately taken.

use std::time::{Duration, Instant};

/// The first estimate comes after this time. It leaves out the first half, in which the pace was still rising.
const FIRST: Duration = Duration::from_secs(2);
const EVERY: Duration = Duration::from_secs(5);

pub struct Estimate {
    size: u64,
    /// When the measuring began or will begin, and what the inbox held then.
    since: Instant,
    held: Option<u64>,
    over: Duration,
}

impl Estimate {
    pub fn new(size: u64, now: Instant) -> Self {
        Self { size, since: now + FIRST / 2, held: None, over: FIRST / 2 }
    }

    /// Takes the bytes that the inbox holds, and the pace's. Returns the time that is left, whenever an estimate is due.
    pub fn take(&mut self, held: u64, paced_per_s: u64, now: Instant) -> Option<Duration> {
        let time = now.checked_duration_since(self.since).filter(|&time| self.held.is_none() || time >= self.over)?;
        self.since = now;
        let gained = held.checked_sub(self.held.replace(held)?).filter(|&gained| gained > 0)?;
        // What the inbox has lags behind a pace that has only just risen.
        let least_per_s = if std::mem::replace(&mut self.over, EVERY) < EVERY { paced_per_s * 2 / 3 } else { 0 };
        let per_s = (gained as f64 / time.as_secs_f64()).max(least_per_s as f64);
        Some(Duration::from_secs_f64(self.size.saturating_sub(held) as f64 / per_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_slow_start_nor_what_was_held_before_enters_it() {
        let start = Instant::now();
        let mut estimate = Estimate::new(2_000, start);
        let at = |tenth: u64| {
            let left =
                estimate.take(1_000 + 10 * tenth.saturating_sub(10), 120, start + Duration::from_millis(100 * tenth));
            left.map(|left| (tenth, left.as_secs()))
        };
        assert_eq!(Vec::from_iter((0..100).filter_map(at)), [(20, 9), (70, 4)]);
    }
}
