//! The ledger: the holds, releases and prunes that the operator has signed.
//!
//! It only grows. The directory keeps it, the operator's folder and every shard have a copy, and copies merge by union.
//! What it means for a segment is the log's affair.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use alibi_records::receipts::{Day, Filter};
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi ledger entry 1";
/// With the entry that overfills it, a batch still fits in one command.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: u64,
    pub body: Body,
    signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Hold {
        name: String,
        filter: Filter,
    },
    Release {
        hold: u64,
    },
    Prune(Prune),
    /// All that releases up to 0.8 had ordered of this shard is among the entries.
    Converted {
        shard: u16,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prune {
    pub by: PublicKey,
    pub date: Day,
    pub reach: Reach,
    /// It leaves the receipts that any of these takes, whatever the case of their labels.
    pub keeps: Vec<Filter>,
}

/// Which segments a prune covers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// Those of earlier days that were stamped below their shard's cut.
    Before { day: Day, cuts: BTreeMap<u16, Cut> },
    /// Of a release up to 0.8: those of these days that have no stamp.
    Days { shard: u16, days: RangeInclusive<Day>, spared: BTreeSet<Place> },
    /// The same for some that it deleted. It `is_sure` of that if no other history can have other receipts in their place.
    Segments { shard: u16, places: BTreeSet<Place>, is_sure: bool },
    /// The same for another history's in the place of some that it kept. Each of those is given by its day, its first leaf
    /// and the root of its last tile.
    Rivals { shard: u16, kept: BTreeMap<(Day, u64), Hash> },
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// In milliseconds since 1970.
    pub time: u64,
    /// Those with no stamp that lie behind a day which the prune keeps, and so were filed under too early a day.
    pub spared: BTreeSet<Place>,
}

/// A segment that has no stamp, by its day and the leaves at which it was written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub day: Day,
    pub start: u64,
    pub end: u64,
}

/// Clones share their entries.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger(Arc<BTreeMap<u64, Arc<Entry>>>);

impl Entry {
    pub fn sign(id: u64, body: Body, operator: &Identity) -> Arc<Self> {
        Self { signature: operator.sign(PURPOSE, &codec::encode(&(id, &body))), id, body }.into()
    }

    #[must_use]
    pub fn is_signed(&self, operator_keys: &[PublicKey]) -> bool {
        let signed = codec::encode(&(self.id, &self.body));
        operator_keys.iter().any(|key| key.verifies(PURPOSE, &signed, &self.signature))
    }
}

impl Ledger {
    pub fn add(&mut self, entries: impl IntoIterator<Item = Arc<Entry>>) {
        for entry in entries {
            if !self.has(entry.id) {
                Arc::make_mut(&mut self.0).insert(entry.id, entry);
            }
        }
    }

    #[must_use]
    pub fn joined(mut self, other: &Self) -> Self {
        self.add(other.entries().cloned());
        self
    }

    pub(crate) fn withdraw(&mut self, id: u64) {
        Arc::make_mut(&mut self.0).remove(&id);
    }

    pub fn has(&self, id: u64) -> bool {
        self.0.contains_key(&id)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.0.values()
    }

    /// Tells two sets of entries apart.
    pub fn mark(&self) -> u64 {
        self.0.keys().fold(0, |sum, id| sum.wrapping_add(*id))
    }

    /// What another copy lacks, in parts that each fit in a command. Whoever has some of the parts has every hold, and
    /// takes no shard for converted.
    pub fn batches_beyond(&self, other: &Self) -> Vec<Vec<Arc<Entry>>> {
        let mut lacking = Vec::from_iter(self.entries().filter(|entry| !other.has(entry.id)));
        lacking.sort_by_key(|entry| match entry.body {
            Body::Hold { .. } => 0,
            Body::Release { .. } | Body::Prune(_) => 1,
            Body::Converted { .. } => 2,
        });
        let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        for entry in lacking {
            match batches.last_mut().filter(|_| bytes < BATCH_BYTES) {
                Some(batch) => batch.push(entry.clone()),
                None => (batches.push(vec![entry.clone()]), bytes = 0).0,
            }
            bytes += codec::encode(entry).len();
        }
        batches
    }

