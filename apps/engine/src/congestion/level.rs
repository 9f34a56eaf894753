//! Telling a longer route from a queue. A queue grows or drains. A short delay that stays the same is the route's, and
//! sending less would not end it.

use std::time::Duration;

use alibi_base::Stamp;

use super::allowance::{CROWD_QUEUE, LONG_QUEUE};

/// A delay is no queue once so many late answers in a row, over at least this time, have had it to within this.
const SHIFT: (u32, Duration, Duration) = (3, Duration::from_millis(100), Duration::from_micros(1_500));
/// After that, jitter may make so many in a row a little unlike it.
const MOST_STRAYS: u8 = 3;

/// A delay that the latest late answers have all had.
#[derive(Debug, Default)]
pub struct Level {
    delay: Duration,
    since: Stamp,
    answers: u32,
    strays: u8,
}

impl Level {
    /// Takes the delay of an answer that was late.
    pub fn is_shift(&mut self, delay: Duration, now: Stamp) -> bool {
        let (answers, time, within) = SHIFT;
        let has_held = |level: &Self| level.answers >= answers && level.since + time <= now;
        if self.delay.abs_diff(delay) <= within {
            (self.answers, self.strays) = (self.answers.saturating_add(1), 0);
        } else if has_held(self) && self.strays < MOST_STRAYS && delay < self.delay + CROWD_QUEUE {
            self.strays += 1;
        } else {
            *self = Self { delay, since: now, answers: 1, strays: 0 };
        }
        delay < LONG_QUEUE && has_held(self)
    }
}
