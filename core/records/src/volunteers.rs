//! Showing that a snapshot lists some volunteers, with one proof for all of them.

use std::collections::BTreeSet;
use std::convert::Infallible;

use alibi_base::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::merkle;
use crate::receipts::tree::{Nodes, TreeHead};
use crate::snapshot::{Entry, SignedHead, VerifiedHead};

/// The tree under a snapshot's `relays_root`.
#[derive(Debug)]
pub struct Volunteers {
    head: SignedHead,
    /// In key order.
    entries: Vec<Entry>,
    /// The roots of the perfect subtrees, the leaves first.
    levels: Vec<Vec<Hash>>,
}

/// Leads from some entries to the `relays_root` of a head.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusion {
    pub head: SignedHead,
    /// No head states it. A false one gains nothing, since a leaf's hash cannot pass for a node's.
    size: u64,
    /// Each entry's place in the tree.
    places: Vec<u64>,
    hashes: Vec<Hash>,
}

impl Volunteers {
    /// `entries` are all of the head's snapshot.
    pub fn new<'a>(head: SignedHead, entries: impl Iterator<Item = &'a Entry>) -> Self {
        Self::after(None, head, entries.cloned().collect())
    }

    /// The same, but it hashes only the entries that an `earlier` tree lacks.
    pub fn after(earlier: Option<&Self>, head: SignedHead, mut entries: Vec<Entry>) -> Self {
        entries.retain(|entry| !entry.is_anchor());
        entries.sort_unstable_by_key(|entry| entry.key);
        let mut known = earlier.into_iter().flat_map(|tree| tree.entries.iter().zip(&tree.levels[0])).peekable();
        let leaf = |entry: &Entry| {
            while known.next_if(|(old, _)| old.key < entry.key).is_some() {}
            known.next_if(|(old, _)| *old == entry).map_or_else(|| entry.leaf(), |(_, leaf)| *leaf)
        };
        let parents = |level: &Vec<Hash>| {
            let parent = |[left, right]: &[Hash; 2]| merkle::node_hash(left, right);
            (level.len() > 1).then(|| level.as_chunks().0.iter().map(parent).collect())
        };
        let levels = std::iter::successors(Some(entries.iter().map(leaf).collect()), parents).collect();
        Self { head, entries, levels }
    }

    fn place(&self, key: &PublicKey) -> Option<usize> {
        self.entries.binary_search_by_key(key, |entry| entry.key).ok()
    }

    pub fn get(&self, key: &PublicKey) -> Option<&Entry> {
        self.place(key).map(|place| &self.entries[place])
    }

    /// Covers those of the entries that are listed volunteers.
    pub fn prove(&self, entries: &[Entry]) -> Inclusion {
        let places: Vec<_> = entries.iter().filter_map(|entry| Some(self.place(&entry.key)? as u64)).collect();
        let ascending = Vec::from_iter(BTreeSet::from_iter(places.iter().copied()));
        let (size, mut hashes) = (self.entries.len() as u64, Vec::new());
        let Ok(()) = { self }.inclusion(0..size, &ascending, &mut hashes);
        Inclusion { head: self.head, size, places, hashes }
    }
}

impl Inclusion {
    /// Whether the head lists each of these that is called a volunteer, just so. It says nothing of the anchors.
    pub fn covers(&self, entries: &[Entry], head: &VerifiedHead) -> bool {
        let leaves = entries.iter().filter(|entry| !entry.is_anchor());
        let placed = BTreeSet::from_iter(self.places.iter().copied().zip(leaves.clone().map(Entry::leaf)));
        let tree = TreeHead { size: self.size, root: head.relays_root };
        leaves.count() == self.places.len() && tree.includes(&Vec::from_iter(placed), &self.hashes)
    }
}

impl Nodes for &Volunteers {
    type Error = Infallible;

    fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, Infallible> {
        Ok(self.levels[level as usize][(start >> level) as usize])
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;

    use super::*;
    use crate::snapshot::{CircuitKey, Head, Kind};

    fn volunteer(number: u8) -> Entry {
        let (key, kind) = (PublicKey([number; 32]), Kind::Volunteer { claimed: "1,2".parse().unwrap(), ipv6: None });
        let address = ([10, 0, 0, number], 1).into();
        Entry { key, address, circuit_key: CircuitKey([0; 32]), operator: key, capacity: 1, kind }
    }

    #[test]
    fn a_tree_is_the_same_whatever_came_before_it() {
        let head = Head {
            number: 1,
            previous: Hash::ZERO,
            anchors_root: Hash::ZERO,
            anchor_count: 0,
            relays_root: Hash::ZERO,
        };
        let head = head.sign(&Identity::from_seed([1; 32]));
        let earlier = Volunteers::new(head, [1, 2, 4, 5, 9].map(volunteer).iter());
        let entries = [volunteer(0), Entry { capacity: 2, ..volunteer(2) }, volunteer(3), volunteer(5), volunteer(7)];
        let tree = Volunteers::after(Some(&earlier), head, entries.to_vec());
        assert_eq!(tree.levels, Volunteers::new(head, entries.iter()).levels);
    }

    #[test]
    fn any_subset_is_covered_and_no_changed_or_added_entry_is() {
        let signer = Identity::from_seed([1; 32]);
        for size in 1..10 {
            let entries: Vec<_> = (0..size).map(volunteer).collect();
            let relays_root = merkle::root(&entries.iter().map(Entry::leaf).collect::<Vec<_>>());
            let head = Head { number: 1, previous: Hash::ZERO, anchors_root: Hash::ZERO, anchor_count: 0, relays_root };
            let tree = Volunteers::new(head.sign(&signer), entries.iter().rev());
            let head = tree.head.verify(&[signer.public()]).unwrap();
            for subset in 1..1_u32 << size {
                let mut some: Vec<_> = (0..size).rev().filter(|n| subset >> n & 1 == 1).map(volunteer).collect();
                let mut proof = tree.prove(&some);
                assert!(proof.covers(&some, &head));
                some.push(volunteer(99));
                assert!(!proof.covers(&some, &head));
                proof.places.push(proof.places[0]);
                assert!(!proof.covers(&some, &head), "a stranger took a listed entry's place");
                some.pop();
                some[0].address.set_port(2);
                assert!(!tree.prove(&some).covers(&some, &head));
            }
        }
    }
}
