//! How long claims gather into a run.
//!
//! A run and its notice, in cells of their own, cost as many packets as a round trip. So a client that sends on without
//! waiting for its receipts lets claims gather for as long as they are still saved in time, and puts them on a data cell
//! if one leaves near the end of that. Where packets are scarce they gather for longer, since proofs come first.

use std::time::Duration;

use alibi_base::Stamp;

/// From a reply to the notice that its receipt is saved.
const SAVE_WITHIN: Duration = Duration::from_millis(560);
/// How long claims gather where packets are scarce. That takes an eighth fewer in all.
const THRIFTY: Duration = Duration::from_millis(1_800);
/// How long saving is expected to take until it has been timed, and at most.
const FIRST_SAVING: Duration = Duration::from_millis(300);
const LONGEST_SAVING: Duration = Duration::from_secs(4);
/// Claims gather until this many offers in a row have each found every receipt saved.
const AWAITED: u8 = 16;
/// A queue of this length that comes back shows that packets are scarce, for a spell that doubles each time.
const QUEUE: Duration = Duration::from_millis(12);
/// Answers that are held up within this time of each other met one hiccup, which counts for nothing by itself.
const HICCUP: Duration = Duration::from_millis(500);
/// A spell lasts at least this many times as long as its queue.
const QUEUE_TIMES: u32 = 100;
const LONGEST_SPELL: Duration = Duration::from_secs(64);

/// What lets claims go early, or keeps them for longer.
#[derive(Clone, Copy)]
pub struct Chance {
    /// No round trip is in flight or waiting.
    pub idle: bool,
    pub closing: bool,
    /// A data cell is about to leave.
    pub riding: bool,
    /// A run would take the room of somebody's round trip, or would only wait behind another.
    pub crowded: bool,
}

#[derive(Default)]
pub struct Gathering {
    /// The time from a run's leaving to its notice. It rises faster than it falls.
    saving: Option<Duration>,
    /// The offers for which claims will still gather.
    offers: u8,
    /// When the latest spell of thrift began, and its length.
    spell: (Stamp, Duration),
}

impl Gathering {
    pub fn offered(&mut self, has_unsaved: bool) {
        self.offers = if has_unsaved { AWAITED } else { self.offers.saturating_sub(1) };
    }

    pub fn saving(&self) -> Duration {
        self.saving.unwrap_or(FIRST_SAVING)
    }

    /// Takes the time that a run's notice took. It is not known after a repeat, since the notice may be for either copy.
    pub fn saved(&mut self, took: Option<Duration>, now: Stamp) {
        let took = took.unwrap_or(self.saving() * 5 / 4);
        self.queued(took.saturating_sub(SAVE_WITHIN), now);
        let usual = self.saving.unwrap_or(took);
        self.saving = Some(if took > usual { (usual + took) / 2 } else { (usual * 7 + took) / 8 }.min(LONGEST_SAVING));
    }

    /// Takes the time that an answer spent in queues.
    pub fn queued(&mut self, queue: Duration, now: Stamp) {
        let (since, length) = (now.at_least_since(self.spell.0), self.spell.1);
        if queue > QUEUE && since > HICCUP {
            let came_back = since < 4 * length.max(2 * HICCUP);
            let length = (2 * length).max(QUEUE_TIMES * queue).min(LONGEST_SPELL);
            self.spell = (now, if came_back { length } else { Duration::ZERO });
        }
    }

    /// How long after its first reply a run is due.
    pub fn time(&self, chance: Chance, now: Stamp) -> Duration {
        if chance.idle && (chance.closing || self.offers == 0) {
            return Duration::ZERO;
        }
        let is_scarce = chance.crowded || now < self.spell.0 + self.spell.1;
        // If the log is too slow for the aim anyway, more runs would only make it slower.
        let time = SAVE_WITHIN.checked_sub(self.saving()).filter(|_| !is_scarce).unwrap_or(THRIFTY);
        if chance.riding { time * 2 / 3 } else { time }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: Chance = Chance { idle: false, closing: false, riding: false, crowded: false };

    fn at(ms: u64) -> Stamp {
        Stamp::default() + Duration::from_millis(1_000_000 + ms)
    }

    #[test]
    fn claims_leave_in_time_unless_that_is_hopeless_or_would_take_somebody_s_room() {
        let mut gathering = Gathering::default();
        gathering.saved(Some(Duration::from_millis(100)), at(0));
        assert_eq!(gathering.time(BUSY, at(0)) + gathering.saving(), SAVE_WITHIN);
        assert_eq!(gathering.time(Chance { crowded: true, ..BUSY }, at(0)), THRIFTY);
        gathering.saved(Some(Duration::from_secs(2)), at(0));
        assert_eq!(gathering.time(BUSY, at(0)), THRIFTY);
    }

    #[test]
    fn a_hiccup_brings_no_thrift_and_a_lasting_queue_a_minute_of_it() {
        let thrifty_ms = |queue_ms: u64| {
            let mut gathering = Gathering::default();
            (0..queue_ms).step_by(20).for_each(|ms| gathering.queued(2 * QUEUE, at(ms)));
            (queue_ms..).take_while(|ms| gathering.time(BUSY, at(*ms)) == THRIFTY).count()
        };
        assert_eq!(thrifty_ms(400), 0);
        assert!((60_000..=64_000).contains(&thrifty_ms(5_000)));
    }
}
