//! The one budget for all that is not payload, so that a failure never raises a client's load.
//!
//! She pays from savings, which time adds to slowly, and Proved round trips in proportion. A queue makes her *quiet* for a
//! random time that doubles with each, and shrinks with clear answers.
//!
//! A silent or late circuit may have met such a queue, or a death. Until a prompt answer has ruled the first out, she is
//! *unheard*: her savings wait, and she only pings her entry. See `journal/one-budget.md`.

use std::time::Duration;

use alibi_base::Stamp;
use rand::Rng;

use crate::turn::Turn;

/// A plan, or a circuit's handshakes, cost the network about as much as this many cells.
pub const SET_UP_CELLS: f32 = 4.0;
const MOST_SAVED: f32 = 64.0;
const PER_S: f32 = 0.75;
/// What each cell of a Proved round trip earns, beside a whole one for the round trip.
const PER_CELL: f32 = 0.125;
/// Her quiet time is at first so many times as long as the queue. Each clear answer keeps this share of it.
const QUIET_PER_QUEUE: u32 = 2;
const QUIET_KEPT: f32 = 0.7;
const LONGEST_QUIET: Duration = Duration::from_secs(1);
/// How long she leaves a relay alone that has shed her, on average.
const AFTER_SHEDDING: Duration = Duration::from_millis(1_500);
/// While she is unheard, one cell may still leave so often, since it may be only her entry that is dead or slow.
const WHILE_UNHEARD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Budget {
    /// How far her savings are below the most.
    spent: f32,
    updated: Stamp,
    /// The cells that have left since that was last asked.
    sent: f32,
    /// Her latest quiet time, on average, and its end.
    quiet: Duration,
    quiet_until: Stamp,
    /// While she is unheard: since when, and when one more cell may leave.
    unheard: Option<(Stamp, Stamp)>,
}

impl Budget {
    fn cells(&mut self, now: Stamp) -> f32 {
        self.spent = (self.spent - PER_S * now.at_least_since(self.updated).as_secs_f32()).max(0.0);
        self.updated = self.updated.max(now);
        MOST_SAVED - self.spent
    }

    /// Takes a Proved round trip of so many cells.
    pub fn earn(&mut self, cells: u32) {
        self.spent = (self.spent - 1.0 - PER_CELL * cells as f32).max(0.0);
    }

    /// Takes word that a circuit has passed its probes. Only the tries that fail use her savings up.
    pub fn refund_set_up(&mut self) {
        self.spent = (self.spent - SET_UP_CELLS).max(0.0);
    }

    pub fn met_no_queue(&mut self) {
        self.quiet = self.quiet.mul_f32(QUIET_KEPT);
    }

    pub fn met_queue(&mut self, queue: Duration, turn: &mut Turn) {
        // Answers that come while she is quiet have met the same one.
        if self.quiet_until <= turn.now {
            self.quiet = (2 * self.quiet).max(QUIET_PER_QUEUE * queue).min(LONGEST_QUIET);
            self.be_quiet(self.quiet, turn);
        }
    }

    /// Takes word that a relay has shed her. Whatever she sent it now would have another client shed in turn.
    pub fn shed(&mut self, turn: &mut Turn) {
        self.be_quiet(AFTER_SHEDDING, turn);
    }

    fn be_quiet(&mut self, about: Duration, turn: &mut Turn) {
        self.be_quiet_until(turn.now + about.mul_f32(turn.shared.random.random_range(0.5..1.5)));
    }

    pub fn be_quiet_until(&mut self, until: Stamp) {
        self.quiet_until = self.quiet_until.max(until);
    }

    pub fn is_quiet(&self, turn: &mut Turn) -> bool {
        !turn.reached(self.quiet_until)
    }

    /// Takes word, in each turn, whether she is unheard.
    pub fn mind_silence(&mut self, is_unheard: bool, now: Stamp) {
        self.unheard = self.unheard.or(Some((now, now + WHILE_UNHEARD))).filter(|_| is_unheard);
    }

    pub fn is_unheard(&self) -> bool {
        self.unheard.is_some()
    }

    fn may_speak(&self, turn: &mut Turn) -> bool {
        !self.is_quiet(turn) && self.unheard.is_none_or(|(_, next)| turn.reached(next))
    }

    /// Whether a cell may leave. If not, there will be a turn when one may.
    pub fn allows(&mut self, turn: &mut Turn) -> bool {
        let wait = Duration::from_secs_f32((1.0 - self.cells(turn.now)).max(0.0) / PER_S);
        self.may_speak(turn) && (wait < Duration::from_millis(1) || turn.reached(turn.now + wait))
    }

    /// Spends a cell, if one may leave.
    pub fn take(&mut self, turn: &mut Turn) -> bool {
        let allowed = self.allows(turn);
        self.spend(f32::from(allowed));
        allowed
    }

    /// A query is part of its message, and has a back-off of its own. So it needs no savings.
    pub fn take_for_query(&mut self, turn: &mut Turn) -> bool {
        let allowed = self.may_speak(turn);
        self.sent += f32::from(allowed);
        allowed
    }

    /// Nor does a claim, since a promise rests on it. It only gives a queue a little time to drain.
    pub fn take_for_claim(&self, turn: &mut Turn) -> bool {
        !self.is_quiet(turn) && self.unheard.is_none_or(|(since, _)| turn.reached(since + 2 * WHILE_UNHEARD))
    }

    /// Spends so many for a probe that an all-clear or a shift needs. That cannot wait for her quiet to end.
    pub fn take_for_look(&mut self, cells: f32, now: Stamp) -> bool {
        let allowed = self.cells(now) >= cells && !self.is_unheard();
        if allowed {
            (self.spent, self.sent) = (self.spent + cells, self.sent + 1.0);
        }
        allowed
    }

    /// Spends cells that were allowed, or that belong with one that was.
    pub fn spend(&mut self, cells: f32) {
        (self.spent, self.sent) = ((self.spent + cells).min(MOST_SAVED + SET_UP_CELLS), self.sent + cells);
        if let Some((_, next)) = self.unheard.as_mut().filter(|_| cells >= 1.0) {
            *next = self.updated + WHILE_UNHEARD;
        }
    }

    /// The cells that have left since the last time.
    pub(super) fn take_sent(&mut self) -> f32 {
        std::mem::take(&mut self.sent)
    }
}
