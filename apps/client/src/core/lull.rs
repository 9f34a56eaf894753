//! Sitting out a queue on the same circuit.
//!
//! A new circuit costs the network about a dozen round trips. If every client answered a passing queue by spending its
//! count of Unproved round trips and building another, the building would keep the queue up for ever. So a late circuit
//! holds its payload, and is probed ever more seldom until it is in time again. A detour can be told from a queue, since
//! its delay does not change.

use std::time::Duration;

use crate::chooser::is_clear_miss;
use alibi_base::Stamp;
use alibi_base::planted::{Fault, planted};
use rand::Rng;

use super::turn::Turn;

/// Two misses agree if they differ by at most this much, and by at most this part of the later one.
const AGREE_US: u32 = 2_000;
const AGREE_PART: u32 = 4;
/// So many probes in a row that agree with the time before them show a longer way.
const AGREEING: u8 = 2;
const FIRST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(4);
/// An offer waits through this much of a lull at most, or so many would leave together as to renew the queue.
const HELD_FOR: Duration = Duration::from_secs(1);
/// The queue may be at one relay only, so the circuit is left after a time drawn from this range.
const GIVE_UP_S: std::ops::Range<f32> = 3.0..9.0;
/// A lull that begins this soon after the last one carries on with its gaps.
const RECENT: Duration = Duration::from_secs(10);

/// One circuit's record of being late.
#[derive(Default)]
pub struct Lull {
    spell: Option<Spell>,
    /// Whether the last round trip missed its limit.
    missed: bool,
    /// The round trips that missed it by no more than jitter explains.
    pub narrow_misses: u32,
    /// The probes sent in this spell and in those just before it.
    probes: u32,
    ended: Option<Stamp>,
}

struct Spell {
    began: Stamp,
    give_up_at: Stamp,
    /// `None` while a probe is under way.
    probe_at: Option<Stamp>,
    last_slack_us: i32,
    agreeing: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    InTime,
    StillLate,
    /// The circuit should be left.
    Lasting,
}

impl Lull {
    pub fn is_on(&self) -> bool {
        self.spell.is_some()
    }

    /// When to refuse an offer that was made at this time.
    pub fn holds_until(&self, offered: Stamp) -> Option<Stamp> {
        self.spell.as_ref().map(|spell| spell.began.max(offered) + HELD_FOR)
    }

    /// Whether it lately met a queue, and not just a stall.
    pub fn is_wary(&self, now: Stamp) -> bool {
        self.probes > 1 && self.ended_lately(now)
    }

    fn ended_lately(&self, now: Stamp) -> bool {
        self.ended.is_some_and(|ended| now < ended + RECENT)
    }

    /// Takes the time that a round trip had to spare. One clear miss begins a lull, and so do two narrow ones.
    pub fn timed(&mut self, slack_us: i32, turn: &mut Turn) {
        self.narrow_misses += u32::from(slack_us < 0 && !is_clear_miss(slack_us));
        let again = std::mem::replace(&mut self.missed, slack_us < 0) && slack_us < 0;
        // The planted bug sends on through a detour, which a lull would stop as well as the count does.
        if (again || is_clear_miss(slack_us)) && !planted(Fault::PayloadAfterCount) {
            self.begin(slack_us, turn);
        }
    }

    /// Takes the time that a probe on trial had to spare. Only a clear miss is not for the trial to judge.
    pub fn tried(&mut self, slack_us: i32, turn: &mut Turn) {
        if is_clear_miss(slack_us) {
            self.begin(slack_us, turn);
        }
    }

    fn begin(&mut self, slack_us: i32, turn: &mut Turn) {
        if self.is_on() {
            return;
        }
        self.probes = if self.ended_lately(turn.now) { self.probes } else { 0 };
        self.spell = Some(Spell {
            began: turn.now,
            give_up_at: turn.now + Duration::from_secs_f32(turn.shared.random.random_range(GIVE_UP_S)),
            probe_at: Some(self.next_probe(turn)),
            last_slack_us: slack_us,
            agreeing: 0,
        });
    }

    /// Most lulls come of one stall, which is over by the time that it is noticed. So the first probe does not wait.
    fn next_probe(&self, turn: &mut Turn) -> Stamp {
        match self.probes.checked_sub(1) {
            None => turn.after(Duration::ZERO),
            Some(doublings) => turn.back_off(FIRST_GAP, doublings, LONGEST_GAP),
        }
    }

    /// Whether to send a probe now. A client with nothing to send only tells a stall or a detour from a queue.
    pub fn take_probe(&mut self, offers_wait: bool, turn: &mut Turn) -> bool {
        let Some(spell) = &mut self.spell else { return false };
        let wanted = offers_wait || self.probes == 0 || spell.agreeing > 0;
        let due = wanted && spell.probe_at.take_if(|at| turn.reached(*at)).is_some();
        self.probes += u32::from(due);
        due
    }

    /// Takes the time that a probe in the lull had to spare, or `None` if it had a flaw.
    pub fn probed(&mut self, slack_us: Option<i32>, turn: &mut Turn) -> Finding {
        if slack_us.is_some_and(|slack_us| slack_us >= 0) {
            (self.spell, self.missed, self.ended) = (None, false, Some(turn.now));
            return Finding::InTime;
        }
        let next = self.next_probe(turn);
        let Some(spell) = &mut self.spell else { return Finding::StillLate };
        let agrees = slack_us.is_some_and(|slack_us| {
            let before_us = std::mem::replace(&mut spell.last_slack_us, slack_us);
            slack_us.abs_diff(before_us) <= AGREE_US.min(slack_us.unsigned_abs() / AGREE_PART)
        });
        spell.agreeing = if agrees { spell.agreeing + 1 } else { 0 };
        spell.probe_at = Some(next);
        if spell.agreeing >= AGREEING || spell.give_up_at <= turn.now { Finding::Lasting } else { Finding::StillLate }
    }
}
