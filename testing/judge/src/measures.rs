//! Small measures that merge by adding.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::Outcome;
use crate::offer::Offer;

/// An offer is in time if it is Proved and saved this soon.
const IN_TIME_US: i64 = 4_000_000;

/// Offers, and how they ended. The rest are unknown.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub offered: u64,
    pub refused: u64,
    pub unproved: u64,
    pub proved_saved: u64,
    /// Some of those Proved and saved.
    pub in_time: u64,
    /// Those that were Proved and saved only under a waiver, and so are not among them.
    pub waived: u64,
}

impl Tally {
    pub fn of(offer: Offer) -> Self {
        let is = |outcome| u64::from(offer.worst().outcome == outcome);
        let saved = is(Outcome::Proved) * u64::from(offer.saved_us().is_some());
        let waived = saved * u64::from(offer.0.iter().any(|trip| trip.waived().is_some()));
        let proved_saved = saved - waived;
        let is_soon = |saved_us| saved_us - offer.first().offered_us <= IN_TIME_US;
        let in_time = proved_saved * u64::from(offer.saved_us().is_some_and(is_soon));
        Self {
            offered: 1,
            refused: is(Outcome::Refused),
            unproved: is(Outcome::Unproved),
            proved_saved,
            in_time,
            waived,
        }
    }

    /// Proved and saved, of all that were offered.
    pub fn share(self) -> Option<f64> {
        ratio(self.proved_saved as f64, self.offered as f64)
    }
}

pub(crate) fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.offered += other.offered;
        self.refused += other.refused;
        self.unproved += other.unproved;
        self.proved_saved += other.proved_saved;
        self.in_time += other.in_time;
        self.waived += other.waived;
    }
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut total = Self::default();
        tallies.for_each(|tally| total += tally);
        total
    }
}

/// How often each duration occurred, rounded up to eight significant bits, which is under 0.8%.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Durations(BTreeMap<u64, u64>);

impl Durations {
    pub fn add(&mut self, us: i64) {
        let us = us.max(0) as u64;
        *self.0.entry(us.next_multiple_of(1 << (us | 1).ilog2().saturating_sub(7))).or_default() += 1;
    }

    pub fn merge(&mut self, other: Self) {
        add_counts(&mut self.0, other.0);
    }

    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut left = self.0.values().sum::<u64>() as f64 * quantile;
        let (us, _) = self.0.iter().find(|(_, count)| {
            left -= **count as f64;
            left <= 0.0
        })?;
        Some(*us as f64 / 1e3)
    }
}

pub(crate) fn add_counts<K: Ord>(into: &mut BTreeMap<K, u64>, from: BTreeMap<K, u64>) {
    from.into_iter().for_each(|(key, count)| *into.entry(key).or_default() += count);
}

/// For each hundredth of a second of the scored time, when the first of the things begun in it was done.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress(Vec<Option<i64>>);

const TICK_US: i64 = 10_000;

impl Progress {
    pub fn new(duration_s: f64) -> Self {
        Self(vec![None; (duration_s * 1e6 / TICK_US as f64) as usize])
    }

    pub fn note(&mut self, begun_us: i64, done_us: i64) {
        if let Some(first) = usize::try_from(begun_us.div_euclid(TICK_US)).ok().and_then(|tick| self.0.get_mut(tick)) {
            *first = Some(first.map_or(done_us, |known| known.min(done_us)));
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in self.0.iter_mut().zip(other.0) {
            *ours = ours.iter().copied().chain(theirs).min();
        }
    }

    /// The longest wait from any moment until something begun after it was done, or else until the scored time's end.
    /// Work that was under way and trickles in late hides no outage. None if nothing was ever done.
    pub fn longest_wait_ms(&self) -> Option<f64> {
        let end_us = self.0.len() as i64 * TICK_US;
        let (mut next_us, mut longest_us) = (None, 0);
        for (tick, first) in self.0.iter().enumerate().rev() {
            next_us = first.iter().copied().chain(next_us).min();
            longest_us = longest_us.max(next_us.unwrap_or(end_us) - tick as i64 * TICK_US);
        }
        next_us.map(|_| longest_us as f64 / 1e3)
    }
}
