//! The trees that a cosigner may hold, each with its last tile, so that a proof leads on from it after any prune.
//!
//! A prune leaves only the hashes of whole tiles. A proof from a tree that ends inside one needs hashes from within it.

use std::collections::BTreeSet;

use alibi_base::Hash;
use alibi_records::merkle;
use alibi_records::receipts::tree::{Frontier, TreeHead};
use serde::{Deserialize, Serialize};

use super::Log;
use crate::store::{TILE_LEAVES, padding};

/// A hash of a cosigner's key.
pub type CosignerId = Hash;

/// The smallest tree is first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offers(Vec<Offer>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Offer {
    to: BTreeSet<CosignerId>,
    tree: Frontier,
    /// The leaves that have followed it in its last tile, but for padding.
    later: Vec<Hash>,
}

impl Offers {
    /// Each cosigner comes with a size that it has reached. It never goes back, so no smaller tree is kept for it.
    pub(super) fn make(&mut self, tree: &Frontier, cosigners: &[(CosignerId, u64)]) {
        if self.0.last().is_none_or(|last| last.tree != *tree) {
            self.0.push(Offer { to: BTreeSet::new(), tree: tree.clone(), later: Vec::new() });
        }
        for offer in &mut self.0 {
            for (cosigner, reached) in cosigners {
                if offer.tree == *tree {
                    offer.to.insert(*cosigner);
                } else if offer.tree.size() < *reached {
                    offer.to.remove(cosigner);
                }
            }
        }
        self.0.retain(|offer| !offer.to.is_empty());
    }

    /// The tree has got this leaf at that place.
    pub(super) fn note_leaf(&mut self, place: u64, leaf: Hash) {
        let is_in_its_tile = |offer: &&mut Offer| place < offer.tree.size().next_multiple_of(TILE_LEAVES);
        self.0.iter_mut().rev().take_while(is_in_its_tile).for_each(|offer| offer.later.push(leaf));
    }

    /// The largest tree that all of these may be offered.
    pub fn last_to(&self, cosigners: &[CosignerId]) -> Option<TreeHead> {
        let offer = self.0.iter().rfind(|offer| cosigners.iter().all(|it| offer.to.contains(it)))?;
        Some(TreeHead { size: offer.tree.size(), root: offer.tree.root() })
    }

    /// A node that a proof from or to one of the trees needs. It must be of a sealed segment.
    pub fn node(&self, start: u64, level: u32) -> Option<Hash> {
        let after = |Offer { tree, later, .. }: &Offer| {
            let end = Some(start + (1 << level)).filter(|end| *end <= tree.size().next_multiple_of(TILE_LEAVES))?;
            let leaf = |place: u64| later.get(place as usize).copied().unwrap_or_else(padding);
            Some(merkle::root(&Vec::from_iter((start.checked_sub(tree.size())?..end - tree.size()).map(leaf))))
        };
        self.0.iter().find_map(|offer| offer.tree.peak(start, level).or_else(|| after(offer)))
    }
}

impl Log {
    pub fn offers(&self) -> &Offers {
        &self.state.later.offers
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use alibi_records::receipts::tree::Nodes;
    use rand::prelude::*;

    use super::*;
    use crate::store::TILE_LEVEL;

    /// A tree of which only whole tiles are left.
    struct Pruned<'a>(&'a [Hash], &'a Offers);

    impl Nodes for Pruned<'_> {
        type Error = Infallible;

        fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, Infallible> {
            let whole = || merkle::root(&self.0[start as usize..][..1 << level]);
            Ok(if level < TILE_LEVEL { self.1.node(start, level).expect("it is kept") } else { whole() })
        }
    }

    #[test]
    fn a_proof_leads_from_any_tree_that_a_cosigner_may_hold_to_each_later_offer() {
        let cosigners = [Hash([1; 32]), Hash([2; 32])];
        for seed in 0..100 {
            let (mut random, mut offers, mut tree) =
                (StdRng::seed_from_u64(seed), Offers::default(), Frontier::default());
            let (mut leaves, mut may_hold) = (Vec::new(), [const { Vec::<TreeHead>::new() }; 2]);
            for step in 0..12 {
                for _ in 0..random.random_range(0..50) {
                    leaves.push(Hash(random.random()));
                    offers.note_leaf(tree.size(), leaves[leaves.len() - 1]);
                    tree.push(leaves[leaves.len() - 1], |_, _| ());
                }
                let which = random.random_range(0..2);
                let reached = may_hold[which].choose(&mut random).map_or(0, |it| it.size);
                offers.make(&tree, &[(cosigners[which], reached)]);
                may_hold[which].retain(|it| it.size >= reached);
                may_hold[which].extend(offers.last_to(&[cosigners[which]]));
                while (step == 11 || step % 5 == seed % 5) && !tree.size().is_multiple_of(TILE_LEAVES) {
                    leaves.push(padding());
                    tree.push(padding(), |_, _| ());
                }
            }
            assert!(offers.0.len() <= may_hold.iter().map(Vec::len).sum());
            for mut trees in may_hold {
                trees.push(TreeHead { size: tree.size(), root: tree.root() });
                for (place, old) in trees.iter().enumerate() {
                    for new in trees[place..].iter().filter(|new| new.size > old.size) {
                        let Ok(proof) = Pruned(&leaves, &offers).consistency(old.size, new.size);
                        assert!(new.extends(old, &proof), "seed {seed}");
                    }
                }
            }
        }
    }
}
