//! Telling a lasting shift in a stage's time from a stall.
//!
//! **The rule.** A stage has shifted if every time of the circuit, through six looks over three seconds, missed its limit by
//! more than jitter explains. A stall holds only the packets that meet it, so some look gets through. A longer way holds all.
//!
//! Receipts cannot show the difference. Either cause leaves a few late ones, and then the client sends no more payload on that
//! circuit. So she goes on probing it, even after she has left it, and signs what she finds. See `journal/shifts.md`.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::client::Trip;
use alibi_proof::StageTimes;
use alibi_records::receipts::Shift;

use crate::congestion::allowance::Allowance;
use crate::congestion::slack::Slack;
use crate::turn::Turn;

const LOOKS: u8 = 6;
/// No ordinary stall covers two looks.
const GAP: Duration = Duration::from_millis(600);
/// A circuit that answers none of so many probes in a row is silent, which is no shift.
const MOST_UNANSWERED: u8 = 4;
/// Once a circuit has slowed by this much, its cues and echoes come after it has given up on them.
const FAR_US: u32 = 200_000;
/// So that each answer is another look, although they overlap.
const FAR_GAP: Duration = Duration::from_millis(650);

#[derive(Default)]
pub struct Lookout {
    /// Each stage's least time.
    usual: Option<StageTimes>,
    /// The first round trip since the circuit's latest Proved one. `None` until it has carried payload.
    from_seq: Option<u64>,
    spell: Option<Box<Spell>>,
    /// Its own latest.
    pub probe: Option<Trip>,
    far: Far,
}

/// Looks at a circuit that is too slow for probes. It gets one, and more only while their times agree, as no overload's do.
#[derive(Default)]
struct Far {
    /// Whether it has had that one since the circuit was last in time.
    has_begun: bool,
    allowed: u8,
    awaited: u8,
    next_at: Stamp,
}

/// Times in a row that were all too late.
struct Spell {
    /// As it was when the spell began, lest the shift come to pass for jitter.
    slack: Slack,
    /// What the latest two had to spare.
    recent_us: [Option<i32>; 2],
    /// Whether any time was like one of the two before it, and how many since were not. One may have met a stall.
    was_alike: bool,
    unlike: u8,
    least: StageTimes,
    looks: u8,
    /// An answer from then on is another look.
    look_at: Stamp,
    probe_at: Stamp,
    unanswered: u8,
    is_told: bool,
}

impl Lookout {
    pub fn sent(&mut self, seq: u64) {
        self.from_seq.get_or_insert(seq);
    }

    pub fn proved(&mut self, seq: u64) {
        self.from_seq = self.from_seq.max(Some(seq + 1));
    }

    /// Takes the times of a probe or a round trip, what it had to spare, and what the circuit usually has.
    pub fn timed(&mut self, times: StageTimes, slack_us: i32, slack: Slack, now: Stamp) {
        lower(self.usual.get_or_insert(times), &times);
        if !self.spell.as_ref().map_or(slack, |spell| spell.slack).is_surprise(slack_us) {
            (self.spell, self.far.has_begun, self.far.allowed) = (None, false, 0);
            return;
        }
        if self
            .usual
            .iter()
            .flat_map(|usual| usual.iter())
            .zip(times.iter())
            .map(|(usual_us, us)| us - usual_us)
            .sum::<u32>()
            > FAR_US
        {
            self.overdue();
        }
        let begin = || Spell {
            slack,
            recent_us: [None; 2],
            was_alike: false,
            unlike: 0,
            least: times,
            looks: 0,
            look_at: now,
            probe_at: now,
            unanswered: 0,
            is_told: false,
        };
        let spell = self.spell.get_or_insert_with(|| begin().into());
        let is_alike = |before_us: i32| before_us.abs_diff(slack_us) as f32 <= slack.reach_us();
        let is_alike = spell.recent_us.into_iter().flatten().any(is_alike);
        (spell.recent_us, spell.was_alike) = ([Some(slack_us), spell.recent_us[0]], spell.was_alike || is_alike);
        spell.unlike = if is_alike { 0 } else { spell.unlike.saturating_add(1) };
        lower(&mut spell.least, &times);
        if spell.look_at <= now && spell.looks < LOOKS {
            // The first look may have met a stall in another stage, or only part of the shift.
            if spell.looks == 1 {
                spell.least = times;
            }
            (spell.looks, spell.look_at, spell.probe_at, spell.unanswered) = (spell.looks + 1, now + GAP, now + GAP, 0);
        }
    }

