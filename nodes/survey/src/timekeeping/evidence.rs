//! What one round of readings says of an anchor's clock.
//!
//! A replica *vouches* if its clock has moved on as far as the anchor's since their tie, and *accuses* if it has moved
//! further. A clock with no tie speaks through the other anchors, whose logbooks say how it stands to one that has a tie.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_directory::clocks::{ClockId, Logbook, Reading, Round};

/// No machine is carried out of a disc in this time, even with the most drift.
const TOLERANCE_MS: i64 = 5_000;
const MOST_DRIFT_MS: i64 = 55_000;
/// Two raw clocks drift apart by less than one part in this many.
const DRIFT_ONE_IN: i64 = 1_000;
/// A tie that is this much older than another would add nothing but drift.
const RECENT_MS: u64 = 3_600_000;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    Kept,
    /// Someone who has not been heard may yet settle it.
    Open {
        is_accused: bool,
    },
    Over {
        is_accused: bool,
    },
}

/// One clock's word. An accusation outweighs the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Word {
    /// It has no tie, or has stood still itself.
    CannotTell,
    NotYet,
    Vouches,
    Accuses,
}

/// The least and the most by which one clock may be ahead of another.
#[derive(Clone, Copy)]
struct Lead(i64, i64);

pub(super) struct Evidence<'a> {
    pub own: &'a Logbook,
    pub round: &'a Round,
    /// The other anchors that are enrolled.
    pub others: &'a [PublicKey],
    /// Whether the round asked for their logbooks.
    pub has_asked_all: bool,
    pub is_inherited: bool,
}

impl Verdict {
    pub fn is_accused(self) -> bool {
        matches!(self, Self::Open { is_accused: true } | Self::Over { is_accused: true })
    }
}

impl Lead {
    fn of(reading: Reading) -> Self {
        let ahead_of = |own_ms: u64| reading.ms as i64 - own_ms as i64;
        Self(ahead_of(reading.heard_ms), ahead_of(reading.asked_ms))
    }

    fn less(self, other: Self) -> Self {
        Self(self.0 - other.1, self.1 - other.0)
    }

    /// The word of a clock that has gained this much between two readings.
    fn word(self, tie: Reading, now: Reading) -> Word {
        let drift_ms = ((now.asked_ms as i64 - tie.heard_ms as i64) / DRIFT_ONE_IN).clamp(0, MOST_DRIFT_MS);
        match (self, TOLERANCE_MS + drift_ms) {
            (Self(least, _), most_ms) if least > most_ms => Word::Accuses,
            (Self(_, most), most_ms) if most < -most_ms => Word::CannotTell,
            (Self(least, most), most_ms) if -most_ms <= least && most <= most_ms => Word::Vouches,
            _ => Word::NotYet,
        }
    }
}

impl Evidence<'_> {
    /// Vouchers must be as many as the silent. A replica need not be steady, and its clock may jump, so an accuser can be
    /// outvoted, but only by more than all the others.
    pub fn verdict(&self) -> Verdict {
        let words = Vec::from_iter(self.round.readings.iter().map(|(reading, _)| self.word(*reading)));
        let count = |word| words.iter().filter(|it| **it == word).count();
        let (vouchers, accusers) = (count(Word::Vouches), count(Word::Accuses));
        let (unheard, is_accused) = (count(Word::NotYet) + self.round.silent, accusers > 0);
        if vouchers > accusers + unheard || !is_accused && vouchers >= unheard.max(1) {
            Verdict::Kept
        } else if !is_accused && self.is_inherited && is_on_one_machine(self.round, self.own.clock) {
            // No clock of the directory could have told an earlier release anything.
            Verdict::Kept
        } else if unheard == 0 || accusers > vouchers + unheard {
            Verdict::Over { is_accused }
        } else {
            Verdict::Open { is_accused }
        }
    }

    fn word(&self, now: Reading) -> Word {
        let word = match self.own.ties.iter().find(|tie| tie.clock == now.clock) {
            Some(&tie) => Lead::of(now).less(Lead::of(tie)).word(tie, now),
            None if self.own.ties.is_empty() => Word::CannotTell,
            None if self.has_asked_all => self.word_through_others(now),
            None => Word::NotYet,
        };
        if word == Word::Accuses || self.is_apart(now.clock) { word } else { Word::CannotTell }
    }

    /// Two anchors may have slept together, so the machines that vouch must outnumber the anchors that are silent.
    fn word_through_others(&self, now: Reading) -> Word {
        let (mut vouchers, mut silent) = (BTreeSet::new(), 0);
        for key in self.others {
            let logbooks = self.round.logbooks.iter().filter(|(its, _)| its == key).map(|(_, logbook)| logbook);
            match logbooks.map(|logbook| (self.word_through(logbook, now), logbook.clock)).max() {
                Some((Word::Accuses, _)) => return Word::Accuses,
                Some((Word::Vouches, clock)) => _ = vouchers.insert(clock),
                Some((Word::NotYet, _)) | None => silent += 1,
                Some((Word::CannotTell, _)) => {}
            }
        }
        match vouchers.len() {
            vouchers if vouchers > silent => Word::Vouches,
            _ if silent > 0 => Word::NotYet,
            _ => Word::CannotTell,
        }
    }

    fn word_through(&self, other: &Logbook, now: Reading) -> Word {
        let of = |readings: &[Reading], clock| readings.iter().copied().find(|reading| reading.clock == clock);
        let shared = Vec::from_iter(self.own.ties.iter().filter_map(|&tie| Some((tie, of(&other.ties, tie.clock)?))));
        let newest_ms = shared.iter().map(|(tie, _)| tie.heard_ms).max().unwrap_or(0);
        let word = |(tie, its_tie): (Reading, Reading)| {
            let Some(its_now) = of(&other.ties, now.clock).or(of(&other.latest, now.clock)) else {
                return Some(Word::NotYet);
            };
            let gain = Lead::of(now).less(Lead::of(tie)).less(Lead::of(its_now).less(Lead::of(its_tie)));
            Some(gain.word(tie, now)).filter(|it| *it == Word::Accuses || self.is_apart(tie.clock))
        };
        let recent = shared.into_iter().filter(|(tie, _)| newest_ms < tie.heard_ms + RECENT_MS);
        let word = recent.filter_map(word).max().unwrap_or(Word::CannotTell);
        if word == Word::Accuses || self.is_apart(other.clock) { word } else { Word::CannotTell }
    }

    /// A clock of the anchor's own machine sleeps with it. It counts only in a trial, whose directory has no other.
    fn is_apart(&self, clock: ClockId) -> bool {
        let has_no_other = self.own.ties.iter().all(|tie| tie.clock == self.own.clock);
        clock != self.own.clock || has_no_other
    }
}

pub(super) fn is_on_one_machine(round: &Round, own: ClockId) -> bool {
    round.silent == 0 && round.readings.iter().all(|(reading, _)| reading.clock == own)
}

/// Turns ties with the uptimes of processes that still run into ties with their machines' clocks.
pub(super) fn ties_by_uptime(own: &Logbook, round: &Round) -> Vec<Reading> {
    let tie_with = |clock| own.ties.iter().find(|tie| tie.clock == clock);
    let untied = round.readings.iter().filter(|(now, _)| tie_with(now.clock).is_none());
    let turned = untied.filter_map(|(now, uptime)| {
        let tie = tie_with(ClockId(uptime.run))?;
        Some(Reading { clock: now.clock, ms: tie.ms + now.ms.checked_sub(uptime.ms)?, ..*tie })
    });
    turned.collect()
}
