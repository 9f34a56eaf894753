//! What the operator has had the log keep and delete, as she pieces it together from the shards.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::calls::Retained;
use crate::machine::Branch;
use crate::{Filter, Pruned};

/// One state of a named hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// Each change has the next. It is 0 for what a release before 0.6 left.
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

    pub fn stands_in(holds: &BTreeMap<String, Self>) -> bool {
        holds.get(Self::STAND_IN).is_some_and(|hold| hold.filter == Some(Filter::default()))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruning {
    pub record: Pruned,
    /// A restore lost receipts of that day, so an older copy may have others under the same leaves.
    pub forked: bool,
    /// If so, the copies that are known to have no others.
    pub branches: BTreeSet<Branch>,
}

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

impl Orders {
    /// Takes the newest version of each hold, and every pruning.
    pub fn learn(&mut self, shards: &[Retained]) {
        let names = BTreeSet::from_iter(shards.iter().flat_map(|shard| shard.holds.keys()));
        for name in names {
            let all =
                || self.holds.get(name).into_iter().chain(shards.iter().filter_map(|shard| shard.holds.get(name)));
            let version = all().map(|hold| hold.version).max().unwrap_or_default();
            let newest = || all().filter(|hold| hold.version == version);
            // Old disks or an old release can leave two states under one version. A hold then outranks a release.
            let filter = newest().find_map(|hold| hold.filter.clone());
            let version = version + u64::from(newest().any(|hold| hold.filter != filter));
            self.holds.insert(name.clone(), Hold { version, filter });
        }
        let mut pruned = BTreeMap::new();
        for it in self.pruned.iter().chain(shards.iter().flat_map(|shard| &shard.pruned)) {
            let which = (it.record.shard, it.record.leaves.start, it.record.day);
            // A restore that came after the pruning forked nothing that it took.
            let known = pruned.entry(which).or_insert_with(|| it.clone());
            known.forked &= it.forked;
            known.branches.extend(&it.branches);
        }
        self.pruned = pruned.into_values().collect();
    }

    /// Whether they have neither this release of a hold, nor any later word on it.
    pub(crate) fn lack_release(&self, name: &str, version: u64) -> bool {
        self.holds.get(name).is_none_or(|own| (own.version, own.filter.is_none()) < (version, true))
    }

    /// Takes in the holds of a copy that is being restored. Returns the names of those that stand although one side
    /// lacks them or has released them, since nothing shows which word is the later.
    ///
    /// Versions show that only along one history. A copy from before an earlier restore `may_have_forked`. If changes were
    /// ever `lost`, even its lower versions may be ones that the orders never had.
    pub(crate) fn join(&mut self, copy: BTreeMap<String, Hold>, may_have_forked: bool, lost: bool) -> BTreeSet<String> {
        let (mut kept, mut displaced) = (BTreeSet::new(), Vec::new());
        for (name, theirs) in copy {
            let own = self.holds.entry(name.clone()).or_insert_with(|| theirs.clone());
            if theirs.version < own.version {
                let unseen = theirs.filter.filter(|it| may_have_forked && lost && own.filter.as_ref() != Some(it));
                displaced.extend(unseen.filter(|_| name != Hold::STAND_IN).map(|filter| (name, filter)));
                continue;
            }
            if own.filter == theirs.filter || theirs.version > own.version && !may_have_forked {
                *own = theirs;
                continue;
            }
            // The operator's word on a hold that has no version is the later.
            if theirs.version == 0 {
                continue;
            }
            own.version = theirs.version + 1;
            match own.filter {
                Some(_) => displaced.extend(theirs.filter.map(|filter| (name.clone(), filter))),
                None => own.filter = theirs.filter,
            }
            kept.insert(name);
        }
        for (name, filter) in displaced {
            let hold = Hold { version: 1, filter: Some(filter) };
            let is_free = |name: &String| self.holds.get(name).is_none_or(|other| *other == hold);
            let name = (2..).map(|number| format!("{name}-{number}")).find(is_free).expect("the names have no end");
            self.holds.insert(name.clone(), hold);
            kept.insert(name);
        }
        kept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_copy_ends_a_hold_only_if_its_release_is_known_to_be_the_later() {
        let filter = |day| Filter { to: Some(alibi_records::receipts::Day(day)), ..Filter::default() };
        let holds = |(version, day): (u64, Option<u16>)| {
            BTreeMap::from([("case".to_owned(), Hold { version, filter: day.map(filter) })])
        };
        for (folder, copy, may_have_forked, standing) in [
            ((1, Some(1)), (2, None), false, &[][..]),
            ((1, Some(1)), (2, None), true, &[1]),
            ((2, Some(1)), (2, None), false, &[1]),
            ((2, None), (1, Some(1)), true, &[]),
            ((3, Some(2)), (1, Some(1)), true, &[2]),
            ((1, Some(1)), (3, Some(2)), false, &[2]),
            ((1, Some(1)), (3, Some(2)), true, &[1, 2]),
            ((1, Some(1)), (1, Some(2)), false, &[1, 2]),
        ] {
            let mut orders = Orders { holds: holds(folder), pruned: Vec::new() };
            orders.join(holds(copy), may_have_forked, false);
            assert!(orders.holds["case"].version > copy.0 || orders.holds == holds(copy));
            let days = orders.holds.into_values().filter_map(|hold| Some(hold.filter?.to?.0));
            assert_eq!(Vec::from_iter(days), standing, "{folder:?} {copy:?}");
        }
        let mut orders = Orders { holds: holds((3, Some(2))), pruned: Vec::new() };
        assert_eq!(orders.join(holds((1, Some(1))), true, true), ["case-2".to_owned()].into());
        assert_eq!(orders.holds["case-2"].filter, Some(filter(1)));

        let mut orders =
            Orders { holds: [(Hold::STAND_IN.into(), Hold { version: 2, filter: None })].into(), ..orders };
        assert!(orders.join(Hold::stand_in(&BTreeMap::new(), 1).into_iter().collect(), true, true).is_empty());
    }

    #[test]
    fn the_newest_version_of_a_hold_wins_and_a_tie_keeps_receipts() {
        let hold = |(version, held): (u64, bool)| Hold { version, filter: held.then(Filter::default) };
        let holds = |state| BTreeMap::from([("case".to_owned(), hold(state))]);
        for (folder, shard, agreed) in [
            ((2, false), (1, true), (2, false)),
            ((1, true), (2, false), (2, false)),
            ((1, true), (1, true), (1, true)),
            ((0, false), (0, true), (1, true)),
            ((3, true), (3, false), (4, true)),
        ] {
            let mut orders = Orders { holds: holds(folder), pruned: Vec::new() };
            for _ in 0..2 {
                orders.learn(&[Retained { holds: holds(shard), ..Retained::default() }]);
                assert_eq!(orders.holds, holds(agreed));
            }
        }
    }
}
