//! What a client's answers have shown of the network's queues. Only this decides that she has met one.
//!
//! Time-outs are short, so that a lost packet or a dead relay costs little. On an overloaded network that would have
//! every client abandon work that was only slow, and start more. So each silence or very late answer lengthens them all.
//! But while other answers are prompt, a silence is a dead relay's, and longer time-outs would only slow the next try.

use std::time::Duration;

use alibi_base::Stamp;

use crate::turn::Turn;

/// A shorter queue than this may be her own, at a small relay.
const CROWD_QUEUE: Duration = Duration::from_millis(12);
/// A link's ordinary jitter is shorter than this, and so is the most that a longer route is taken to add.
const LONG_QUEUE: Duration = Duration::from_millis(100);
/// What a silence adds to her time-outs, beside doubling that, and the most that is ever added.
const STEP: Duration = Duration::from_millis(60);
const MOST: Duration = Duration::from_millis(1_500);
/// A queue is taken to last this many times as long as it held an answer up.
const QUEUE_LASTS: u32 = 4;
/// How long a prompt answer vouches for the network.
const QUICK_FOR: Duration = Duration::from_secs(3);
const JUST_NOW: Duration = Duration::from_millis(300);
/// How long after a queue she expects another, and how long she remembers it.
const EXPECTED_FOR: Duration = Duration::from_secs(3);
pub(super) const REMEMBERED: Duration = Duration::from_secs(10);
/// A queue stands once so many answers in a row have met it, over at least this time. Jitter and hiccups let some by.
const STANDING: (u32, Duration) = (12, Duration::from_secs(2));
/// A delay is the route's once so many late answers in a row, over at least this time, have had it to within this.
const SHIFT: (u32, Duration, Duration) = (3, Duration::from_millis(100), Duration::from_micros(1_500));
/// After that, jitter may make so many in a row a little unlike it.
const MOST_STRAYS: u8 = 3;

#[derive(PartialEq)]
pub enum Delay {
    /// There was none, or it is the route's.
    None,
    /// Bulk fills queues of her own, which her pace answers.
    Bulks,
    Slight,
    Queue,
}

#[derive(Debug, Default)]
pub struct Queues {
    lateness: Duration,
    queued_until: Stamp,
    prompt_until: Stamp,
    /// When a message, a probe or a ping last met one.
    met: Option<Stamp>,
    level: Level,
    /// How many of the latest answers in a row met one, and when the first came.
    in_a_row: Option<(u32, Stamp)>,
    /// The latest queue that stood, until when that counts, and when she may next ask whether it is before her entry.
    standing: Duration,
    standing_until: Stamp,
    trace_at: Stamp,
    /// Whether her latest circuit took seconds to open, and nothing has been prompt since.
    pub is_crawling: bool,
}

/// A delay that the latest late answers have all had. A queue grows or drains, so one that stays the same is the route's.
#[derive(Debug, Default)]
struct Level {
    delay: Duration,
    since: Stamp,
    answers: u32,
    strays: u8,
}

impl Level {
    fn is_shift(&mut self, delay: Duration, now: Stamp) -> bool {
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

impl Queues {
    /// How much later than predicted she expects her answers.
    pub fn lateness(&self) -> Duration {
        self.lateness
    }

    /// Whether a prompt answer has lately shown that a silence is no queue's.
    pub fn is_quick(&self, now: Stamp) -> bool {
        self.queued_until <= now && now < self.prompt_until
    }

    /// Whether one has come just now, and since the latest queue.
    pub fn was_prompt(&self, now: Stamp) -> bool {
        now + (QUICK_FOR - JUST_NOW) < self.prompt_until
    }

    /// Until then no circuit is set up, and none is taken for dead because another hop or circuit answers.
    pub fn queued_until(&self) -> Stamp {
        self.queued_until
    }

    pub fn has_met_one(&self, now: Stamp) -> bool {
        self.met.is_some_and(|then| now < then + REMEMBERED)
    }

    pub fn expects_one(&self, now: Stamp) -> bool {
        self.met.is_some_and(|then| now < then + EXPECTED_FOR)
    }

    pub fn one_stands(&self, now: Stamp) -> bool {
        now < self.standing_until
    }

    /// Whether to ping her entry now, to learn where a queue that stands is.
    pub fn is_trace_due(&mut self, turn: &mut Turn) -> bool {
        let is_due = self.one_stands(turn.now) && turn.reached(self.trace_at);
        if is_due {
            self.trace_at = turn.after(STANDING.1 / 2);
        }
        is_due
    }

    /// Takes the queue that a ping of her entry met. Returns whether that is all of one that stands, and so her own link's.
    pub fn entry_answered(&mut self, queue: Duration) -> bool {
        let is_her_own = queue >= self.standing && !self.standing.is_zero();
        if is_her_own {
            (self.standing_until, self.standing, self.in_a_row, self.trace_at) = Default::default();
        }
        is_her_own
    }

    /// Takes the delay of an answer beyond its jitter, and says what that was.
    pub fn answered(&mut self, delay: Duration, is_bulk: bool, now: Stamp) -> Delay {
        if delay > 2 * STEP {
            self.lateness = self.lateness.max(delay.min(MOST));
        }
        self.queued_until = now + QUEUE_LASTS * delay.min(MOST);
        let (count, since) = self.in_a_row.unwrap_or((0, now));
        self.in_a_row = (delay > CROWD_QUEUE / 2).then_some((count.saturating_add(1), since));
        if count >= STANDING.0 && since + STANDING.1 <= now && delay > CROWD_QUEUE {
            (self.standing_until, self.standing) = (now + REMEMBERED, delay);
        }
        if delay.is_zero() || self.level.is_shift(delay, now) {
            return Delay::None;
        }
        if delay > CROWD_QUEUE {
            self.prompt_until = Stamp::default();
        }
        if is_bulk {
            return Delay::Bulks;
        }
        if delay <= CROWD_QUEUE {
            return Delay::Slight;
        }
        self.met = Some(now);
        Delay::Queue
    }

    pub fn timed_out(&mut self, at_endpoint: bool, now: Stamp) {
        if at_endpoint {
            // An overloaded endpoint's relays are prompt.
            self.prompt_until = Stamp::default();
        }
        if !self.is_quick(now) {
            self.lateness = (2 * self.lateness + STEP).min(MOST);
        }
    }

    /// Takes word that a ping or a create was answered as soon as was expected.
    pub fn prompt(&mut self, now: Stamp) {
        (self.prompt_until, self.is_crawling) = (now + QUICK_FOR, false);
    }

    /// Takes the time in which a circuit has opened.
    pub fn opened(&mut self, rtt: Duration) {
        self.in_time();
        self.lateness = self.lateness.min(rtt);
    }

    /// A round trip was Proved.
    pub fn in_time(&mut self) {
        (self.lateness, self.is_crawling) = (self.lateness * 2 / 3, false);
    }
}
