//! The holds and prunes of releases up to 0.8, as their shards and the operator's folder kept them.

mod converting;

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Hash, PublicKey};
use alibi_records::receipts::Day;
use alibi_records::witness::Epoch;
use serde::{Deserialize, Serialize};

use crate::store::{Segment, Spared};
use crate::{Filter, Pruned};

/// One state of a named hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// Each change had the next. It is 0 for what a release before 0.6 left.
    pub version: u64,
    /// `None` once it is released.
    pub filter: Option<Filter>,
}

impl Hold {
    /// The name of the hold on everything, which stands in for holds that were lost until the operator releases it.
    pub const STAND_IN: &str = "lost-holds";

    /// How many changes have led to these.
    pub(crate) fn changes<'a>(versions: impl IntoIterator<Item = &'a u64>) -> u64 {
        versions.into_iter().fold(0, |sum, version| sum.saturating_add(*version))
    }

    /// The stand-in for so many `lost` changes. It counts as that many, so a head that lacks it shows the loss again.
    pub(crate) fn stand_in(holds: &BTreeMap<String, Self>, lost: u64) -> Option<(String, Self)> {
        let version = holds.get(Self::STAND_IN).map_or(0, |hold| hold.version).saturating_add(lost);
        (lost > 0).then(|| (Self::STAND_IN.into(), Self { version, filter: Some(Filter::default()) }))
    }
}

/// A named stretch of a shard between two losses, with all before it, up to so many leaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    pub(crate) name: u64,
    pub(crate) leaves: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruning {
    pub record: Pruned,
    /// A restore lost receipts of that day, so an older copy may have others under the same leaves.
    pub forked: bool,
    pub branches: BTreeSet<Branch>,
}

/// Those of every shard, in the operator's file `orders`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Orders {
    pub holds: BTreeMap<String, Hold>,
    pub pruned: Vec<Pruning>,
}

/// The same without versions, as a restored shard's write-ahead log has it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FirstOrders {
    pub(crate) holds: BTreeMap<String, Option<Filter>>,
    pub(crate) pruned: Vec<Pruned>,
}

/// How a finished prune left one shard, in the operator's file `prunes`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    pub(crate) shard: u16,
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

/// What one shard has of them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Legacy {
    pub(crate) shard: u16,
    pub(crate) orders: Orders,
    pub(crate) segments: Vec<Segment>,
    pub(crate) spared: Spared,
    /// Of those that it still has of days with a loss, by their days and first leaves.
    pub(crate) last_tiles: BTreeMap<(Day, u64), Hash>,
    /// How far the objects that it did not list were pruned.
    pub(crate) strays_pruned_before: Option<Day>,
}

impl Orders {
    /// Takes the newest version of each hold, and every pruning.
    fn learn(&mut self, other: &Self) {
        for (name, theirs) in &other.holds {
            let own = self.holds.entry(name.clone()).or_insert_with(|| theirs.clone());
            // Old disks or an old release can leave two states under one version. A hold then outranks a release.
            if (theirs.version, theirs.filter.is_some()) > (own.version, own.filter.is_some()) {
                *own = theirs.clone();
            }
        }
        self.add_prunings(&other.pruned);
    }

    /// Takes those that another copy of her folder may have ordered on a day with a loss. No entry can say which history's
    /// segment such a one took, so a restore needs them.
    pub fn note_forked_prunings(&mut self, shard: &Legacy) {
        self.add_prunings(shard.orders.pruned.iter().filter(|it| !it.branches.is_empty()));
    }

    fn add_prunings<'a>(&mut self, others: impl IntoIterator<Item = &'a Pruning>) {
        let mut pruned = BTreeMap::new();
        for it in std::mem::take(&mut self.pruned).into_iter().chain(others.into_iter().cloned()) {
            let which = (it.record.shard, it.record.leaves.start, it.record.day);
            // A restore that came after the pruning forked nothing that it took.
            pruned.entry(which).or_insert_with(|| it.clone()).forked &= it.forked;
        }
        self.pruned = pruned.into_values().collect();
    }
}
