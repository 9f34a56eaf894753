//! An RFC 6962 tree too large for memory: appending, inclusion proofs for many leaves at once, and consistency proofs.

use std::ops::Range;

use crate::merkle::{node_hash, root as root_of};
use alibi_base::Hash;
use serde::{Deserialize, Serialize};

/// Where a span of two leaves or more divides: after the largest power of two that is less than its length.
fn split(span: &Range<u64>) -> u64 {
    span.start + crate::merkle::split(span.end - span.start)
}

/// The right edge of a growing tree, which is all that appending needs.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    size: u64,
    /// The roots of the perfect subtrees, largest first.
    peaks: Vec<Hash>,
}

impl Frontier {
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Appends a leaf, and shows `completed` the level and hash of each node that this completes, lowest first.
    pub fn push(&mut self, leaf: Hash, completed: impl FnMut(u32, &Hash)) {
        self.push_subtree(0, leaf, completed)
    }

    /// The same for the root of `2^height` leaves. The size must be a multiple of that.
    pub fn push_subtree(&mut self, height: u32, mut hash: Hash, mut completed: impl FnMut(u32, &Hash)) {
        for above in 1..=(self.size >> height).trailing_ones() {
            hash = node_hash(&self.peaks.pop().expect("one peak for each set bit of the size"), &hash);
            completed(height + above, &hash);
        }
        self.peaks.push(hash);
        self.size += 1 << height;
    }

    pub fn root(&self) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| node_hash(&left, &right)).unwrap_or_else(|| root_of(&[]))
    }

    /// The root of the `2^level` leaves from `start`, if that is one of its peaks.
    pub fn peak(&self, start: u64, level: u32) -> Option<Hash> {
        let is_peak = self.size >> level & 1 == 1 && start == self.size >> level >> 1 << 1 << level;
        is_peak.then(|| self.peaks[start.count_ones() as usize])
    }

    /// The tree as it was when its size was last a multiple of `2^level`.
    pub fn head_above(&self, level: u32) -> TreeHead {
        let tree = self.above(level);
        TreeHead { size: tree.size, root: tree.root() }
    }

    /// The tree that has that head.
    #[must_use]
    pub fn above(&self, level: u32) -> Self {
        let size = self.size >> level << level;
        Self { size, peaks: self.peaks[..size.count_ones() as usize].into() }
    }
}

/// A stored tree, which can give proofs.
pub trait Nodes {
    type Error;

    /// The root of the `2^level` leaves from `start`, which is a multiple of their number.
    fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, Self::Error>;

    /// The root of a span that is a node of some tree, or the whole of one.
    fn root(&mut self, span: Range<u64>) -> Result<Hash, Self::Error> {
        match span.end - span.start {
            0 => Ok(root_of(&[])),
            length if length.is_power_of_two() => self.perfect(span.start, length.ilog2()),
            _ => Ok(node_hash(&self.root(span.start..split(&span))?, &self.root(split(&span)..span.end)?)),
        }
    }

    /// Appends what proves the ascending `leaves` to be in `span`. For one leaf it is RFC 6962's audit path.
    fn inclusion(&mut self, span: Range<u64>, leaves: &[u64], proof: &mut Vec<Hash>) -> Result<(), Self::Error> {
        if leaves.is_empty() {
            proof.push(self.root(span)?);
        } else if (leaves.len() as u64) < span.end - span.start {
            let middle = split(&span);
            let (left, right) = leaves.split_at(leaves.partition_point(|&leaf| leaf < middle));
            let mut halves = [(span.start..middle, left), (middle..span.end, right)];
            halves.sort_by_key(|(_, leaves)| leaves.is_empty());
            for (half, leaves) in halves {
                self.inclusion(half, leaves, proof)?;
            }
        }
        Ok(())
    }

    /// RFC 6962's proof that the tree of `new` leaves extends that of `old`, which is no larger.
    fn consistency(&mut self, old: u64, new: u64) -> Result<Vec<Hash>, Self::Error> {
        consistency_spans(old, new).into_iter().map(|span| self.root(span)).collect()
    }
}

/// The nodes in a consistency proof, lowest first.
fn consistency_spans(old: u64, new: u64) -> Vec<Range<u64>> {
    let (mut span, mut spans) = (0..new, Vec::new());
    while old > 0 && span.end > old {
        let middle = split(&span);
        let (left, right) = (span.start..middle, middle..span.end);
        let (into, beside) = if old <= middle { (left, right) } else { (right, left) };
        spans.push(beside);
        span = into;
    }
    // A node that starts at zero is the old tree, whose root the verifier has.
    spans.extend((span.start > 0).then_some(span));
    spans.reverse();
    spans
}

/// A tree's size and root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TreeHead {
    pub size: u64,
    pub root: Hash,
}

impl TreeHead {
    /// Whether this tree starts with every leaf of `old`, unchanged.
    #[must_use]
    pub fn extends(&self, old: &Self, proof: &[Hash]) -> bool {
        let spans = consistency_spans(old.size, self.size);
        if old.size > self.size || spans.len() != proof.len() {
            return false;
        }
        let (mut old_root, mut new_root) = (old.root, old.root);
        for (span, hash) in spans.iter().zip(proof) {
            if span.end == old.size {
                (old_root, new_root) = (*hash, *hash);
            } else if span.end < old.size {
                (old_root, new_root) = (node_hash(hash, &old_root), node_hash(hash, &new_root));
            } else {
                new_root = node_hash(&new_root, hash);
            }
        }
        old.size == 0 || (old_root, new_root) == (old.root, self.root)
    }

