//! The prunes that the operator has finished, as her folder keeps them.
//!
//! A [`Pruning`](crate::Pruning) names leaves, which means nothing to a copy of another history. These name days.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_records::receipts::Day;
use alibi_records::witness::Epoch;
use serde::{Deserialize, Serialize};

use crate::Filter;
use crate::store::Segment;

/// How a prune left one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prune {
    pub(crate) shard: u16,
    /// Whatever a copy of an earlier epoch has was saved before this prune, whatever the dates were.
    pub(crate) epoch: Epoch,
    pub(crate) before: Day,
    /// The last of those days on which the shard is known to have had receipts.
    pub(crate) last_met: Option<Day>,
    pub(crate) holds: Vec<Filter>,
    /// The day and first leaf of each segment of those days that the shard still had.
    pub(crate) kept: BTreeSet<(Day, u64)>,
    pub(crate) ordered_by: PublicKey,
    pub(crate) ordered_on: Day,
}

impl Prune {
    pub(crate) fn has_kept(&self, segment: &Segment) -> bool {
        self.kept.contains(&(segment.day, segment.leaves.start))
    }
}

/// The last prune of each day, in each shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prunes(Vec<Prune>);

impl Prunes {
    pub fn note(&mut self, new: Prune) {
        self.0.retain(|old| old.shard != new.shard || old.before > new.before);
        self.0.push(new);
    }

    pub(crate) fn of_shard(&self, shard: u16) -> Self {
        Self(self.0.iter().filter(|prune| prune.shard == shard).cloned().collect())
    }

    /// They must be of one shard.
    pub(crate) fn last_of(&self, day: Day) -> Option<&Prune> {
        self.0.iter().rfind(|prune| day < prune.before)
    }

    /// The same for a stray, whose epoch is not known. It may be later than a prune that was given on its own day, or than
    /// one that was given under a fast date.
    pub(crate) fn last_after(&self, day: Day) -> Option<&Prune> {
        self.last_of(day).filter(|prune| day < prune.ordered_on && Some(day) <= prune.last_met)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Prune> {
        self.0.iter()
    }
}
