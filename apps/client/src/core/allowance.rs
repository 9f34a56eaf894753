//! How many cells a second a client allows herself while the network may be overloaded.
//!
//! An overload makes everybody's round trips late, and those who then ask again, probe and rebuild keep it going. The
//! network did carry her usual rate. So while she meets a queue she keeps near that, with cells of every kind counted.
//! If she has sped up she is probably part of the cause, and her messages are paced too, until she slows down or the
//! allowance has grown to fit them.

use std::time::Duration;

use alibi_base::Stamp;
use rand::Rng;

use super::turn::Turn;

/// The time over which her usual rate of offers is taken, and the cells a second that she needs beside them.
const USUAL_S: f32 = 12.0;
const UPKEEP_PER_S: f32 = 0.35;
/// She has sped up when she is this many messages ahead of twice her usual rate, and of her allowance.
const AHEAD: f32 = 5.0;
/// The allowance begins at this many times her usual rate.
const FIRST_TIMES: f32 = 1.2;
/// A shorter queue than this may be her own, at a small relay.
const CROWD_QUEUE: Duration = Duration::from_millis(12);
/// A queue of this length costs her a cell, and any queue this much of her rate.
const QUEUE_PER_CELL: Duration = Duration::from_millis(150);
const FALL_PER_S: f32 = 0.1;
/// With no queue the rate rises slowly at first, and then ever faster. It has doubled in about 11 s.
const RISE_S: f32 = 25.0;
/// How long it outlasts its cause, at most.
const LASTS: Duration = Duration::from_secs(2);
/// Enough to find out whether the trouble is only her circuit's. Each message that she is ahead takes one.
const FIRST_CELLS: f32 = 5.0;
/// A queue keeps it in force for this many times its own length.
const QUEUE_TIMES: u32 = 20;
/// How long it waits for any answer at all. By then an overload would have let one through.
const AWAITS: Duration = Duration::from_millis(1_200);

#[derive(Debug, Default)]
pub struct Allowance {
    /// Her offers, and the time that they took, in which the past counts ever less.
    offers: f32,
    seconds: f32,
    ahead: f32,
    /// Those that were ahead when pacing began, and so are no part of her usual rate.
    surplus: f32,
    updated: Stamp,
    /// It is in force until the latest of these: for a queue, for an overdue answer, and for her own speed.
    queued_until: Stamp,
    awaits_until: Stamp,
    paced_until: Stamp,
    per_s: f32,
    /// The cells that may leave now. Below zero it is a debt.
    saved: f32,
    calm_since: Stamp,
    exceeded: bool,
}

impl Allowance {
    fn until(&self) -> Stamp {
        self.queued_until.max(self.awaits_until).max(self.paced_until)
    }

    pub fn is_in_force(&self, now: Stamp) -> bool {
        now < self.until()
    }

    fn paces_messages(&self, now: Stamp) -> bool {
        now < self.paced_until.max(self.awaits_until) || now < self.queued_until && self.has_sped_up()
    }

    fn usual_per_s(&self) -> f32 {
        (self.offers - self.surplus).max(0.0) / self.seconds.max(1.0) + UPKEEP_PER_S
    }

    fn has_sped_up(&self) -> bool {
        self.ahead > AHEAD
    }

    fn update(&mut self, now: Stamp) {
        let seconds = now.at_least_since(self.updated).as_secs_f32();
        let mut room_per_s = 2.0 * self.usual_per_s();
        if self.is_in_force(now) {
            self.saved = (self.saved + seconds * self.per_s).min(self.saved.max(2.0 + self.per_s / 4.0));
            room_per_s = room_per_s.max(self.per_s);
        }
        if self.offers > 0.0 && !self.paces_messages(now) {
            let kept = (-seconds / USUAL_S).exp();
            self.surplus = (self.surplus - seconds * room_per_s).max(0.0);
            (self.offers, self.seconds) = (self.offers * kept, self.seconds * kept + USUAL_S * (1.0 - kept));
        }
        (self.ahead, self.updated) = ((self.ahead - seconds * room_per_s).max(0.0), self.updated.max(now));
    }

