//! Watching a circuit after an Unproved round trip, for its all-clear or a lasting shift.
//!
//! A stall holds only the packets that meet it, and a longer way holds all. Receipts cannot show the difference, since after
//! either she sends no more payload on that circuit. So she probes it, even once she has left it, and signs what she finds.
//! An Unproved round trip raises an alert unless she signs its all-clear. Whatever fails here can therefore only add alerts.
//! A circuit can also be held up so that no payload leaves, as under `echo`, or no round trip ends. She then signs an outage.
//! See `journal/all-clear.md`.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::client::Trip;
use alibi_proof::StageTimes;
use alibi_records::receipts::{AllClear, MAX_CLAIMS, Shift};

use crate::congestion::slack::Slack;
use crate::turn::Turn;

/// Between the probes of a steady delay. No ordinary stall covers two.
const GAP: Duration = Duration::from_millis(500);
/// Between any others.
const SLOW_GAP: Duration = Duration::from_secs(1);
/// The next round trip, or a probe that the circuit's health needs, usually clears it by then.
const FIRST_GAP: Duration = Duration::from_millis(300);
/// By then a stall is over, or a passing queue has drained.
const DRAINED: Duration = Duration::from_secs(2);
/// The probes for a piece are spread over this time.
const PIECE_TIME: Duration = Duration::from_millis(1_200);
/// On a lossy link, round trips share their all-clears.
const BETWEEN_ALL_CLEARS: Duration = Duration::from_secs(1);
/// So many late answers in a row, a gap apart, are a shift.
const LOOKS: u8 = 7;
/// A circuit that answers none of so many probes in a row is silent, which is no shift.
const MOST_UNANSWERED: u8 = 3;

#[derive(Clone, Copy)]
pub enum Price {
    Usual,
    /// For a probe of a circuit that may be in a queue.
    High,
}

impl Price {
    pub fn cells(self) -> f32 {
        if matches!(self, Self::High) { 4.0 } else { 1.0 }
    }
}

#[derive(Default)]
pub struct Lookout {
    /// Each stage's least time.
    usual: Option<StageTimes>,
    /// The first round trip since the circuit's latest Proved one. `None` until it has carried payload.
    from_seq: Option<u64>,
    doubts: Vec<Doubt>,
    /// The round trips that are cleared, and when their all-clear may be signed.
    cleared: Vec<u64>,
    sign_at: Stamp,
    outage: Outage,
    spell: Option<Box<Spell>>,
    /// Its own probes that are under way.
    probes: Vec<Trip>,
    /// When an answer in time was first wanted, since none was.
    began: Stamp,
    probe_at: Stamp,
}

/// An Unproved round trip that may yet be cleared.
pub struct Doubt {
    seq: u64,
    /// Only what began after it had ended shows anything.
    from_trip: Trip,
    /// The cells that must come back in time, and how many have.
    cells: u32,
    shown: u32,
    until: Stamp,
}

#[derive(Default, PartialEq)]
enum Outage {
    #[default]
    None,
    /// It is one, unless an answer is in time by then. It began before the round trip of this number.
    At(Stamp, u64),
    Told,
}

/// Times in a row that were all later than jitter explains.
struct Spell {
    /// As it was when the spell began, lest the shift come to pass for jitter.
    slack: Slack,
    least: StageTimes,
    looks: u8,
    /// An answer from then on is another look.
    look_at: Stamp,
    unanswered: u8,
    /// What the latest had to spare, and whether that was like the one before, as an overload's times are not.
    slack_us: i32,
    is_steady: bool,
    is_told: bool,
}

impl Doubt {
    /// The time by which it was `late` has been spent already.
    pub fn new(seq: u64, from_trip: Trip, cells: u32, late: Duration, now: Stamp) -> Self {
        Self { seq, from_trip, cells, shown: 0, until: now + AllClear::SHOWN_WITHIN.saturating_sub(late) }
    }
}

impl Lookout {
    pub fn sent(&mut self, seq: u64) {
        self.from_seq.get_or_insert(seq);
    }

    pub fn proved(&mut self, seq: u64) {
        self.from_seq = self.from_seq.max(Some(seq + 1));
    }

    pub fn unproved(&mut self, doubt: Doubt, now: Stamp) {
        self.begin(now);
        self.doubts.push(doubt);
    }

    /// Takes word that the circuit is unfit while she has round trips to make. The session has `sent` so many.
    pub fn holds_up(&mut self, sent: u64, now: Stamp) {
        if self.outage == Outage::None {
            self.begin(now);
            self.outage = Outage::At(now + AllClear::AWAITED_FOR, sent);
        }
    }

