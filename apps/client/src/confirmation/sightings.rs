//! What each endpoint's date was, at the earliest, as she confirmed her position.
//!
//! Her own clocks may stop, so her position's age is also an endpoint's date less that floor. One rule gives the floor:
//!
//! > It is the least of the guesses, or what is certain if that is more.
//!
//! The *guesses* are her own date, the date of the endpoint that she heard last, and her own date plus this endpoint's lead
//! over it when she heard that. One guess that is not too late is enough. What is *certain* is the date that this endpoint
//! told, plus the time that her machine has run since, but only while its date is set as it was, so that no more than its
//! steady clock is relied on. An endpoint's own word is lowered by as much as its date has been set back since.
//! `docs/proof.md` says what that leaves to trust.

#[cfg(test)]
mod tests;

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use serde::{Deserialize, Serialize};

/// Two steady clocks drift apart by at most one part in this many.
const DRIFT_PART: i64 = 2_500;
/// The most that whole seconds add to a floor.
const ROUNDING_S: i64 = 2;
/// A position that starts this much older is not worth a call, and a date that moves no further was only slewed.
const NEGLIGIBLE_S: u64 = 10;
/// The endpoints that are remembered. Any other is as one that she has not met.
const MOST_KEPT: usize = 64;

/// An endpoint's word of its date.
#[derive(Debug, Clone, Copy)]
pub struct Told {
    pub endpoint: PublicKey,
    pub date: Duration,
    /// Its date less its steady clock. That changes when its date is set, and when its machine restarts.
    pub setting_s: i64,
}

/// This machine's clocks, read together.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reading {
    boot: String,
    /// It leaves out sleep, which is measured by the hardware clock. That can be wrong at waking, and sets her date too.
    steady_s: i64,
    wall_s: i64,
}

impl Reading {
    pub fn new(boot: String, now: Stamp, wall: Duration) -> Self {
        Self { boot, steady_s: (now.raw_ns / 1_000_000_000) as i64, wall_s: wall.as_secs() as i64 }
    }
}

/// What an endpoint told, and this machine's clocks just after.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sighting {
    endpoint: PublicKey,
    date_s: i64,
    setting_s: i64,
    at: Reading,
}

impl Sighting {
    pub fn new(Told { endpoint, date, setting_s }: Told, at: Reading) -> Self {
        Self { endpoint, date_s: date.as_secs() as i64, setting_s, at }
    }

    /// How far the date is ahead of hers at the least, whatever stops and restarts of her machine lie between.
    fn certain_lead_s(&self, now: &Reading) -> i64 {
        // Another boot may be another machine's, which was running before the date was told.
        let passed_s = if now.boot == self.at.boot { (now.steady_s - self.at.steady_s).max(0) } else { 0 };
        self.date_s + passed_s - passed_s / DRIFT_PART - now.wall_s
    }

    fn lead_s(&self) -> i64 {
        self.date_s - self.at.wall_s
    }

    /// Whether it says more than an `earlier` one of the same endpoint, beyond rounding and a cell's way.
    pub fn is_news_after(&self, earlier: &Self) -> bool {
        let facts = |it: &Self| [it.setting_s, it.lead_s(), it.certain_lead_s(&self.at)];
        facts(self).into_iter().zip(facts(earlier)).any(|(new_s, old_s)| new_s.abs_diff(old_s) > 2)
    }

    /// Greater for one that was heard later.
    fn recency(&self, now: &Reading) -> (Option<i64>, i64) {
        ((self.at.boot == now.boot).then_some(self.at.steady_s), self.date_s)
    }
}

/// One sighting of each endpoint, the latest first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Sightings(Vec<Sighting>);

impl Sightings {
    /// Takes one that is the latest of all.
    pub fn note(&mut self, sighting: Sighting) {
        self.0.retain(|known| known.endpoint != sighting.endpoint);
        self.0.truncate(MOST_KEPT - 1);
        self.0.insert(0, sighting);
    }

    /// Takes one that was kept elsewhere. A wrong order can change which guess is made, and nothing that is certain.
    pub fn merge(&mut self, sighting: Sighting, now: &Reading) {
        let is_later = |known: &Sighting| known.recency(now) > sighting.recency(now);
        if !self.0.iter().any(|known| known.endpoint == sighting.endpoint && is_later(known)) {
            self.0.retain(|known| known.endpoint != sighting.endpoint);
            self.0.insert(self.0.iter().take_while(|known| is_later(known)).count(), sighting);
        }
    }

    pub fn merge_all(&mut self, others: Self, now: &Reading) {
        others.0.into_iter().rev().for_each(|sighting| self.merge(sighting, now));
        self.0.truncate(MOST_KEPT);
    }

    pub fn latest(&self) -> Option<PublicKey> {
        self.0.first().map(|sighting| sighting.endpoint)
    }

    /// Whether her date and the last that she heard disagree, so that a fresh one could make her position younger.
    pub fn wants_a_call(&self, now: &Reading) -> bool {
        self.0.first().is_none_or(|latest| latest.certain_lead_s(now).unsigned_abs() > NEGLIGIBLE_S)
    }

    /// The floors for a confirmation at this moment.
    pub fn floors(&self, now: &Reading) -> Floors {
        // With no word at all, the position is as old as can be once a date is heard.
        let guess_s = self.0.first().map_or(-now.wall_s, |latest| latest.certain_lead_s(now).min(0));
        let floor = |it: &Sighting| Floor {
            endpoint: it.endpoint,
            setting_s: it.setting_s,
            lead_s: it.lead_s(),
            certain_lead_s: it.certain_lead_s(now),
        };
        Floors { guess_s, met: self.0.iter().map(floor).collect() }
    }
}

/// How many seconds endpoints' dates were ahead of this machine's at a confirmation, at the least.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    /// The lesser of the two guesses that serve for all.
    guess_s: i64,
    met: Vec<Floor>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Floor {
    endpoint: PublicKey,
    setting_s: i64,
    lead_s: i64,
    certain_lead_s: i64,
}

impl Floors {
    /// From leads that say nothing of how each date was set, so that all are guesses.
    pub(crate) fn guessed(leads_s: impl Iterator<Item = i64>) -> Self {
        Self { guess_s: leads_s.fold(0, i64::min), met: Vec::new() }
    }

    /// What her date would be at least, by this word, had it run on rightly from her confirmation.
    pub(crate) fn own_date(&self, told: Told) -> Duration {
        let lead_s = self.met.iter().find(|it| it.endpoint == told.endpoint).map_or(self.guess_s, |it| {
            let moved_s = told.setting_s.saturating_sub(it.setting_s);
            let [guess_s, certain_s] = [it.lead_s, it.certain_lead_s].map(|s| s.saturating_add(moved_s.min(0)));
            let guess_s = guess_s.min(self.guess_s);
            if moved_s.unsigned_abs() <= NEGLIGIBLE_S { guess_s.max(certain_s) } else { guess_s }
        });
        Duration::from_secs(told.date.as_secs().saturating_add_signed(ROUNDING_S.saturating_sub(lead_s)))
    }
}
