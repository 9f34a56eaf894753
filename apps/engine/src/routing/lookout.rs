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
/// A diversion may begin with a gap, which swallows the looks that meet it. So a dead circuit's is repeated, for about 10 s.
const REPEATS: u8 = 4;
const REPEAT_GAP: Duration = Duration::from_secs(2);
/// A long way has jitter of its own: up to one part in so many of the time that it adds.
const FAR_JITTER_PARTS: u32 = 4;
/// Probes are given up soon after this, under either timing.
const TOO_SLOW_FOR_PROBES_US: u32 = 1_000_000;
/// What jitter may add to a stage that does not have her own link in it.
const BACKBONE_REACH_US: u32 = 10_000;

#[derive(Default)]
pub struct Lookout {
    /// Each stage's least time.
    usual: Option<StageTimes>,
    /// The first round trip since the circuit's latest Proved one. `None` until it has carried payload, or taken over.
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
    /// How late the entry has answered since then. Every silence has it pinged.
    entry_us: Option<u32>,
    /// How often a look was repeated since the circuit was taken for dead.
    repeats: Option<u8>,
}

impl Far {
    /// A longer way lengthens one link, so the entry's answer has all of its delay or none. An overload's queues are at every link.
    fn is_at_one_link(&self, added_us: u32, slack: Slack) -> bool {
        let none_us = BACKBONE_REACH_US.max(slack.reach_us() as u32);
        added_us > FAR_US
            && self.entry_us.is_some_and(|us| us <= none_us || us.abs_diff(added_us) <= added_us / FAR_JITTER_PARTS)
    }

    /// How far two times may differ and still agree, if so much is added to them.
    fn alike_us(&self, added_us: u32, slack: Slack) -> u32 {
        let its_own_us = if self.is_at_one_link(added_us, slack) { added_us / FAR_JITTER_PARTS } else { 0 };
        its_own_us.max(slack.reach_us() as u32)
    }
}

/// Times in a row that were all too late.
struct Spell {
    /// As it was when the spell began, lest the shift come to pass for jitter.
    slack: Slack,
    /// What the latest two had to spare.
    recent_us: [Option<i32>; 2],
    /// How much longer than usual the latest was.
    added_us: u32,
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

    /// Takes the times of a probe or a round trip, what it had to spare, the stage that missed its limit by most, and what the
    /// circuit usually has.
    pub fn timed(&mut self, times: StageTimes, slack_us: i32, late_stage: Option<usize>, slack: Slack, now: Stamp) {
        let usual = self.usual.get_or_insert(times);
        lower(usual, &times);
        let usual = *usual;
        let added_to = |stage: usize| times[stage] - usual[stage];
        // Her link's jitter explains nothing in a later stage.
        let is_late_further_on = late_stage.is_some_and(|stage| stage > 0 && added_to(stage) > BACKBONE_REACH_US);
        if !is_late_further_on && !self.spell.as_ref().map_or(slack, |spell| spell.slack).is_surprise(slack_us) {
            self.spell = None;
            self.far = Far { awaited: self.far.awaited, next_at: self.far.next_at, ..Far::default() };
            return;
        }
        let added_us = (0..times.len()).map(added_to).sum();
        if added_us > FAR_US {
            self.overdue();
        }
        let begin = || Spell {
            slack,
            recent_us: [None; 2],
            added_us,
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
        let alike_us = self.far.alike_us(added_us, slack);
        let is_alike = |before_us: i32| before_us.abs_diff(slack_us) <= alike_us;
        let is_alike = spell.recent_us.into_iter().flatten().any(is_alike);
        (spell.recent_us, spell.was_alike) = ([Some(slack_us), spell.recent_us[0]], spell.was_alike || is_alike);
        // A node that wakes answers every repeat at once, and that is one time.
        let is_another = self.far.repeats <= Some(0) || spell.look_at <= now;
        spell.unlike = if is_alike { 0 } else { spell.unlike.saturating_add(is_another.into()) };
        spell.added_us = added_us;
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

    /// The latest two times are compared again, since they may have come first.
    pub fn entry_answered(&mut self, late_us: u32) {
        let was_too_slow = self.is_entry_too_slow();
        self.far.entry_us = self.from_seq.and(Some(late_us));
        if let Some(spell) = &mut self.spell
            && let [Some(latest_us), Some(before_us)] = spell.recent_us
            && latest_us.abs_diff(before_us) <= self.far.alike_us(spell.added_us, spell.slack)
        {
            (spell.was_alike, spell.unlike) = (true, 0);
        }
        if self.is_entry_too_slow() && !was_too_slow && !self.is_looking_far() && !self.is_told() {
            self.far.allowed = 1;
        }
    }

    fn is_entry_too_slow(&self) -> bool {
        self.far.entry_us > Some(TOO_SLOW_FOR_PROBES_US)
    }

    fn is_told(&self) -> bool {
        self.spell.as_ref().is_some_and(|spell| spell.is_told)
    }

    /// Takes word that the circuit is taken for dead, and returns whether it must stay open, in case it is only slow.
    pub fn left_for_dead(&mut self) -> bool {
        self.far.has_begun = self.far.awaited > 0 || self.is_told();
        self.far.repeats.get_or_insert(0);
        self.overdue();
        self.is_looking_far()
    }

    pub fn is_looking_far(&self) -> bool {
        self.far.allowed + self.far.awaited > 0
    }

    /// A circuit that `can_probe` need not, unless the answers would come too late.
    pub fn may_look_far(&mut self, can_probe: bool, turn: &mut Turn) -> bool {
        let is_waiting = self.far.allowed == 0 && self.far.awaited > 0 && !self.is_told();
        if let Some(repeats @ ..REPEATS) = self.far.repeats
            && is_waiting
            && turn.reached(self.far.next_at + REPEAT_GAP)
        {
            (self.far.allowed, self.far.repeats) = (1, Some(repeats + 1));
        }
        self.far.allowed *= u8::from(!can_probe || self.is_entry_too_slow());
        self.far.allowed > 0 && turn.reached(self.far.next_at)
    }

    pub fn looking_far(&mut self, has_left: bool, turn: &mut Turn) {
        let Far { allowed, awaited, next_at, .. } = &mut self.far;
        (*allowed, *awaited, *next_at) = (*allowed - 1, *awaited + u8::from(has_left), turn.after(FAR_GAP));
    }

    /// Takes the end of such a look, after its times.
    pub fn looked(&mut self, is_answered: bool) {
        self.far.awaited -= 1;
        let spell = self.spell.as_ref().filter(|spell| !spell.is_told);
        self.far.allowed = match spell.map(|spell| spell.unlike) {
            Some(_) if !is_answered => self.far.allowed,
            Some(0) => MOST_UNANSWERED,
            Some(1) if spell.is_some_and(|it| self.far.is_at_one_link(it.added_us, it.slack)) => MOST_UNANSWERED,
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
            let is_likely = spell.was_alike || !is_doubted || self.far.is_at_one_link(spell.added_us, spell.slack);
            let is_steady = spell.unlike < 2 && spell.unanswered < 2 && is_likely;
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
