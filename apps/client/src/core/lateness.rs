//! How much later than predicted a client expects its answers to be.
//!
//! Time-outs are short, so that a lost packet or a dead relay costs little. On an overloaded network that would have
//! every client abandon work that was only slow, and start more. So each silence or very late answer lengthens them all.

use std::time::Duration;

const STEP: Duration = Duration::from_millis(60);
const MOST: Duration = Duration::from_millis(1_500);

#[derive(Debug, Clone, Copy, Default)]
pub struct Lateness(Duration);

impl Lateness {
    pub fn get(self) -> Duration {
        self.0
    }

    pub fn timed_out(&mut self) {
        self.0 = (2 * self.0 + STEP).min(MOST);
    }

    /// Takes the RTT of an answer. One that comes long after its time shows a network that is slow, and not broken.
    pub fn answered(&mut self, rtt_us: u32, least_rtt_us: u32) {
        let late = Duration::from_micros(rtt_us.saturating_sub(least_rtt_us).into());
        if late > 2 * STEP {
            self.0 = self.0.max(late).min(MOST);
        }
    }

    /// A circuit has opened, or a round trip was Proved.
    pub fn in_time(&mut self) {
        self.0 = self.0 * 2 / 3;
    }
}