    /// Each that stands, with its id. Two may have one name, if a copy of the ledger was lost for a while.
    pub fn holds(&self) -> impl Iterator<Item = (u64, &str, &Filter)> {
        let released =
            self.entries().filter_map(|it| if let Body::Release { hold } = it.body { Some(hold) } else { None });
        let released = BTreeSet::from_iter(released);
        self.entries().filter_map(move |entry| match &entry.body {
            Body::Hold { name, filter } if !released.contains(&entry.id) => Some((entry.id, name.as_str(), filter)),
            _ => None,
        })
    }

    /// Changes with each hold and release.
    pub fn holds_mark(&self) -> Hash {
        let changes = self.entries().filter(|it| matches!(it.body, Body::Hold { .. } | Body::Release { .. }));
        Hash::of("alibi holds", &Vec::from_iter(changes.map(|entry| entry.id)))
    }

    pub fn prunes(&self) -> impl Iterator<Item = (u64, &Prune)> {
        self.entries().filter_map(|it| if let Body::Prune(prune) = &it.body { Some((it.id, prune)) } else { None })
    }

    pub fn has_converted(&self, shard: u16) -> bool {
        self.entries().any(|entry| entry.body == Body::Converted { shard })
    }
}

#[cfg(test)]
mod tests {
    use alibi_replica::Machine;

    use super::*;
    use crate::state::tests::blank;
    use crate::state::{Command, State};

    fn entry(id: u64, body: Body) -> Arc<Entry> {
        Entry::sign(id, body, &Identity::from_seed([1; 32]))
    }

    fn hold(id: u64) -> Arc<Entry> {
        entry(id, Body::Hold { name: "case".into(), filter: Filter::default() })
    }

    fn prune(id: u64) -> Arc<Entry> {
        let reach = Reach::Before { day: Day(9), cuts: BTreeMap::new() };
        entry(id, Body::Prune(Prune { by: PublicKey([1; 32]), date: Day(9), reach, keeps: Vec::new() }))
    }

    #[test]
    fn copies_merge_in_any_order_and_a_release_ends_only_its_own_hold() {
        let of = |entries: &[Arc<Entry>]| {
            let mut ledger = Ledger::default();
            ledger.add(entries.iter().cloned());
            ledger
        };
        let (one, other) = (of(&[hold(1)]), of(&[entry(2, Body::Release { hold: 1 }), hold(3)]));
        let both = one.clone().joined(&other);
        assert_eq!(both, other.joined(&one));
        assert_eq!(Vec::from_iter(both.holds().map(|(id, ..)| id)), [3]);
    }

    #[test]
    fn an_entry_holds_only_as_the_operator_signed_it() {
        let keys = [Identity::from_seed([1; 32]).public()];
        assert!(hold(1).is_signed(&keys) && !hold(1).is_signed(&[Identity::generate().public()]));
        assert!(!Entry { id: 2, ..(*hold(1)).clone() }.is_signed(&keys));
        assert!(!Entry { body: prune(1).body.clone(), ..(*hold(1)).clone() }.is_signed(&keys));
    }

    #[test]
    fn a_prune_is_refused_once_the_holds_have_changed_and_while_the_directory_is_closed() {
        let (mut state, _folder) = blank();
        let takes = |state: &mut State, entry: Arc<Entry>, holds| {
            state.apply(Command::Enter(entry.clone(), holds)).unwrap();
            state.retention.has(entry.id)
        };
        let (none, head) = (state.retention.holds_mark(), state.head());
        assert!(takes(&mut state, hold(1), none) && !takes(&mut state, prune(2), none));
        let one = state.retention.holds_mark();
        assert!(takes(&mut state, prune(3), one) && state.last_order == Some(3));
        assert!(state.descends_from(&head).unwrap() && !blank().0.descends_from(&state.head()).unwrap());

        state.apply(Command::GoneBack(1000)).unwrap();
        let mut state = State::open(&(), Some(&state.save()), state.files.clone()).unwrap();
        assert!(state.retention.has(3) && !takes(&mut state, prune(4), one) && takes(&mut state, hold(5), one));
    }
}
