//! How many cells a second a client allows herself while she is part of a crowd that overloads the network.
//!
//! An overload makes everybody's round trips late, and those who then ask again, probe and rebuild keep it going. The
//! network did carry her usual rate. So if she has sped up and meets a queue, she keeps near that rate, with cells of
//! every kind counted. It ends by itself once she no longer offers more.

use std::time::Duration;

use alibi_base::Stamp;
use rand::Rng;

use super::turn::Turn;

/// The time over which her usual rate of messages is taken, and the cells a second that she needs beside them.
const USUAL_S: f32 = 12.0;
const UPKEEP_PER_S: f32 = 0.35;
/// She has sped up when she is this many messages ahead of twice her usual rate.
const AHEAD: f32 = 3.0;
/// The allowance begins at this many times her usual rate.
const FIRST_TIMES: f32 = 1.2;
/// Her own haste may cause a shorter queue than this at a small relay.
const CROWD_QUEUE: Duration = Duration::from_millis(12);
/// A queue of this length costs her a cell, and any queue this much of her rate.
const QUEUE_PER_CELL: Duration = Duration::from_millis(150);
const FALL_PER_S: f32 = 0.1;
/// With no queue the rate rises slowly at first, and then ever faster. It has doubled in about 11 s.
const RISE_S: f32 = 25.0;
const LASTS: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Allowance {
    /// Her messages, and the time that they took, in which the past counts ever less.
    messages: f32,
    seconds: f32,
    ahead: f32,
    updated: Stamp,
    /// It is in force until then, and while it `awaits` any answer at all.
    until: Stamp,
    awaits: bool,
    per_s: f32,
    /// The cells that may leave now. Below zero it is a debt.
    saved: f32,
    calm_since: Stamp,
    exceeded: bool,
}

impl Allowance {
    pub fn is_in_force(&self, now: Stamp) -> bool {
        self.awaits || now < self.until
    }

    fn usual_per_s(&self) -> f32 {
        self.messages / self.seconds.max(1.0) + UPKEEP_PER_S
    }

    fn has_sped_up(&self) -> bool {
        self.ahead > AHEAD
    }

    fn update(&mut self, now: Stamp) {
        let seconds = now.at_least_since(self.updated).as_secs_f32();
        if self.is_in_force(now) {
            self.saved = (self.saved + seconds * self.per_s).min(2.0 + self.per_s / 4.0);
        } else if self.messages > 0.0 {
            let kept = (-seconds / USUAL_S).exp();
            (self.messages, self.seconds) = (self.messages * kept, self.seconds * kept + USUAL_S * (1.0 - kept));
        }
        self.ahead = (self.ahead - 2.0 * seconds * self.usual_per_s()).max(0.0);
        self.updated = self.updated.max(now);
    }

    fn begin(&mut self, saved: f32, now: Stamp) {
        if !self.is_in_force(now) {
            (self.per_s, self.saved, self.calm_since) = (FIRST_TIMES * self.usual_per_s(), saved, now);
        }
    }

    /// Takes word of a new message.
    pub fn offered(&mut self, now: Stamp) {
        self.update(now);
        self.messages += f32::from(!self.is_in_force(now));
        self.ahead = (self.ahead + 1.0).min(2.0 * AHEAD);
        if now < self.until && self.has_sped_up() && self.saved < 1.0 {
            self.until = self.until.max(now + LASTS);
        }
    }

    /// Takes word that an answer is overdue. A queue can grow so fast that this is the first sign of it.
    pub fn overdue(&mut self, now: Stamp) {
        self.update(now);
        if self.has_sped_up() {
            self.begin(1.0, now);
            self.awaits = true;
        }
    }

    pub fn heard(&mut self) {
        self.awaits = false;
    }

    /// Takes word of an answer that met so long a queue.
    pub fn answered(&mut self, queue: Duration, now: Stamp) {
        self.update(now);
        if self.is_in_force(now) && self.saved < 1.0 {
            let rise = (now.at_least_since(self.calm_since).as_secs_f32() / RISE_S).powi(2).min(1.0);
            let step = if queue.is_zero() { rise } else { -FALL_PER_S };
            self.per_s = (self.per_s + step).max(self.usual_per_s());
        }
        if queue > CROWD_QUEUE && self.has_sped_up() {
            self.begin(0.0, now);
            self.until = self.until.max(now + LASTS);
        }
        if !queue.is_zero() {
            self.calm_since = now;
            self.spend(queue.div_duration_f32(QUEUE_PER_CELL));
        }
    }

    /// Takes word that the program was kept from running for so long. All that fell due meanwhile would leave at once.
    pub fn stalled(&mut self, time: Duration, turn: &mut Turn) {
        self.update(turn.now);
        self.begin(turn.shared.random.random(), turn.now);
        self.until = self.until.max(turn.back_off(2 * time, 0, 2 * LASTS));
    }

    /// Whether a cell may leave. If not, there will be a turn when one may.
    pub fn allows(&mut self, turn: &mut Turn) -> bool {
        if !self.is_in_force(turn.now) {
            return true;
        }
        self.update(turn.now);
        let wait = Duration::from_secs_f32((1.0 - self.saved).max(0.0) / self.per_s);
        let allowed = wait < Duration::from_millis(1);
        if !allowed {
            turn.after(wait);
            turn.reached(self.until);
        }
        allowed
    }

    /// Spends a cell, if one may leave.
    pub fn take(&mut self, turn: &mut Turn) -> bool {
        let allowed = self.allows(turn);
        self.spend(f32::from(allowed));
        allowed
    }

    /// No debt holds her up for over a second.
    pub fn spend(&mut self, cells: f32) {
        self.saved = (self.saved - cells).max(-self.per_s);
    }

    /// Whether far more offers wait than it can let out. That holds until they are gone.
    pub fn is_exceeded(&mut self, waiting: usize, now: Stamp) -> bool {
        self.exceeded &= waiting > 1;
        self.exceeded |= self.is_in_force(now) && waiting as f32 > 2.0 * self.per_s + AHEAD;
        self.exceeded
    }
}
