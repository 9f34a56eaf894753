//! Which file has each of the tree's hashes. Each is appended when its subtree is complete.
//!
//! They are all in `tree` until the shard has an archive. From then on the lower ones go into *pieces*, `N.tree`, which
//! can leave the disk, and the few above those into `crown`.

use std::ops::Range;

use alibi_base::Hash;
use serde::{Deserialize, Serialize};

use super::{TILE_LEAVES, TILE_LEVEL};

pub const HASH_BYTES: u64 = size_of::<Hash>() as u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The first leaf of the first piece.
    from: u64,
    /// A piece is over two to this power of leaves.
    level: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TreeFile {
    Uncut,
    Piece(u64),
    Crown,
}

impl TreeFile {
    pub fn name(self) -> String {
        match self {
            Self::Uncut => "tree".into(),
            Self::Piece(start) => Cut::file(start),
            Self::Crown => "crown".into(),
        }
    }
}

impl Cut {
    pub const NEVER: Self = Self { from: u64::MAX, level: TILE_LEVEL };
    pub const EXTENSION: &str = "tree";

    /// For a tree that has this size so far.
    pub fn after(size: u64, level: u32) -> Self {
        Self { from: size.next_multiple_of(1 << level), level }
    }

    pub fn file(start: u64) -> String {
        format!("{start}.{}", Self::EXTENSION)
    }

    /// Its own root is in the crown.
    pub fn piece_bytes(leaves: &Range<u64>) -> u64 {
        (hashes_before((leaves.end - leaves.start) / TILE_LEAVES) - 1) * HASH_BYTES
    }

    /// The leaves of each piece that ends by this leaf.
    pub fn pieces(self, until: u64) -> impl Iterator<Item = Range<u64>> {
        let start = move |number: u64| self.from + (number << self.level);
        (0..until.saturating_sub(self.from) >> self.level).map(move |number| start(number)..start(number + 1))
    }

    /// The file and offset of the root of the `2^level` leaves from `start`: a tile or more. In each file, a hash follows
    /// the last of the lowest ones under it, a level at a time.
    pub fn place(self, start: u64, level: u32) -> (TreeFile, u64) {
        let last = start + (1 << level) - 1;
        let number = |leaf: u64, lowest: u32| hashes_before(leaf >> lowest) + u64::from(level - lowest);
        let (file, number) = if last < self.from {
            (TreeFile::Uncut, number(last, TILE_LEVEL))
        } else if level < self.level {
            let piece = last >> self.level << self.level;
            (TreeFile::Piece(piece), number(last - piece, TILE_LEVEL))
        } else {
            (TreeFile::Crown, number(last, self.level) - hashes_before(self.from >> self.level))
        };
        (file, number * HASH_BYTES)
    }
}

/// How many hashes come before the lowest one of this number.
pub fn hashes_before(lowest: u64) -> u64 {
    2 * lowest - u64::from(lowest.count_ones())
}