    fn begin(&mut self, now: Stamp) {
        if self.wanted_cells().is_none() {
            (self.began, self.probe_at) = (now, now + FIRST_GAP);
        }
    }

    /// The most cells that must come back in time, lest there be an alert.
    fn wanted_cells(&self) -> Option<u32> {
        self.doubts.iter().map(|doubt| doubt.cells).chain(matches!(self.outage, Outage::At(..)).then_some(1)).max()
    }

    /// Gives each outage once, as the first round trip that it held up. A circuit that `is_dead` will not answer.
    pub fn take_outage(&mut self, is_dead: bool, turn: &mut Turn) -> Option<u64> {
        let Outage::At(at, seq) = self.outage else { return None };
        (is_dead || turn.reached(at)).then(|| self.outage = Outage::Told).and(Some(seq))
    }

    /// Takes a probe or a round trip, of so many cells, whose times were within all the limits.
    pub fn in_time(&mut self, trip: Trip, cells: u32, now: Stamp) {
        self.outage = Outage::None;
        // While pieces are Proved they clear the others, and probes would only take their room.
        if cells > 1 {
            self.probe_at = self.probe_at.max(now + FIRST_GAP);
        }
        let cleared = self.doubts.extract_if(.., |doubt| {
            doubt.shown += if trip >= doubt.from_trip && now <= doubt.until { cells } else { 0 };
            doubt.shown >= doubt.cells
        });
        self.cleared.extend(cleared.map(|doubt| doubt.seq));
    }

    /// Takes the times of a probe or a round trip, what it had to spare, and what the circuit usually has.
    pub fn timed(&mut self, times: StageTimes, slack_us: i32, slack: Slack, now: Stamp) {
        let usual = self.usual.get_or_insert(times);
        lower(usual, &times);
        if !self.spell.as_ref().map_or(slack, |spell| spell.slack).is_surprise(slack_us) {
            self.spell = None;
            return;
        }
        // One that is late only in another stage than the rest has met a stall, and their delay is over.
        self.spell.take_if(|spell| {
            let rise_us = |stage: usize| spell.least[stage].min(times[stage]).saturating_sub(usual[stage]);
            spell.looks > 1 && ((0..times.len()).map(rise_us).sum::<u32>() as f32) < spell.slack.reach_us()
        });
        let begin = || Spell {
            slack,
            least: times,
            looks: 0,
            look_at: now,
            unanswered: 0,
            slack_us,
            is_steady: false,
            is_told: false,
        };
        let spell = self.spell.get_or_insert_with(|| begin().into());
        lower(&mut spell.least, &times);
        let is_alike =
            std::mem::replace(&mut spell.slack_us, slack_us).abs_diff(slack_us) <= spell.slack.reach_us() as u32;
        spell.is_steady = is_alike && spell.looks > 0;
        if spell.look_at <= now && spell.looks < LOOKS {
            // The first look may have met a stall in another stage, or only part of the shift.
            if spell.looks == 1 {
                spell.least = times;
            }
            (spell.looks, spell.look_at, spell.unanswered) = (spell.looks + 1, now + GAP, 0);
            if self.wanted_cells().is_none() {
                self.probe_at = now + GAP;
            }
        }
    }

    /// Whether an all-clear or an outage may yet come of it.
    pub fn is_clearing(&self) -> bool {
        self.wanted_cells().is_some() || !self.cleared.is_empty()
    }

    /// Whether the circuit must stay open for more probes.
    pub fn is_looking(&self) -> bool {
        self.is_clearing() || self.may_be_shift()
    }

    fn may_be_shift(&self) -> bool {
        self.from_seq.is_some() && self.spell.as_ref().is_some_and(|it| !it.is_told && it.unanswered <= MOST_UNANSWERED)
    }