    /// Whether `proof` puts these leaves (ascending positions, with their hashes) in this tree.
    #[must_use]
    pub fn includes(&self, leaves: &[(u64, Hash)], proof: &[Hash]) -> bool {
        self.climb(leaves, proof, &mut |_, _| ())
    }

    /// Splits a proof for many leaves into each leaf's own audit path, if it holds.
    pub fn paths(&self, leaves: &[(u64, Hash)], proof: &[Hash]) -> Option<Vec<Vec<Hash>>> {
        let mut paths = vec![Vec::new(); leaves.len()];
        let mut extend = |below: Range<usize>, sibling: &Hash| paths[below].iter_mut().for_each(|it| it.push(*sibling));
        self.climb(leaves, proof, &mut extend).then_some(paths)
    }

    fn climb(&self, leaves: &[(u64, Hash)], proof: &[Hash], sibling: &mut impl FnMut(Range<usize>, &Hash)) -> bool {
        let in_order = leaves.is_sorted_by(|a, b| a.0 < b.0) && leaves.last().is_none_or(|last| last.0 < self.size);
        let mut climb = Climb { leaves, proof: proof.iter(), sibling };
        in_order && climb.root(0..self.size, 0..leaves.len()) == Some(self.root) && climb.proof.next().is_none()
    }
}

/// The mirror image of [`Nodes::inclusion`].
struct Climb<'a, F> {
    leaves: &'a [(u64, Hash)],
    proof: std::slice::Iter<'a, Hash>,
    /// Told each hash that is next on the audit paths of some range of `leaves`.
    sibling: &'a mut F,
}

impl<F: FnMut(Range<usize>, &Hash)> Climb<'_, F> {
    fn root(&mut self, span: Range<u64>, known: Range<usize>) -> Option<Hash> {
        if known.is_empty() {
            return self.proof.next().copied();
        }
        if span.end - span.start == 1 {
            return Some(self.leaves[known.start].1);
        }
        let middle = split(&span);
        let cut = known.start + self.leaves[known.clone()].partition_point(|leaf| leaf.0 < middle);
        let (left, right);
        if cut == known.start {
            right = self.root(middle..span.end, known.clone())?;
            left = *self.proof.next()?;
        } else {
            left = self.root(span.start..middle, known.start..cut)?;
            right = self.root(middle..span.end, cut..known.end)?;
        }
        (self.sibling)(known.start..cut, &right);
        (self.sibling)(cut..known.end, &left);
        Some(node_hash(&left, &right))
    }
}

/// A whole tree in memory, as its leaf hashes.
impl Nodes for &[Hash] {
    type Error = std::convert::Infallible;

    fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, Self::Error> {
        Ok(root_of(&self[start as usize..][..1 << level]))
    }
}

#[cfg(test)]
mod tests {
    use crate::merkle::leaf_hash;

    use super::*;

    fn leaves(count: u64) -> Vec<Hash> {
        (0..count).map(|n| leaf_hash(&n.to_be_bytes())).collect()
    }

    fn head(leaves: &[Hash]) -> TreeHead {
        TreeHead { size: leaves.len() as u64, root: root_of(leaves) }
    }

    #[test]
    fn the_root_matches_certificate_transparencys_test_vector() {
        let records: [&[u8]; 8] = [b"", b"\0", b"\x10", b" !", b"01", b"@ABC", b"PQRSTUVW", b"`abcdefghijklmno"];
        let mut frontier = Frontier::default();
        records.iter().for_each(|record| frontier.push(leaf_hash(record), |_, _| ()));
        assert_eq!(frontier.root().to_string(), "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328");
        assert_eq!(frontier.root(), root_of(&records.map(leaf_hash)));
    }

    #[test]
    fn consistency_proofs_have_the_nodes_of_the_rfcs_examples() {
        assert_eq!(consistency_spans(3, 7), [2..3, 3..4, 0..2, 4..7]);
        assert_eq!(consistency_spans(6, 7), [4..6, 6..7, 0..4]);
        assert_eq!(consistency_spans(4, 7), vec![4..7; 1]);
    }

    #[test]
    fn every_subset_of_a_small_tree_is_proved_and_splits_into_single_paths() {
        for size in 1..=9 {
            let all = leaves(size);
            let prove = |positions: &[u64]| {
                let mut proof = Vec::new();
                let Ok(()) = all.as_slice().inclusion(0..size, positions, &mut proof);
                proof
            };
            for subset in 1..1u32 << size {
                let positions: Vec<u64> = (0..size).filter(|n| subset >> n & 1 == 1).collect();
                let mut known: Vec<_> = positions.iter().map(|&n| (n, all[n as usize])).collect();
                let singles = positions.iter().map(|&n| prove(&[n])).collect();
                assert_eq!(head(&all).paths(&known, &prove(&positions)), Some(singles));
                known[0].1 = Hash::ZERO;
                assert!(!head(&all).includes(&known, &prove(&positions)));
            }
        }
    }

    #[test]
    fn a_tree_extends_its_prefixes_and_no_rewritten_one() {
        for new in 1..=34 {
            let all = leaves(new);
            for old in 1..=new {
                let Ok(proof) = all.as_slice().consistency(old, new);
                let mut prefix = all[..old as usize].to_vec();
                assert!(head(&all).extends(&head(&prefix), &proof), "{old} of {new}");
                assert_eq!(head(&prefix).extends(&head(&all), &proof), old == new);
                prefix[old as usize / 2] = Hash::ZERO;
                assert!(!head(&all).extends(&head(&prefix), &proof));
            }
        }
    }
}
