//! How many cells a second a client allows herself while the network may be overloaded.
//!
//! An overload makes everybody's round trips late, and those who then ask again, probe and rebuild keep it going. The
//! network did carry her usual rate. So while she meets a queue she keeps near that, with cells of every kind counted.
//! If she has sped up she is probably part of the cause, and her messages are paced too, until she slows down or the
//! allowance has grown to fit them.
//!
//! The longer a queue, the more of her rate it takes, and the more slowly answers that met none give it back. So a
//! hiccup costs a few round trips, and thousands who have filled one network come back to it gently.
//!
//! Queues that keep coming, or one that grows, are an *overload*. Then the allowance stays until what it held back has
//! left. If it ended with the queue, everybody's claims, probes and builds would leave at once, and make the next.
//! So would held messages, which would also be seconds late. So a steady sender refuses those that cannot leave at once.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use rand::Rng;

use super::level::Level;
use crate::turn::Turn;

/// The time over which her usual rate of offers is taken, and the cells a second that she needs beside them.
const USUAL_S: f32 = 12.0;
const UPKEEP_PER_S: f32 = 0.15;
/// She has sped up when she is this many messages ahead of twice her usual rate, and of her allowance.
const AHEAD: f32 = 5.0;
/// The allowance begins at this many times her usual rate. The most caution leaves her half of that.
const FIRST_TIMES: f32 = 1.2;
/// Enough to find out whether the trouble is only her circuit's. The further ahead she is, the fewer she gets.
const FIRST_CELLS: f32 = 6.5;
/// No queue cuts her rate below this, or one who sends seldom could not find out that it has passed.
const LEAST_PER_S: f32 = 1.0;
/// A shorter queue than this may be her own, at a small relay.
pub(super) const CROWD_QUEUE: Duration = Duration::from_millis(12);
/// A queue of this length halves her rate. Answers that come within the second time met the same one.
const HALVING_S: f32 = 0.05;
const ONE_QUEUE: Duration = Duration::from_millis(200);
/// Each queue doubles her caution and adds this many times its length. Each answer that met none keeps this share.
const CAUTION_PER_QUEUE: f32 = 4.0;
const CAUTION_KEPT: f32 = 0.95;
const LEAST_CAUTION_S: f32 = 0.05;
const MOST_CAUTION_S: f32 = 4.0;
/// How long it outlasts any other cause than an overload, at most.
const LASTS: Duration = Duration::from_secs(2);
/// A second queue, or a growing one, that leaves her more caution than this is an overload's.
const OVERLOADED_S: f32 = 1.0;
/// How long she remembers a queue. The allowance outlasts an overload's by one to three times this.
const REMEMBERED: Duration = Duration::from_secs(10);
/// A queue stands once so many answers in a row have met it, over at least this time. Jitter and hiccups let some by.
const STANDING: (u32, Duration) = (12, Duration::from_secs(2));
const BETWEEN_TRACES: Duration = Duration::from_secs(1);
/// A link's ordinary jitter is shorter than this.
pub(super) const LONG_QUEUE: Duration = Duration::from_millis(100);
/// How long it waits for any answer at all. By then an overload would have let one through.
const AWAITS: Duration = Duration::from_millis(1_200);
/// How long she leaves a relay alone that has shed her, on average.
const QUIET: Duration = Duration::from_millis(1_500);
/// A queue of the first length makes every answer overdue, and the questions about those would keep it full. So after one,
/// nothing but messages leaves for so many times as long, up to the last.
const DRAINING: (Duration, u32, Duration) = (Duration::from_millis(250), 10, Duration::from_secs(4));
/// She is a steady sender if she has offered more than this many messages in her usual time.
const STEADY: f32 = 4.0;

#[derive(Debug, Default)]
pub struct Allowance {
    /// Her offers, and the time that they took, in which the past counts ever less.
    offers: f32,
    seconds: f32,
    /// Her messages of about the last second, and of her usual time.
    recent: f32,
    lately: f32,
    ahead: f32,
    /// Those that were ahead when pacing began, and so are no part of her usual rate.
    surplus: f32,
    updated: Stamp,
    /// It is in force until the latest of these: for a queue, for an overdue answer, and for her own speed.
    queued_until: Stamp,
    awaits_until: Stamp,
    paced_until: Stamp,
    /// Until then it is in force too, and her caution does not fade.
    overloaded_until: Stamp,
    /// Her own part of that time, so that clients come out of one overload apart.
    lingers: Duration,
    /// Until then she has lately met a queue.
    wary_until: Stamp,
    last_queue: Duration,
    level: Level,
    /// How many of the latest answers in a row met one, however short, and when the first came.
    in_a_row: Option<(u32, Stamp)>,
    /// Until then she has lately met one that stands, or an overload's long one.
    swamped_until: Stamp,
    /// The latest such queue, and when she may next ask whether it is before her entry.
    swamping: Duration,
    trace_at: Stamp,
    /// Until then nothing but messages leaves.
    quiet_until: Stamp,
    per_s: f32,
    /// The cells that may leave now. Below zero it is a debt.
    saved: f32,
    /// The time in which answers that meet no queue raise the rate e times.
    caution_s: f32,
    cut: Cut,
}

