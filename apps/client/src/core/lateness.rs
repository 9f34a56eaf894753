//! How much later than predicted a client expects its answers to be.
//!
//! Time-outs are short, so that a lost packet or a dead relay costs little. On an overloaded network that would have
//! every client abandon work that was only slow, and start more. So each silence or very late answer lengthens them all.

use std::time::Duration;

use alibi_base::Stamp;

use super::turn::Turn;

const STEP: Duration = Duration::from_millis(60);
const MOST: Duration = Duration::from_millis(1_500);
/// An answer this late has met an overload, and nothing is set up for so many times as long.
const OVERLOAD: Duration = Duration::from_millis(250);
const QUIET_TIMES: u32 = 12;

#[derive(Debug, Clone, Copy, Default)]
pub struct Lateness {
    by: Duration,
    quiet_until: Stamp,
}

impl Lateness {
    pub fn get(self) -> Duration {
        self.by
    }

    pub fn timed_out(&mut self) {
        self.by = (2 * self.by + STEP).min(MOST);
    }

    /// Takes the RTT of an answer. One that comes long after its time shows a network that is slow, and not broken.
    pub fn answered(&mut self, rtt: Duration, expected: Duration, turn: &mut Turn) {
        let late = rtt.saturating_sub(expected).min(MOST);
        if late > 2 * STEP {
            self.by = self.by.max(late);
        }
        if late > OVERLOAD && self.quiet_until <= turn.now {
            self.quiet_until = turn.back_off(late * QUIET_TIMES, 0, Duration::MAX);
        }
    }

    /// Whether to ask for what a new circuit needs, or build one.
    pub fn allows_set_up(&self, turn: &mut Turn) -> bool {
        turn.reached(self.quiet_until)
    }

    /// A circuit has opened, or a round trip was Proved.
    pub fn in_time(&mut self) {
        self.by = self.by * 2 / 3;
    }
}
