//! Starting together with thousands of others.
//!
//! Setting up is timed work: pings and probes that meet a queue only have to be done again. So a crowd must spread out until
//! none forms. The queue that its first circuits have made shows how large it is beside the network, and so how far to spread.
//!
//! A late circuit may be her own link's doing or her bureau's, and only makes her sparing. She waits once a planner has said
//! that many are asking, or if relays were late too and the delay has since changed. See `journal/a-start-in-one-instant.md`.

use std::time::Duration;

use alibi_base::Stamp;
use rand::Rng;

use crate::turn::Turn;

/// A shorter delay than the first begins no rush, and one under the second may be an error of prediction.
const LEAST_QUEUES: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(20)];
/// A whole start costs about four first circuits, and may take under half of the network.
const TIMES_ITS_QUEUE: u32 = 10;
/// So many offers halve her wait.
const HALVING_OFFERS: f32 = 4.0;
const LONGEST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Rush {
    until: Stamp,
    is_sure: bool,
    /// Her first circuit's delay, if relays were late too.
    queue: Option<Duration>,
    /// The most that have waited at once.
    offers: usize,
}

impl Rush {
    pub fn may_be_on(&self, now: Stamp) -> bool {
        now < self.until
    }

    pub fn is_on(&self, now: Stamp) -> bool {
        self.is_sure && self.may_be_on(now)
    }

    /// Takes her first circuit, which has opened so much later than its way explains.
    pub fn opened(&mut self, delay: Duration, were_relays_late: bool, now: Stamp) {
        if delay >= LEAST_QUEUES[0] {
            self.extend(TIMES_ITS_QUEUE * delay, now);
            self.queue = were_relays_late.then_some(delay);
        }
    }

    /// Takes the delay of a later answer in setting up. Returns whether it has met the queue of a rush.
    pub fn answered(&mut self, delay: Duration, now: Stamp) -> bool {
        if delay < LEAST_QUEUES[1] || !self.may_be_on(now) {
            return false;
        }
        // A queue grows or drains. A link that is merely slow takes as long each time.
        self.is_sure |= self.queue.is_some_and(|before| before.abs_diff(delay) > delay / 4);
        if self.is_sure {
            self.extend(TIMES_ITS_QUEUE * delay, now);
        }
        self.is_sure
    }

    /// Takes a busy planner's word that her turn comes after so long.
    pub fn put_off(&mut self, by: Duration, now: Stamp) {
        self.extend(2 * by, now);
        self.is_sure = true;
    }

    fn extend(&mut self, time: Duration, now: Stamp) {
        if !self.may_be_on(now) {
            *self = Self::default();
        }
        self.until = self.until.max(now + time.min(LONGEST));
    }

    /// The wait before her next step, while so many offers wait. Every start costs the network the same, so those with the
    /// most to send come first.
    pub fn wait(&mut self, offers: usize, turn: &mut Turn) -> Duration {
        if !self.is_on(turn.now) {
            return Duration::ZERO;
        }
        self.offers = self.offers.max(offers);
        let share = HALVING_OFFERS / (HALVING_OFFERS + self.offers as f32);
        self.until.at_least_since(turn.now).mul_f32(turn.shared.random.random_range(0.0..share))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_delay_that_relays_share_and_that_changes_makes_her_wait() {
        let waits = |first_ms, were_relays_late, second_ms| {
            let (mut rush, now) = (Rush::default(), Stamp::default());
            rush.opened(Duration::from_millis(first_ms), were_relays_late, now);
            rush.answered(Duration::from_millis(second_ms), now)
        };
        assert!(waits(2_000, true, 500) && waits(300, true, 900));
        // A slow bureau, a slow link, a radio that had slept, and a little jitter.
        assert!(!waits(2_000, false, 500) && !waits(600, true, 620) && !waits(2_000, true, 0) && !waits(100, true, 50));
    }
}
