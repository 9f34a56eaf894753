//! How much later than predicted a client expects its answers to be.
//!
//! Time-outs are short, so that a lost packet or a dead relay costs little. On an overloaded network that would have
//! every client abandon work that was only slow, and start more. So each silence or very late answer lengthens them all.

use std::time::Duration;

use alibi_base::Stamp;

const STEP: Duration = Duration::from_millis(60);
const MOST: Duration = Duration::from_millis(1_500);
/// A queue is taken to last this many times as long as it held an answer up.
const QUEUE_LASTS: u32 = 4;

#[derive(Debug, Clone, Copy, Default)]
pub struct Lateness {
    by: Duration,
    queued_until: Stamp,
}

impl Lateness {
    pub fn get(self) -> Duration {
        self.by
    }

    pub fn timed_out(&mut self) {
        self.by = (2 * self.by + STEP).min(MOST);
    }

    /// Takes the time that an answer spent in queues. A long one shows a network that is slow, and not broken.
    pub fn answered(&mut self, queue: Duration, now: Stamp) {
        if queue > 2 * STEP {
            self.by = self.by.max(queue.min(MOST));
        }
        self.queued_until = now + QUEUE_LASTS * queue.min(MOST);
    }

    /// Until then no circuit is set up, and none is taken for dead because another hop or circuit answers.
    pub fn queued_until(self) -> Stamp {
        self.queued_until
    }

    /// A circuit has opened, or a round trip was Proved.
    pub fn in_time(&mut self) {
        self.by = self.by * 2 / 3;
    }
}