    /// Takes word that an answer took too long to be timed, or never came.
    pub fn overdue(&mut self) {
        if self.from_seq.is_some() && !std::mem::replace(&mut self.far.has_begun, true) {
            self.far.allowed = 1;
        }
    }

    /// Takes word that the circuit is taken for dead, and returns whether it must stay open, in case it is only slow.
    pub fn left_for_dead(&mut self) -> bool {
        self.far.has_begun = self.far.awaited > 0 || self.spell.as_ref().is_some_and(|spell| spell.is_told);
        self.overdue();
        self.is_looking_far()
    }

    pub fn is_looking_far(&self) -> bool {
        self.far.allowed + self.far.awaited > 0
    }

    /// Only a circuit that `is_cued` needs to.
    pub fn may_look_far(&mut self, is_cued: bool, turn: &mut Turn) -> bool {
        self.far.allowed *= u8::from(is_cued);
        self.far.allowed > 0 && turn.reached(self.far.next_at)
    }

    pub fn looking_far(&mut self, has_left: bool, turn: &mut Turn) {
        let Far { allowed, awaited, next_at, .. } = &mut self.far;
        (*allowed, *awaited, *next_at) = (*allowed - 1, *awaited + u8::from(has_left), turn.after(FAR_GAP));
    }

    /// Takes the end of such a look, after its times.
    pub fn looked(&mut self, is_answered: bool) {
        self.far.awaited -= 1;
        self.far.allowed = match self.spell.as_ref().filter(|spell| !spell.is_told).map(|spell| spell.unlike) {
            Some(_) if !is_answered => self.far.allowed,
            Some(0) => MOST_UNANSWERED,
            // The first time may have met only a part of the shift.
            Some(1 | 2) => 1,
            _ => 0,
        };
    }

    /// Whether the circuit must stay open for more looks.
    pub fn is_looking(&self) -> bool {
        self.is_probing() || self.is_looking_far()
    }

    fn is_probing(&self) -> bool {
        self.from_seq.is_some()
            && self.spell.as_ref().is_some_and(|spell| !spell.is_told && spell.unanswered <= MOST_UNANSWERED)
    }

    /// A detour passes for a queue, and new circuits then use up the allowance. So a steady delay is probed without it.
    /// One that keeps changing may be an overload, and adds nothing to the probes of a circuit that `is_doubted`.
    pub fn may_probe(&self, is_doubted: bool, allowance: &mut Allowance, turn: &mut Turn) -> bool {
        self.spell.as_ref().filter(|spell| self.is_probing() && turn.reached(spell.probe_at)).is_some_and(|spell| {
            let is_steady = spell.unlike < 2 && spell.unanswered < 2 && (spell.was_alike || !is_doubted);
            is_steady || !is_doubted && allowance.take(turn)
        })
    }

    pub fn probing(&mut self, probe: Option<Trip>, turn: &mut Turn) {
        self.probe = probe;
        if let Some(spell) = &mut self.spell {
            (spell.probe_at, spell.unanswered) = (turn.after(GAP), spell.unanswered + 1);
        }
    }

    /// Gives each shift once. The session has `sent` so many round trips.
    pub fn take_shift(&mut self, sent: u64) -> Option<Shift> {
        let spell = self.spell.as_mut().filter(|spell| spell.looks == LOOKS && !spell.is_told)?;
        (spell.is_told, self.far.allowed) = (true, 0);
        let (usual, seqs) = (self.usual?, self.from_seq?..sent);
        let stage = (0..usual.len()).max_by_key(|&stage| spell.least[stage].saturating_sub(usual[stage]))?;
        Some(Shift { stage: stage as u8, before_us: usual[stage], during_us: spell.least[stage], seqs })
    }
}

fn lower(least: &mut StageTimes, times: &StageTimes) {
    least.iter_mut().zip(times.iter()).for_each(|(least_us, &us)| *least_us = us.min(*least_us));
}
