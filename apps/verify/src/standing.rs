//! Which receipt counts for each round trip of a session. A late retry is in the log twice, and a client may have
//! signed two claims with one id. The worst counts, once, in whatever order they are read.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;

/// The numbers of the round trips of each kind. The least kind is the worst.
pub struct Standing<K>(BTreeMap<K, RangeInclusiveSet<u64>>);

pub enum Entered<K> {
    New,
    /// It is no worse than one that was entered before.
    Known,
    /// It takes the place of one of this kind.
    Outranks(K),
}

impl<K> Default for Standing<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> Standing<K> {
    pub fn enter(&mut self, number: u64, kind: K) -> Entered<K> {
        let entered = match self.0.iter_mut().find(|(_, numbers)| numbers.contains(&number)) {
            None => Entered::New,
            Some((&before, _)) if before <= kind => return Entered::Known,
            Some((&before, numbers)) => {
                numbers.remove(number..=number);
                Entered::Outranks(before)
            }
        };
        self.0.entry(kind).or_default().insert(number..=number);
        entered
    }

    /// Each kind that has round trips, with their count.
    pub fn counts(&self) -> impl Iterator<Item = (K, u64)> {
        let count =
            |numbers: &RangeInclusiveSet<u64>| numbers.iter().map(|range| range.end() - range.start() + 1).sum();
        self.0.iter().map(move |(&kind, numbers)| (kind, count(numbers))).filter(|&(_, count)| count > 0)
    }

    pub fn numbers(&self) -> RangeInclusiveSet<u64> {
        self.0.values().flat_map(|numbers| numbers.iter().cloned()).collect()
    }
}
