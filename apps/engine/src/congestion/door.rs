//! How many messages a client lets out after a queue, and which she refuses at once.
//!
//! The network did carry her usual rate. So a queue *limits* her to little more than that. Each further queue cuts the limit
//! by a share, and each clear answer adds a step. So those who send most are cut most often and by the most, and nobody is
//! cut to nothing.
//!
//! The more a queue looks like a crowd's, the smaller the steps. So a hiccup costs a few round trips, and thousands who have
//! filled one network stay just short of filling it again. See `journal/one-budget.md`.

use std::time::Duration;

use alibi_base::Stamp;
use rand::Rng;

use crate::turn::Turn;

/// The time over which her usual rate is taken.
const USUAL_S: f32 = 12.0;
/// No crowd holds her to a rate that was taken over less.
const KNOWN_S: f32 = 2.0;
/// So many round trips may be chance, and show no rate.
const BY_CHANCE: f32 = 3.0;
const OFFERED_PART: f32 = 0.7;
/// She is a steady sender if she has offered more than this many messages in her usual time.
const STEADY: f32 = 4.0;
/// A limit begins at this many times her usual rate, and so many cells a second more, which is also the least that it falls to.
const FIRST_TIMES: f32 = 1.12;
const UPKEEP_PER_S: f32 = 0.15;
/// A cut leaves this share of the limit, but no less than this share, for each cut, of what that began at.
const CUT_TO: (f32, f32) = (0.8, 0.9);
/// The cells that may leave together, beside half a second's, and those that a crowd's queue leaves her.
const AT_ONCE: f32 = 6.0;
const LEFT_IN_A_CROWD: f32 = 2.0;
/// From this caution on, she takes herself to be in a crowd.
const CROWD_S: f32 = 8.0;
const MOST_CAUTION_S: f32 = 200.0;
/// A clear answer takes a tenth off her caution, or at most this.
const WEAR_S: f32 = 0.15;
/// A crowd's limit outlasts its last queue by this, and by a random part of her caution. So those whom it holds take turns.
const LASTS: (f32, std::ops::Range<f32>) = (10.0, 0.05..0.25);
/// How long a steady sender's message waits in a crowd: about one cell's time on a slow link.
const PATIENCE: Duration = Duration::from_millis(20);
/// Her first queue may have been a stall. For this long after it, a message waits up to half as long.
const AFTER_THE_FIRST: Duration = Duration::from_secs(2);

/// What a queue shows of the network.
#[derive(Clone, Copy, PartialEq)]
pub enum Sign {
    /// It has cost no proof.
    Slight,
    /// It has spoiled a message, which took so long. A hiccup lets later ones overtake.
    Spoiled { rtt: Duration, was_overtaken: bool },
    /// It is both before her entry and beyond, as in a network that is full.
    Shared,
}

#[derive(Debug, Default)]
pub struct Door {
    updated: Stamp,
    /// Her Proved round trips of about the last second and of her usual time, and how much of that time she has sent for.
    proved: [f32; 2],
    seconds: f32,
    /// Her messages of her usual time.
    offered: f32,
    limit: Option<Limit>,
}

#[derive(Debug, Default)]
struct Limit {
    per_s: f32,
    first_per_s: f32,
    /// Those that may leave now. Below zero it is a debt.
    cells: f32,
    /// The time in which clear answers raise the rate e times.
    caution_s: f32,
    is_crowds: bool,
    cuts: i32,
    cut_at: Stamp,
    until: Stamp,
}

impl Limit {
    /// One who has no usual rate must still get the few answers that show a hiccup to be over.
    fn rate(&self) -> f32 {
        self.per_s.max(BY_CHANCE / (1.0 + self.caution_s))
    }

    fn wait_for(&self, cells: f32) -> Duration {
        Duration::from_secs_f32((cells - self.cells).max(0.0) / self.rate())
    }

    fn cut(&mut self, usual_per_s: f32, now: Stamp) {
        (self.cuts, self.cut_at) = (self.cuts + 1, now);
        let least_per_s = (self.first_per_s * CUT_TO.1.powi(self.cuts)).max(UPKEEP_PER_S);
        self.per_s = (self.per_s * CUT_TO.0).min(usual_per_s).max(least_per_s);
        self.caution_s = (2.0 * self.caution_s + CROWD_S / 2.0).min(MOST_CAUTION_S);
        self.cells = self.cells.min(LEFT_IN_A_CROWD);
    }
}

impl Door {
    fn limit(&self, now: Stamp) -> Option<&Limit> {
        self.limit.as_ref().filter(|limit| now < limit.until)
    }

    pub fn is_limited(&self, now: Stamp) -> bool {
        self.limit(now).is_some()
    }

    /// Whether she has met queue after queue, which one stall of her own link does not explain.
    pub fn is_overloaded(&self, now: Stamp) -> bool {
        self.limit(now).is_some_and(|limit| limit.cuts > 1)
    }

    /// The rate that her limit began at, if she is in a crowd.
    pub fn share_in_a_crowd(&self, now: Stamp) -> Option<f32> {
        self.limit(now).filter(|limit| limit.is_crowds).map(|limit| limit.first_per_s)
    }

