//! What the network's steady clocks read, at the least, as she confirmed her position.
//!
//! Her own clocks may stop, so her position's age is also the most that any of those has gone on since. A *floor* is a
//! reading that an endpoint told, plus the time that her machine has run since. Whatever stops, sleeps or restarts
//! before she confirms can only lower a floor, and make her position older. No date is trusted, but one may add to the age.

#[cfg(test)]
mod tests;

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_protocol::{ClockId, Leads};
use serde::{Deserialize, Serialize};

/// Two steady clocks drift apart by at most one part in this many.
const DRIFT_PART: i64 = 2_500;
/// A position that starts this much older is not worth a call.
const NEGLIGIBLE_MS: u64 = 10_000;
/// More than rounding and a cell's way can make two words differ.
const NEWS_MS: u64 = 2_000;

/// An endpoint's word of the clocks that it knows.
#[derive(Debug, Clone, Copy)]
pub struct Told<'a> {
    pub endpoint: PublicKey,
    pub leads: &'a Leads,
    /// Its steady clock as it gave those, and now.
    pub given_ms: i64,
    pub steady_ms: i64,
    pub date: Duration,
}

impl Told<'_> {
    /// Each clock, with the least and the most that it reads.
    fn readings_ms(&self) -> impl Iterator<Item = (ClockId, [i64; 2])> {
        let drift_ms = (self.steady_ms - self.given_ms).abs() / DRIFT_PART + 1;
        self.leads.all().iter().map(move |lead| {
            let least_ms = self.steady_ms.saturating_add(lead.least_ms);
            (lead.clock, [-drift_ms, drift_ms + i64::from(lead.doubt_ms)].map(|ms| least_ms.saturating_add(ms)))
        })
    }
}

/// This machine's clocks, read together.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reading {
    boot: String,
    /// It leaves out sleep, which is measured by the hardware clock. That can be wrong at waking.
    steady_ms: i64,
    /// It only decides whether to ask anew.
    wall_ms: i64,
}

impl Reading {
    pub fn new(boot: String, now: Stamp, wall: Duration) -> Self {
        Self { boot, steady_ms: (now.raw_ns / 1_000_000) as i64, wall_ms: wall.as_millis() as i64 }
    }

    /// The least that any running clock has gone on, whatever stops and restarts of her machine lie between.
    fn passed_ms(&self, earlier: &Self) -> i64 {
        // Another boot may be another machine's, which was running before the word was told.
        let run_ms = if self.boot == earlier.boot { (self.steady_ms - earlier.steady_ms - 1).max(0) } else { 0 };
        run_ms - run_ms / DRIFT_PART
    }
}

/// What an endpoint told, and this machine's clocks just after.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub endpoint: PublicKey,
    floors: Floors,
    at: Reading,
}

impl Sighting {
    pub fn new(told: Told<'_>, at: Reading) -> Self {
        Self { endpoint: told.endpoint, floors: Floors::before(told, Duration::ZERO), at }
    }

    /// The floors for a confirmation at this moment.
    pub fn floors(&self, now: &Reading) -> Floors {
        let passed_ms = now.passed_ms(&self.at);
        self.floors.clone().later_by(passed_ms)
    }

    /// Whether it is stale, or her date is not the endpoint's, so that a fresh word could make her position younger.
    pub fn wants_a_call(&self, now: &Reading) -> bool {
        self.is_stale(now) || self.floors(now).date.is_none_or(|(_, ms)| ms.abs_diff(now.wall_ms) > NEGLIGIBLE_MS)
    }

    /// Whether her date suggests that more time has passed than is certain.
    fn is_stale(&self, now: &Reading) -> bool {
        now.boot != self.at.boot || now.passed_ms(&self.at).abs_diff(now.wall_ms - self.at.wall_ms) > NEGLIGIBLE_MS
    }

    /// Whether it would serve a confirmation otherwise than an `earlier` one.
    pub fn is_news_after(&self, earlier: &Self) -> bool {
        let expected = earlier.floors(&self.at);
        let gaps_ms = self.floors.clocks.iter().filter_map(|&(clock, ms)| Some(expected.of(clock)?.abs_diff(ms)));
        let date_gap_ms = self.floors.date.and_then(|(endpoint, ms)| Some(expected.date_of(endpoint)?.abs_diff(ms)));
        earlier.is_stale(&self.at) || date_gap_ms > Some(NEWS_MS) || gaps_ms.max().is_none_or(|gap_ms| gap_ms > NEWS_MS)
    }

    /// The one that was heard last. A wrong choice only makes her position older.
    pub fn latest(all: impl IntoIterator<Item = Self>, now: &Reading) -> Option<Self> {
        all.into_iter().max_by_key(|it| ((it.at.boot == now.boot).then_some(it.at.steady_ms), it.at.wall_ms))
    }
}

/// The least that each clock read at some moment, in milliseconds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    #[serde(default)]
    clocks: Vec<(ClockId, i64)>,
    /// That of the endpoint that told them. Once set right, it shows a stop of all those clocks together.
    date: Option<(PublicKey, i64)>,
}

impl Floors {
    /// For the moment so long before this word.
    pub(crate) fn before(told: Told<'_>, time: Duration) -> Self {
        let clocks = told.readings_ms().map(|(clock, [least_ms, _])| (clock, least_ms)).collect();
        Self { clocks, date: Some((told.endpoint, told.date.as_millis() as i64)) }.later_by(-(time.as_millis() as i64))
    }

    fn later_by(mut self, by_ms: i64) -> Self {
        let floors = self.clocks.iter_mut().map(|(_, ms)| ms).chain(self.date.as_mut().map(|(_, ms)| ms));
        floors.for_each(|ms| *ms = ms.saturating_add(by_ms));
        self
    }

    fn date_of(&self, endpoint: PublicKey) -> Option<i64> {
        self.date.filter(|(known, _)| *known == endpoint).map(|(_, ms)| ms)
    }

    fn of(&self, clock: ClockId) -> Option<i64> {
        self.clocks.iter().find(|(known, _)| *known == clock).map(|&(_, ms)| ms)
    }

    /// At least the time since that moment, if any clock that both name has run throughout. `None` if they name none alike,
    /// or those have all gone back, as a machine's does when it is put back to an earlier state.
    pub(crate) fn age(&self, told: Told<'_>) -> Option<Duration> {
        let gone_ms = told.readings_ms().filter_map(|(clock, [_, ms])| Some(ms.saturating_sub(self.of(clock)?)));
        let gone_ms = gone_ms.max().filter(|ms| *ms > -(NEGLIGIBLE_MS as i64))?;
        let by_date_ms = self.date_of(told.endpoint).map_or(0, |ms| (told.date.as_millis() as i64).saturating_sub(ms));
        let gone_ms = gone_ms.max(by_date_ms);
        Some(Duration::from_millis(gone_ms.saturating_add(gone_ms / DRIFT_PART + 1).try_into().unwrap_or(0)))
    }
}
