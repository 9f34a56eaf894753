//! Showing that a snapshot lists some volunteers, with one proof for all of them.

use alibi_base::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::merkle;
use crate::snapshot::{Entry, SignedHead, VerifiedHead};

/// The tree under a snapshot's `relays_root`.
#[derive(Debug)]
pub struct Volunteers {
    head: SignedHead,
    /// In key order.
    entries: Vec<Entry>,
    /// The leaves first. Pairing each level and raising an odd node gives the tree of RFC 6962.
    levels: Vec<Vec<Hash>>,
}

/// Leads from some entries to the `relays_root` of a head.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusion {
    pub head: SignedHead,
    /// No head states it. A false one gains nothing, since a leaf's hash cannot pass for a node's.
    size: u32,
    /// Each entry's place in the tree.
    places: Vec<u32>,
    /// The hashes that the entries themselves do not give, in the order in which a climb needs them.
    siblings: Vec<Hash>,
}

impl Volunteers {
    /// `entries` are all of the head's snapshot.
    pub fn new<'a>(head: SignedHead, entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut entries: Vec<Entry> = entries.filter(|entry| !entry.is_anchor()).cloned().collect();
        entries.sort_by_key(|entry| entry.key);
        let parents = |level: &Vec<Hash>| {
            let parent = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| merkle::node_hash(&pair[0], right));
            (level.len() > 1).then(|| level.chunks(2).map(parent).collect())
        };
        let levels = std::iter::successors(Some(entries.iter().map(Entry::leaf).collect()), parents).collect();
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
        let places: Vec<_> = entries.iter().filter_map(|entry| Some(self.place(&entry.key)? as u32)).collect();
        let (size, mut siblings) = (self.entries.len() as u32, Vec::new());
        let leaves = places.iter().map(|&place| (place, self.levels[0][place as usize]));
        climb(leaves.collect(), size, |level, place| {
            siblings.push(self.levels[level][place as usize]);
            siblings.last().copied()
        });
        Inclusion { head: self.head, size, places, siblings }
    }
}

impl Inclusion {
    /// Whether the head lists each of these that is called a volunteer, just so. It says nothing of the anchors.
    pub fn covers(&self, entries: &[Entry], head: &VerifiedHead) -> bool {
        let leaves: Vec<_> = entries.iter().filter(|entry| !entry.is_anchor()).map(Entry::leaf).collect();
        let mut siblings = self.siblings.iter().copied();
        leaves.len() == self.places.len()
            && (leaves.is_empty()
                || climb(self.places.iter().copied().zip(leaves).collect(), self.size, |_, _| siblings.next())
                    == Some(head.relays_root))
    }
}

/// The root above some leaves, each with its place. `sibling` gives any other node, by its level and place.
fn climb(
    mut known: Vec<(u32, Hash)>,
    mut size: u32,
    mut sibling: impl FnMut(usize, u32) -> Option<Hash>,
) -> Option<Hash> {
    known.sort_unstable();
    known.dedup();
    if known.last()?.0 >= size || known.windows(2).any(|pair| pair[0].0 == pair[1].0) {
        return None;
    }
    let mut level = 0;
    while size > 1 {
        let parent = |children: &[(u32, Hash)]| {
            let (place, hash) = children[0];
            let parent = match children.get(1) {
                Some((_, right)) => merkle::node_hash(&hash, right),
                None if place % 2 == 1 => merkle::node_hash(&sibling(level, place - 1)?, &hash),
                None if place + 1 < size => merkle::node_hash(&hash, &sibling(level, place + 1)?),
                None => hash,
            };
            Some((place / 2, parent))
        };
        known = known.chunk_by(|a, b| a.0 / 2 == b.0 / 2).map(parent).collect::<Option<_>>()?;
        (size, level) = (size.div_ceil(2), level + 1);
    }
    Some(known[0].1)
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;

    use super::*;
    use crate::snapshot::{CircuitKey, Head, Kind};

    fn volunteer(number: u8) -> Entry {
        let (key, kind) = (PublicKey([number; 32]), Kind::Volunteer { claimed: "1,2".parse().unwrap() });
        let address = ([10, 0, 0, number], 1).into();
        Entry { key, address, circuit_key: CircuitKey([0; 32]), operator: key, capacity: 1, kind }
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