/// What the latest queue took of her rate.
#[derive(Debug, Default)]
struct Cut {
    /// How many there have been since the allowance came into force.
    number: u32,
    until: Stamp,
    from_per_s: f32,
    queue_s: f32,
}

impl Allowance {
    pub fn new(client: &PublicKey) -> Self {
        Self { lingers: 2 * REMEMBERED * client.0[0].into() / u8::MAX.into(), ..Self::default() }
    }

    fn until(&self) -> Stamp {
        self.queued_until.max(self.awaits_until).max(self.paced_until).max(self.overloaded_until)
    }

    pub fn has_met_queue(&self, now: Stamp) -> bool {
        now < self.wary_until
    }

    /// Whether she has lately met several, which one stall of her own link does not explain.
    pub fn has_met_queues(&self, now: Stamp) -> bool {
        now < self.overloaded_until || self.has_met_queue(now) && self.cut.number > 1
    }

    /// Whether the network's queues may be why her claims are not saved.
    pub fn is_swamped(&self, now: Stamp) -> bool {
        now < self.swamped_until
    }

    /// An overload's queues change too fast for one ping to place them.
    fn may_be_own_queue(&self, now: Stamp) -> bool {
        self.is_swamped(now) && self.overloaded_until <= now
    }

    /// Whether to ping her entry now, to learn where the queue is.
    pub fn traces_queue(&mut self, turn: &mut Turn) -> bool {
        let traces = self.may_be_own_queue(turn.now) && turn.reached(self.trace_at) && self.take(turn);
        if traces {
            self.trace_at = turn.after(BETWEEN_TRACES);
        }
        traces
    }

    /// Takes the queue that a ping of her entry met. If that is all of the queue, it is her own link's and swamps nobody else.
    pub fn entry_answered(&mut self, queue: Duration) {
        if queue >= self.swamping && self.may_be_own_queue(self.updated) {
            (self.swamped_until, self.in_a_row) = Default::default();
        }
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
        let (mut room_per_s, kept) = (2.0 * self.usual_per_s(), (-seconds / USUAL_S).exp());
        if self.is_in_force(now) {
            self.saved = (self.saved + seconds * self.per_s).min(self.saved.max(2.0 + self.per_s / 4.0));
            room_per_s = room_per_s.max(self.per_s);
        }
        if self.offers > 0.0 && !self.paces_messages(now) {
            self.surplus = (self.surplus - seconds * room_per_s).max(0.0);
            (self.offers, self.seconds) = (self.offers * kept, self.seconds * kept + USUAL_S * (1.0 - kept));
        }
        (self.recent, self.lately) = (self.recent * (-seconds).exp(), self.lately * kept);
        self.fade(kept, now);
        (self.ahead, self.updated) = ((self.ahead - seconds * room_per_s).max(0.0), self.updated.max(now));
    }

    fn fade(&mut self, kept: f32, now: Stamp) {
        if self.overloaded_until <= now {
            self.caution_s *= kept;
        }
    }