    /// Call it before any of the times is put off.
    fn begin(&mut self, now: Stamp) {
        self.update(now);
        if !self.is_in_force(now) {
            let saved = (FIRST_CELLS - self.ahead).max(1.0);
            (self.per_s, self.saved, self.calm_since) = (FIRST_TIMES * self.usual_per_s(), saved, now);
        }
    }

    /// Takes word of a new offer. A stream keeps a pace of its own, so its steps only add to her usual rate.
    pub fn offered(&mut self, is_message: bool, now: Stamp) {
        self.update(now);
        if !is_message {
            return self.offers += 1.0;
        }
        if !self.paces_messages(now) {
            self.offers += 1.0;
            self.surplus = (self.surplus + 1.0).min(AHEAD + self.usual_per_s());
        }
        self.ahead = (self.ahead + 1.0).min(1.5 * AHEAD);
        if self.has_sped_up() && now < self.queued_until.max(self.paced_until) {
            self.paced_until = self.paced_until.max(now + LASTS);
        } else if self.has_sped_up() && now < self.awaits_until {
            self.awaits_until = now + AWAITS;
        }
    }

    /// Takes word that an answer is overdue. A queue can grow so fast that this is the first sign of it.
    pub fn overdue(&mut self, now: Stamp) {
        self.begin(now);
        self.awaits_until = now + AWAITS;
    }

    /// Takes word that a relay is full. Then the queue is that relay's, which does its own shedding.
    pub fn lift(&mut self) {
        (self.queued_until, self.awaits_until, self.paced_until) = Default::default();
    }

    pub fn heard(&mut self) {
        self.awaits_until = Stamp::default();
    }

    /// Takes word of an answer that met so long a queue.
    pub fn answered(&mut self, queue: Duration, now: Stamp) {
        self.update(now);
        if now < self.paced_until && self.saved < 1.0 {
            let rise = (now.at_least_since(self.calm_since).as_secs_f32() / RISE_S).powi(2).min(1.0);
            let step = if queue.is_zero() { rise } else { -FALL_PER_S };
            self.per_s = (self.per_s + step).max(self.usual_per_s() / FIRST_TIMES);
        }
        if queue > CROWD_QUEUE {
            self.begin(now);
            self.queued_until = self.queued_until.max(now + (QUEUE_TIMES * queue).min(LASTS));
        }
        if !queue.is_zero() {
            self.calm_since = now;
            self.spend(queue.div_duration_f32(QUEUE_PER_CELL));
        }
    }

    /// Takes word that the program was kept from running for so long. All that fell due meanwhile would leave at once.
    pub fn stalled(&mut self, time: Duration, turn: &mut Turn) {
        self.begin(turn.now);
        self.saved = self.saved.min(turn.shared.random.random());
        self.paced_until = self.paced_until.max(turn.back_off(2 * time, 0, 2 * LASTS));
    }

    /// Unless she has sped up or hears nothing, her messages need not wait, and all else gets what they leave.
    pub fn allows_message(&mut self, turn: &mut Turn) -> bool {
        !self.paces_messages(turn.now) || self.allows(turn)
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
            turn.reached(self.until());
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

    /// Whether as many offers wait as it can let out in a second or so.
    pub fn is_full(&mut self, waiting: usize, now: Stamp) -> bool {
        let is_full = now < self.paced_until && self.has_sped_up() && waiting as f32 >= 2.0 + self.per_s;
        self.exceeded |= is_full;
        is_full
    }

    /// Whether it has been full since no offer last waited.
    pub fn is_exceeded(&mut self, waiting: usize, now: Stamp) -> bool {
        self.exceeded &= now < self.paced_until && waiting > 1;
        self.exceeded
    }
}