    /// Whether a probe is due, and its price. A circuit that `is_unfit` gets probes anyway, except in quiet time.
    pub fn probe_due(&mut self, is_unfit: bool, is_in_a_crowd: bool, turn: &mut Turn) -> Option<Price> {
        self.doubts.retain(|doubt| !turn.reached(doubt.until));
        let (cells, may_be_shift) = (self.wanted_cells(), self.may_be_shift());
        (cells.is_some() || may_be_shift).then(|| turn.reached(self.probe_at)).filter(|is_due| *is_due)?;
        // A longer way adds the same to each answer, and an overload does not.
        let is_steady = self.spell.as_ref().is_some_and(|spell| spell.is_steady && spell.unanswered == 0);
        let is_first_look = self.spell.as_ref().is_some_and(|spell| (spell.looks, spell.unanswered) == (1, 0));
        let (gap, price) = match cells {
            _ if is_steady && may_be_shift => (GAP, Some(Price::Usual)),
            None => (GAP, (is_first_look && !is_unfit && !is_in_a_crowd).then_some(Price::Usual)),
            Some(cells @ 2..) if self.spell.is_none() && !is_unfit => (GAP.min(PIECE_TIME / cells), Some(Price::Usual)),
            // In a crowd her next message will most likely do.
            Some(_) if !is_unfit => {
                (SLOW_GAP, (!is_in_a_crowd || self.began + DRAINED <= turn.now).then_some(Price::Usual))
            }
            // In an overload even one from each client does harm.
            Some(_) => (SLOW_GAP, (!is_in_a_crowd && turn.reached(self.began + DRAINED)).then_some(Price::High)),
        };
        self.probe_at = turn.after(gap);
        self.spell.iter_mut().for_each(|spell| spell.unanswered = spell.unanswered.saturating_add(1));
        price
    }

    pub fn probing(&mut self, probe: Option<Trip>) {
        self.probes.extend(probe);
    }

    /// Takes the end of a probe, and returns whether that was one of its own.
    pub fn probe_ended(&mut self, trip: Trip) -> bool {
        self.probes.extract_if(.., |own| *own == trip).count() > 0
    }

    /// One that `is_urgent` waits for no others.
    pub fn take_all_clear(&mut self, is_urgent: bool, turn: &mut Turn) -> Option<AllClear> {
        if self.cleared.is_empty() || !is_urgent && self.cleared.len() < MAX_CLAIMS && !turn.reached(self.sign_at) {
            return None;
        }
        self.sign_at = turn.now + BETWEEN_ALL_CLEARS;
        Some(AllClear { seqs: self.cleared.drain(..self.cleared.len().min(MAX_CLAIMS)).collect() })
    }

    /// Gives each shift once. The session has `sent` so many round trips.
    pub fn take_shift(&mut self, sent: u64) -> Option<Shift> {
        let spell = self.spell.as_mut().filter(|spell| spell.looks == LOOKS && !spell.is_told)?;
        spell.is_told = true;
        let (usual, seqs) = (self.usual?, self.from_seq?..sent);
        let stage = (0..usual.len()).max_by_key(|&stage| spell.least[stage].saturating_sub(usual[stage]))?;
        Some(Shift { stage: stage as u8, before_us: usual[stage], during_us: spell.least[stage], seqs })
    }
}

fn lower(least: &mut StageTimes, times: &StageTimes) {
    least.iter_mut().zip(times.iter()).for_each(|(least_us, &us)| *least_us = us.min(*least_us));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cleared(cells: u32, late_ms: u64, answers: &[(Trip, u32, u64)]) -> bool {
        let (mut lookout, start, ms) = (Lookout::default(), Stamp::default(), Duration::from_millis);
        lookout.unproved(Doubt::new(0, 10, cells, ms(late_ms), start), start);
        answers.iter().for_each(|&(trip, cells, at_ms)| lookout.in_time(trip, cells, start + ms(at_ms)));
        lookout.cleared == [0]
    }

    #[test]
    fn only_an_answer_that_began_after_it_and_came_soon_clears_a_round_trip() {
        assert!(cleared(1, 0, &[(10, 1, 3_000)]) && cleared(1, 2_000, &[(10, 1, 1_000)]));
        assert!(!cleared(1, 0, &[(9, 1, 0)]) && !cleared(1, 0, &[(10, 1, 3_001)]));
        assert!(!cleared(1, 2_000, &[(10, 1, 1_001)]));
    }

    #[test]
    fn a_stall_in_another_stage_does_not_complete_a_shift() {
        for (last_us, stage) in [([26_000, 90_000], Some(1)), ([90_000, 10_000], None)] {
            let (mut lookout, mut now) = (Lookout::default(), Stamp::default());
            lookout.sent(0);
            lookout.timed(StageTimes::new(&[26_000, 10_000]), 20_000, Slack::default(), now);
            for times_us in [[26_100, 90_000]; LOOKS as usize - 1].into_iter().chain([last_us]) {
                now = now + GAP;
                lookout.timed(StageTimes::new(&times_us), -40_000, Slack::default(), now);
            }
            assert_eq!(lookout.take_shift(1).map(|shift| shift.stage), stage);
        }
    }

    #[test]
    fn a_piece_takes_as_many_cells_as_it_had() {
        assert!(cleared(30, 0, &[(10, 29, 0), (11, 1, 0)]) && !cleared(30, 0, &[(10, 28, 0), (11, 1, 0)]));
    }
}