    /// Call it before any of the times is put off.
    fn begin(&mut self, now: Stamp) {
        self.update(now);
        if !self.is_in_force(now) {
            let saved = (FIRST_CELLS - self.ahead.powi(2)).max(1.0);
            (self.per_s, self.saved, self.cut) = (FIRST_TIMES * self.usual_per_s(), saved, Cut::default());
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
        (self.recent, self.lately) = (self.recent + 1.0, self.lately + 1.0);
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
        (self.queued_until, self.awaits_until, self.paced_until, self.overloaded_until) = Default::default();
    }

    /// Takes word that a relay has shed her. Whatever she sent it now would have another client shed in turn.
    pub fn shed(&mut self, turn: &mut Turn) {
        let quiet = QUIET.mul_f32(turn.shared.random.random_range(0.5..1.5));
        self.quiet_until = self.quiet_until.max(turn.after(quiet));
    }

    pub fn heard(&mut self) {
        self.awaits_until = Stamp::default();
    }

    /// Takes word of an answer that met so long a queue.
    pub fn answered(&mut self, queue: Duration, now: Stamp) {
        self.update(now);
        if queue.is_zero() || self.level.is_shift(queue, now) {
            if self.is_in_force(now) && self.saved < 1.0 {
                self.per_s += 1.0 / self.caution_s.max(LEAST_CAUTION_S);
            }
            self.fade(CAUTION_KEPT, now);
        } else if queue > CROWD_QUEUE {
            self.begin(now);
            self.cut_for(queue, now);
            self.queued_until = self.queued_until.max(now + Duration::from_secs_f32(2.0 * self.caution_s).min(LASTS));
            self.wary_until = now + REMEMBERED;
            if queue > DRAINING.0 && !self.has_sped_up() {
                self.quiet_until = self.quiet_until.max(now + (DRAINING.1 * queue).min(DRAINING.2));
            }
            // The answers that one stall has held come all together.
            let grows = self.cut.until < now + ONE_QUEUE * 3 / 4 && queue > self.last_queue + CROWD_QUEUE;
            // A detour, or a route that has grown longer, adds the same time to each answer.
            let varies = std::mem::replace(&mut self.last_queue, queue).abs_diff(queue) > CROWD_QUEUE;
            if varies && self.caution_s > OVERLOADED_S && (self.cut.number > 1 || grows) {
                self.overloaded_until = now + REMEMBERED + self.lingers;
                if self.has_sped_up() {
                    self.caution_s = MOST_CAUTION_S;
                }
            }
        } else if self.is_in_force(now) {
            self.cut_for(queue, now);
        }
        let (count, since) = self.in_a_row.unwrap_or((0, now));
        self.in_a_row = (!queue.is_zero()).then_some((count.saturating_add(1), since));
        let stands = self.in_a_row.is_some_and(|(count, since)| count >= STANDING.0 && since + STANDING.1 <= now);
        if stands && queue > CROWD_QUEUE || queue > LONG_QUEUE && now < self.overloaded_until {
            (self.swamped_until, self.swamping) = (now + REMEMBERED, queue);
        }
    }

    fn cut_for(&mut self, queue: Duration, now: Stamp) {
        if self.cut.until <= now {
            let from_per_s = if self.cut.number == 0 && self.has_sped_up() { self.recent } else { self.per_s };
            self.cut = Cut { number: self.cut.number + 1, until: now + ONE_QUEUE, from_per_s, queue_s: 0.0 };
            self.caution_s = 2.0 * self.caution_s + LEAST_CAUTION_S;
        }
        let longer_s = (queue.as_secs_f32() - self.cut.queue_s).max(0.0);
        self.cut.queue_s += longer_s;
        self.grow_cautious(longer_s);
        let least_per_s = FIRST_TIMES * self.usual_per_s() / (1.0 + self.caution_s / MOST_CAUTION_S);
        self.per_s = (self.cut.from_per_s / (1.0 + self.cut.queue_s / HALVING_S)).max(least_per_s).max(LEAST_PER_S);
    }

    fn grow_cautious(&mut self, queue_s: f32) {
        self.caution_s = (self.caution_s + CAUTION_PER_QUEUE * queue_s).min(MOST_CAUTION_S);
    }

    /// Takes word that the program was kept from running for so long. All that fell due meanwhile would leave at once.
    pub fn stalled(&mut self, time: Duration, turn: &mut Turn) {
        self.begin(turn.now);
        self.saved = self.saved.min(turn.shared.random.random());
        self.grow_cautious(time.as_secs_f32());
        self.paced_until = self.paced_until.max(turn.back_off(2 * time, 0, 2 * LASTS));
    }

    /// Unless she has sped up or hears nothing, her messages need not wait, and all else gets what they leave.
    pub fn allows_message(&mut self, turn: &mut Turn) -> bool {
        !self.paces_messages(turn.now) || self.has_cells(1.0, turn)
    }

    /// Whether a cell may leave. If not, there will be a turn when one may.
    pub fn allows(&mut self, turn: &mut Turn) -> bool {
        self.has_room(1.0, turn)
    }

    fn has_room(&mut self, cells: f32, turn: &mut Turn) -> bool {
        turn.reached(self.quiet_until) && (!self.is_in_force(turn.now) || self.has_cells(cells, turn))
    }

    fn has_cells(&mut self, cells: f32, turn: &mut Turn) -> bool {
        self.update(turn.now);
        let wait = Duration::from_secs_f32((cells - self.saved).max(0.0) / self.per_s);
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

    /// The same, for what could ride on a message. No message waits while excess is refused, so a cell is left for the next.
    pub fn take_spare(&mut self, turn: &mut Turn) -> bool {
        self.update(turn.now);
        let kept = self.refuses_excess(turn.now) && self.paces_messages(turn.now);
        self.has_room(1.0 + f32::from(kept), turn) && self.take(turn)
    }

    /// No debt holds her up for over a second.
    pub fn spend(&mut self, cells: f32) {
        self.saved = (self.saved - cells).max(-self.per_s);
    }

    /// Whether a message would have to wait for it, as of its last word.
    pub fn holds_messages(&self) -> bool {
        self.updated < self.paced_until && self.saved < 1.0
    }

    /// Whether a message that cannot leave at once is refused. It is if she sends steadily into an overload, or has just
    /// sped up into a network that has queued more than once.
    pub fn refuses_excess(&self, now: Stamp) -> bool {
        let is_exceeded =
            now + LASTS / 3 < self.paced_until && self.cut.number > 1 && self.caution_s > 6.0 * LEAST_CAUTION_S;
        self.lately > STEADY && (now < self.overloaded_until || is_exceeded)
    }
}
