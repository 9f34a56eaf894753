//! How much later than predicted a client expects its answers to be.
//!
//! Time-outs are short, so that a lost packet or a dead relay costs little. On an overloaded network that would have
//! every client abandon work that was only slow, and start more. So each silence or very late answer lengthens them all.
//! But while other answers are prompt, a silence is a dead relay's, and longer time-outs would only slow the next try.

use std::time::Duration;

use alibi_base::Stamp;

const STEP: Duration = Duration::from_millis(60);
const MOST: Duration = Duration::from_millis(1_500);
/// A queue is taken to last this many times as long as it held an answer up.
const QUEUE_LASTS: u32 = 4;
/// How long a prompt answer vouches for the network.
const QUICK_FOR: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, Default)]
pub struct Lateness {
    by: Duration,
    queued_until: Stamp,
    prompt_until: Stamp,
    /// Whether her latest circuit took seconds to open, and nothing has been prompt since.
    pub is_crawling: bool,
}

impl Lateness {
    pub fn get(self) -> Duration {
        self.by
    }

    pub fn timed_out(&mut self, at_endpoint: bool, now: Stamp) {
        if at_endpoint {
            // An overloaded endpoint's relays are prompt.
            self.prompt_until = Stamp::default();
        }
        if !self.is_quick(now) {
            self.by = (2 * self.by + STEP).min(MOST);
        }
    }

    pub fn is_quick(&self, now: Stamp) -> bool {
        self.queued_until <= now && now < self.prompt_until
    }

    /// Takes word that a ping or a create was answered as soon as was expected.
    pub fn prompt(&mut self, now: Stamp) {
        (self.prompt_until, self.is_crawling) = (now + QUICK_FOR, false);
    }

    /// Takes the time in which a circuit has opened.
    pub fn opened(&mut self, rtt: Duration) {
        self.in_time();
        self.by = self.by.min(rtt);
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

    /// A round trip was Proved.
    pub fn in_time(&mut self) {
        (self.by, self.is_crawling) = (self.by * 2 / 3, false);
    }
}
