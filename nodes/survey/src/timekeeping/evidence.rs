//! What one round of readings says of an anchor's clock.
//!
//! A replica *vouches* if its clock has moved on as far as the anchor's since their tie, and *accuses* if it has moved
//! further. A clock with no tie speaks through the other anchors, whose logbooks say how it stands to one that has a tie.
//! Machines may sleep together, so whoever is silent or cannot tell counts against those that vouch.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_directory::clocks::{ClockId, Logbook, Reading, Round};
use alibi_records::registration::Uptime;

/// No machine is carried out of a disc in this time, even with the most drift.
const TOLERANCE_MS: i64 = 5_000;
const MOST_DRIFT_MS: i64 = 55_000;
/// Two raw clocks drift apart by less than one part in this many.
const DRIFT_ONE_IN: i64 = 1_000;
/// From an earlier release's last call, of which it makes about one a second, to the start of the process in its place.
const HANDOVER_MS: i64 = 10_000;
/// A tie that is this much older than another would add nothing but drift.
const RECENT_MS: u64 = 3_600_000;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    Kept,
    /// Most replicas vouch, but a tied clock accuses. It has jumped, or else they have slept along.
    Outrun,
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
        matches!(self, Self::Outrun | Self::Open { is_accused: true } | Self::Over { is_accused: true })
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
    /// Most replicas must vouch, since any of the rest might have shown a sleep that the vouchers shared.
    pub fn verdict(&self) -> Verdict {
        let readings = || self.round.readings.iter().copied();
        let is_borne_out =
            self.are_most(readings().filter(|(now, _)| direct_word(self.own, *now) == Some(Word::Vouches)));
        let words = Vec::from_iter(readings().map(|(now, uptime)| match direct_word(self.own, now) {
            None if !is_borne_out && self.has_run_too_long(now, uptime) => Word::Accuses,
            _ => self.word(now),
        }));
        let count = |word| words.iter().filter(|it| **it == word).count();
        let (vouchers, accusers) = (count(Word::Vouches), count(Word::Accuses));
        let (unheard, is_accused) = (count(Word::NotYet) + self.round.silent, accusers > 0);
        let agreed =
            readings().zip(&words).filter(|((now, _), word)| **word == Word::Vouches || !self.is_apart(now.clock));
        let is_vouched = vouchers > 0 && self.are_enough(agreed) && (!is_accused || vouchers > accusers + unheard);
        if is_vouched && readings().any(|(now, _)| has_outrun(self.own, now)) {
            Verdict::Outrun
        } else if is_vouched {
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

    /// Whether these are more than half of the replicas that could have watched the anchor's clock.
    fn are_most(&self, replicas: impl Iterator) -> bool {
        2 * replicas.count() > self.own.replicas.min(self.round.replicas())
    }

    /// An earlier release read only processes, which an upgrade restarts. It took the word of any one that ran on.
    fn are_enough(&self, vouchers: impl Iterator) -> bool {
        self.is_inherited || self.are_most(vouchers)
    }

    /// A process on a new clock started after the last ties were read, so it has run for no longer than the time since.
    fn has_run_too_long(&self, now: Reading, uptime: Uptime) -> bool {
        let ties = self.own.ties.iter().copied();
        // An earlier release read each replica at a time of its own.
        let tie = if self.is_inherited { ties.min_by_key(|it| it.asked_ms) } else { ties.max_by_key(|it| it.asked_ms) };
        tie.is_some_and(|tie| {
            let (start, now) = (Reading { ms: 0, ..tie }, Reading { ms: uptime.ms, ..now });
            Lead::of(now).less(Lead::of(start)).word(start, now) == Word::Accuses
        })
    }

    /// The readings that an earlier release's process would have taken if it had asked when it last called. They hold
    /// only if this process began so soon after that call that no sleep fits between.
    pub fn ties_by_last_calls(&self, started_ms: u64) -> Vec<Reading> {
        let is_handed_over = |now: Reading| {
            let call = |ms| Reading { ms, asked_ms: started_ms, heard_ms: started_ms, ..now };
            let mut calls = self.round.released_calls.iter().filter(|(clock, _)| *clock == now.clock);
            calls.any(|&(_, ms)| Lead::of(now).less(Lead::of(call(ms))).1 <= HANDOVER_MS)
        };
        let is_unread = |now: Reading| !self.own.ties.is_empty() && of(&self.own.ties, now.clock).is_none();
        let agreeing = self.round.readings.iter().filter(|(now, uptime)| !self.has_run_too_long(*now, *uptime));
        agreeing.map(|(now, _)| *now).filter(|now| is_unread(*now) && is_handed_over(*now)).collect()
    }

    /// The last round's readings of clocks that have jumped, as one may that is not steady.
    pub fn jumps(&self) -> Vec<Reading> {
        self.own.latest.iter().copied().filter(|it| has_outrun(self.own, *it) && self.has_jumped(*it)).collect()
    }

    /// A clock that has jumped has outrun every other anchor too.
    fn has_jumped(&self, now: Reading) -> bool {
        let tied_ms = of(&self.own.ties, now.clock).map(|tie| tie.ms);
        let has_seen_it = |other: &Logbook| {
            of(&other.latest, now.clock).is_some_and(|its| has_outrun(other, its))
                || of(&other.jumps, now.clock).is_some_and(|jump| Some(jump.ms) > tied_ms)
        };
        self.others.iter().all(|key| self.logbooks_of(key).any(has_seen_it))
    }

    fn word(&self, now: Reading) -> Word {
        let word = match direct_word(self.own, now) {
            Some(word) => word,
            None if self.own.ties.is_empty() => Word::CannotTell,
            None if self.has_asked_all => self.word_through_others(now),
            None => Word::NotYet,
        };
        if word == Word::Accuses || self.is_apart(now.clock) { word } else { Word::CannotTell }
    }

    /// An anchor with no tie to the new clock is in doubt itself, and may have shared the sleep. So unless a voucher has
    /// such a tie, every anchor on another machine must vouch.
    fn word_through_others(&self, now: Reading) -> Word {
        let (mut vouchers, mut silent, mut unable, mut is_tied) = (BTreeSet::new(), 0, 0, false);
        for key in self.others {
            let word = |it: &Logbook| (self.word_through(it, now), of(&it.ties, now.clock).is_some(), it.clock);
            match self.logbooks_of(key).map(word).max() {
                Some((Word::Accuses, ..)) => return Word::Accuses,
                Some((.., clock)) if !self.is_apart(clock) => {}
                Some((Word::Vouches, has_tie, clock)) => {
                    vouchers.insert(clock);
                    is_tied |= has_tie;
                }
                Some((Word::NotYet, ..)) | None => silent += 1,
                Some((Word::CannotTell, ..)) => unable += 1,
            }
        }
        match vouchers.len() {
            vouchers if vouchers > silent && (is_tied || silent + unable == 0) => Word::Vouches,
            vouchers if vouchers + silent > 0 => Word::NotYet,
            _ => Word::CannotTell,
        }
    }

    /// A clock that both know may have shared the sleep, and the other may have read it only afterwards. So they must
    /// agree through most replicas' clocks.
    fn word_through(&self, other: &Logbook, now: Reading) -> Word {
        let shared = Vec::from_iter(self.own.ties.iter().filter_map(|&tie| Some((tie, of(&other.ties, tie.clock)?))));
        let Some(newest_ms) = shared.iter().map(|(tie, _)| tie.heard_ms).max() else { return Word::CannotTell };
        let Some(its_now) = of(&other.ties, now.clock).or(of(&other.latest, now.clock)) else { return Word::NotYet };
        let recent = shared.into_iter().filter(|(tie, _)| newest_ms < tie.heard_ms + RECENT_MS);
        let words = Vec::from_iter(recent.map(|(tie, its_tie)| {
            let gain = Lead::of(now).less(Lead::of(tie)).less(Lead::of(its_now).less(Lead::of(its_tie)));
            (gain.word(tie, now), tie.clock)
        }));
        let vouchers = words.iter().filter(|(word, _)| *word == Word::Vouches);
        let is_vouched = vouchers.clone().any(|(_, clock)| self.is_apart(*clock))
            && (self.own.is_one_machine || self.are_enough(vouchers));
        let objections = words.iter().map(|(word, _)| *word).filter(|word| *word != Word::Vouches);
        objections.chain(is_vouched.then_some(Word::Vouches)).max().unwrap_or(Word::CannotTell)
    }

    fn logbooks_of(&self, key: &PublicKey) -> impl Iterator<Item = &Logbook> {
        self.round.logbooks.iter().filter(move |(its, _)| its == key).map(|(_, logbook)| logbook)
    }

    /// A clock of the anchor's own machine sleeps with it. It counts only in a trial, whose directory has no other.
    fn is_apart(&self, clock: ClockId) -> bool {
        let has_no_other = self.own.ties.iter().all(|tie| tie.clock == self.own.clock);
        clock != self.own.clock || has_no_other
    }
}

fn of(readings: &[Reading], clock: ClockId) -> Option<Reading> {
    readings.iter().copied().find(|reading| reading.clock == clock)
}

/// The word of a clock with which this logbook has a tie.
fn direct_word(logbook: &Logbook, now: Reading) -> Option<Word> {
    of(&logbook.ties, now.clock).map(|tie| Lead::of(now).less(Lead::of(tie)).word(tie, now))
}

fn has_outrun(logbook: &Logbook, now: Reading) -> bool {
    direct_word(logbook, now) == Some(Word::Accuses)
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