    fn update(&mut self, now: Stamp) {
        let seconds = now.at_least_since(self.updated).as_secs_f32();
        if seconds == 0.0 {
            return;
        }
        let kept = (-seconds / USUAL_S).exp();
        self.proved = [self.proved[0] * (-seconds).exp(), self.proved[1] * kept];
        self.seconds = if self.offered > 0.0 { self.seconds * kept + USUAL_S * (1.0 - kept) } else { 0.0 };
        (self.offered, self.updated) = (self.offered * kept, now);
        self.limit.take_if(|limit| limit.until <= now);
        if let Some(limit) = &mut self.limit {
            limit.cells = (limit.cells + seconds * limit.rate()).min(AT_ONCE + limit.rate() / 2.0);
        }
    }

    /// What the network has carried for her. If she has had no circuit for long, most of what she has offered stands for that.
    fn usual_per_s(&self) -> f32 {
        (self.proved[1].max(OFFERED_PART * self.offered) / self.seconds.max(1.0)).max(self.proved[0] - BY_CHANCE)
    }

    pub fn proved(&mut self, now: Stamp) {
        self.update(now);
        self.proved = self.proved.map(|count| count + 1.0);
    }

    pub fn met_no_queue(&mut self, now: Stamp) {
        self.update(now);
        if let Some(limit) = &mut self.limit {
            // What she used to send has the first claim on any room.
            let least = if limit.per_s < limit.first_per_s { UPKEEP_PER_S } else { 0.0 };
            if limit.cells < AT_ONCE {
                limit.per_s += (1.0 / (limit.caution_s + WEAR_S)).max(least);
            }
            limit.caution_s -= (limit.caution_s / 10.0).min(WEAR_S);
        }
    }

    pub fn met_queue(&mut self, queue: Duration, sign: Sign, turn: &mut Turn) {
        let now = turn.now;
        self.update(now);
        let per_s = FIRST_TIMES * self.usual_per_s() + UPKEEP_PER_S;
        let first = Limit { per_s, first_per_s: per_s, cells: AT_ONCE, cuts: 1, cut_at: now, ..Limit::default() };
        let limit = self.limit.get_or_insert(first);
        // What had left by her last cut has met the same queue.
        if matches!(sign, Sign::Spoiled { rtt, .. } if limit.cut_at + rtt < now) {
            limit.cut(per_s, now);
        }
        // Her caution, in lengths of the queue, and the most that such a sign gives.
        let (times, most_s) = match sign {
            Sign::Shared if self.seconds > KNOWN_S => (500.0, MOST_CAUTION_S),
            Sign::Spoiled { was_overtaken: false, .. } if self.proved[1] > BY_CHANCE => (100.0, 2.0 * CROWD_S),
            _ => (20.0, CROWD_S / 2.0),
        };
        let caution_s = (times * queue.as_secs_f32()).min(most_s);
        if caution_s > CROWD_S {
            limit.cells = limit.cells.min(LEFT_IN_A_CROWD);
        }
        if sign != Sign::Slight || caution_s > limit.caution_s {
            limit.caution_s = limit.caution_s.max(caution_s);
            limit.is_crowds |= limit.caution_s > CROWD_S;
            let lasts_s = match limit.is_crowds {
                true => LASTS.0 + limit.caution_s * turn.shared.random.random_range(LASTS.1),
                false => 1.0 + limit.caution_s,
            };
            limit.until = now + Duration::from_secs_f32(lasts_s);
        }
    }

    /// Takes word that the program was kept from running. All that fell due meanwhile would leave at once.
    pub fn stalled(&mut self, time: Duration, turn: &mut Turn) {
        self.met_queue(time, Sign::Slight, turn);
        self.limit.iter_mut().for_each(|limit| limit.cells = limit.cells.min(1.0));
    }

    /// Takes word that the queue is her own link's, or a full relay's, which does its own shedding.
    pub fn lift(&mut self) {
        self.limit = None;
    }

    /// Takes a message, behind so many that wait, while none can leave for so long. Returns whether it is to wait too.
    pub fn admits(&mut self, waiting: usize, quiet: Duration, now: Stamp) -> bool {
        self.update(now);
        self.offered += 1.0;
        let wait = self.limit.as_ref().map(|limit| limit.wait_for(1.0 + waiting as f32).max(quiet));
        wait.zip(self.patience(now)).is_none_or(|(wait, patience)| wait <= patience)
    }

    /// How long a message may wait, if she sends steadily into a crowd. A lone one waits for its turn.
    pub fn patience(&self, now: Stamp) -> Option<Duration> {
        let limit = self.limit(now).filter(|limit| self.offered > STEADY && limit.is_crowds)?;
        Some(if limit.cuts == 1 && now < limit.cut_at + AFTER_THE_FIRST { AFTER_THE_FIRST / 2 } else { PATIENCE })
    }

    /// Whether a message may leave. If not, there will be a turn when one may.
    pub fn allows(&mut self, turn: &mut Turn) -> bool {
        self.update(turn.now);
        let wait = self.limit.as_ref().map(|limit| (limit.wait_for(1.0), limit.until));
        wait.is_none_or(|(wait, until)| wait < Duration::from_millis(1) || turn.reached(until.min(turn.now + wait)))
    }

    /// Takes word that so many cells have left. No debt holds her up for long.
    pub fn spend(&mut self, cells: f32) {
        self.limit.iter_mut().for_each(|limit| limit.cells = (limit.cells - cells).max(-1.0));
    }
}
