//! A hash chain of the orders and joinings since the last restore.
//!
//! A directory on old disks counts on from them, so no count shows what it has lost. But it can never again have a link
//! that came after them: each link holds all before it.

use alibi_base::Hash;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// Where the last restore had positions count on from.
    start: u64,
    links: Vec<u64>,
}

/// The end of a trail, as it once was.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    start: u64,
    links: usize,
    last: u64,
}

impl Trail {
    pub fn from(start: u64) -> Self {
        Self { start, links: Vec::new() }
    }

    pub fn extend(&mut self, change: &impl Serialize) {
        let hash = Hash::of("alibi trail 1", &(self.end(), change));
        self.links.push(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer")));
    }

    pub fn end(&self) -> Footprint {
        self.after(self.links.len())
    }

    /// A number that names the loss, if this trail lacks the footprint and no restore has come since.
    pub fn loss_of(&self, seen: Footprint) -> Option<u64> {
        (self.start <= seen.start && self.after(seen.links.min(self.links.len())) != seen).then_some(seen.last)
    }

    fn after(&self, links: usize) -> Footprint {
        Footprint { start: self.start, links, last: self.links[..links].last().copied().unwrap_or(self.start) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trail(start: u64, changes: &[u8]) -> Trail {
        let mut trail = Trail::from(start);
        changes.iter().for_each(|change| trail.extend(change));
        trail
    }

    #[test]
    fn no_later_change_hides_a_lost_one_and_only_a_restore_makes_up_for_it() {
        let seen = trail(5, &[1, 2, 3]).end();
        for whole in [trail(5, &[1, 2, 3]), trail(5, &[1, 2, 3, 4]), trail(6, &[])] {
            assert_eq!((whole.loss_of(seen), whole.loss_of(Footprint::default())), (None, None));
        }
        for old in
            [trail(5, &[]), trail(5, &[1, 2, 4]), trail(5, &[1, 4, 3]), trail(5, &[1, 3, 2, 4]), trail(4, &[1, 2, 3])]
        {
            assert!(old.loss_of(seen).is_some(), "{old:?}");
        }
    }
}
