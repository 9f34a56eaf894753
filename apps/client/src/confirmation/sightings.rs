//! What the network's steady clocks read, at the least, as she confirmed her position.
//!
//! Her own clocks may stop, so her position's age is also the most that any of those has gone on since. A *floor* is a
//! reading that was told before she confirmed. Nothing is added for the time between, in which that clock may have stood
//! still. No date is trusted, but one may add to the age.

#[cfg(test)]
mod tests;

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_protocol::{ClockId, Leads};
use serde::{Deserialize, Serialize};

/// Two steady clocks drift apart by at most one part in this many.
const DRIFT_PART: i64 = 2_500;
/// A word this recent is as good as a new one.
const FRESH_MS: u64 = 2_000;
/// More than rounding, slews and a cell's way can make two words differ.
const NEGLIGIBLE_MS: u64 = 10_000;
/// The endpoints whose dates are remembered.
const MOST_DATES: usize = 16;
/// The replicas' clocks that are remembered from earlier words.
const MOST_SPARES: usize = 16;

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
    steady_ms: i64,
    wall_ms: i64,
}

impl Reading {
    pub fn new(boot: String, now: Stamp, wall: Duration) -> Self {
        Self { boot, steady_ms: (now.raw_ns / 1_000_000) as i64, wall_ms: wall.as_millis() as i64 }
    }
}

/// What an endpoint told as a circuit opened, and this machine's clocks just after.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub endpoint: PublicKey,
    floors: Floors,
    at: Reading,
}

impl Sighting {
    pub fn new(told: Told<'_>, at: Reading) -> Self {
        let since_welcome = Duration::from_millis(told.steady_ms.abs_diff(told.given_ms));
        Self { endpoint: told.endpoint, floors: Floors::before(told, since_welcome), at }
    }

    /// The floors for a confirmation at this moment.
    pub fn floors(&self, now: &Reading) -> Floors {
        Floors { any_date_ms: self.floors.any_date_ms.min(now.wall_ms), ..self.floors.clone() }
    }

    /// Whether a new word could make her position younger.
    pub fn wants_a_call(&self, now: &Reading) -> bool {
        now.boot != self.at.boot
            || now.steady_ms.abs_diff(self.at.steady_ms).max(now.wall_ms.abs_diff(self.at.wall_ms)) > FRESH_MS
            || now.wall_ms.abs_diff(self.floors.any_date_ms) > NEGLIGIBLE_MS
    }

    /// The one that was heard last, with the others' dates and replicas. A wrong choice only makes her position older.
    pub fn latest(all: impl IntoIterator<Item = Self>, now: &Reading) -> Option<Self> {
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|it| ((it.at.boot == now.boot).then_some(it.at.steady_ms), it.at.wall_ms));
        all.into_iter().reduce(|earlier, later| later.after(Some(earlier)))
    }

    /// Takes over the dates of other endpoints from an `earlier` one, and the clocks of other replicas.
    pub fn after(mut self, earlier: Option<Self>) -> Self {
        let Floors { clocks, spares, dates, .. } = earlier.map(|it| it.floors).unwrap_or_default();
        for (clock, ms) in clocks.into_iter().skip(1).chain(spares) {
            let mut known = self.floors.clocks.iter().chain(&self.floors.spares);
            if self.floors.spares.len() < MOST_SPARES && known.all(|(known, _)| *known != clock) {
                self.floors.spares.push((clock, ms));
            }
        }
        for (endpoint, ms) in dates {
            if self.floors.dates.len() < MOST_DATES && self.floors.dates.iter().all(|(known, _)| *known != endpoint) {
                self.floors.dates.push((endpoint, ms));
            }
        }
        self
    }
}

/// The least that each clock read at some moment, in milliseconds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Floors {
    /// Those of the latest word. The endpoint's own comes first.
    clocks: Vec<(ClockId, i64)>,
    /// Replicas that only earlier words named. They serve where too few of those are known.
    spares: Vec<(ClockId, i64)>,
    /// A date that is right shows a stop of all those clocks together. This is a guess at any endpoint's.
    any_date_ms: i64,
    /// What each that she has lately heard told, so that one whose date is fast refuses her only once.
    dates: Vec<(PublicKey, i64)>,
}

impl Floors {
    /// For the moment so long before this word.
    pub(crate) fn before(told: Told<'_>, time: Duration) -> Self {
        let back = |ms: i64| ms.saturating_sub(time.as_millis() as i64);
        let in_reach = told.readings_ms().take(told.leads.in_reach().len());
        let clocks = in_reach.map(|(clock, [least_ms, _])| (clock, back(least_ms))).collect();
        let date_ms = back(told.date.as_millis() as i64);
        Self { clocks, spares: Vec::new(), any_date_ms: date_ms, dates: vec![(told.endpoint, date_ms)] }
    }

    fn date_of(&self, endpoint: PublicKey) -> i64 {
        self.dates.iter().filter(|(known, _)| *known == endpoint).fold(self.any_date_ms, |ms, it| ms.max(it.1))
    }

    /// At least the time since that moment, unless most of the replicas have stopped since or are out of the endpoint's reach.
    /// `None` if too few clocks are in both, or those have all gone back, as a machine's does when it is put back to an
    /// earlier state.
    pub(crate) fn age(&self, told: Told<'_>) -> Option<Duration> {
        let in_reach = told.leads.in_reach();
        let gone_ms = |spares: &[(ClockId, i64)]| {
            // A silent replica only adds to the age, and only from her latest word.
            let floor = |clock: ClockId| {
                let spares = spares.iter().filter(|_| in_reach.iter().any(|lead| lead.clock == clock));
                self.clocks.iter().chain(spares).find(|(known, _)| known.is_same_clock(clock))
            };
            let (own, replicas) = in_reach.split_first()?;
            // One of those has run: the endpoint's own if it has kept its name, or else one in any majority.
            let has_run = floor(own.clock).is_some_and(|(known, _)| *known == own.clock)
                || 2 * replicas.iter().filter_map(|lead| floor(lead.clock)).count() > replicas.len();
            let gone_ms = told.readings_ms().filter_map(|(clock, [_, ms])| Some(ms.saturating_sub(floor(clock)?.1)));
            gone_ms.max().filter(|_| has_run)
        };
        let gone_ms = gone_ms(&[]).or_else(|| gone_ms(&self.spares)).filter(|ms| *ms > -(NEGLIGIBLE_MS as i64))?;
        let by_date_ms = (told.date.as_millis() as i64).saturating_sub(self.date_of(told.endpoint));
        let gone_ms = gone_ms.max(by_date_ms);
        Some(Duration::from_millis(gone_ms.saturating_add(gone_ms / DRIFT_PART + 1).try_into().unwrap_or(0)))
    }
}
