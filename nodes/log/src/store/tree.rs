//! The file of the tree's upper hashes, each appended when its subtree is complete.

use std::io;

use alibi_base::Hash;
use alibi_records::receipts::tree::Frontier;
use alibi_replica::Files;
use serde::{Deserialize, Serialize};

use super::{TILE_LEAVES, TILE_LEVEL, invalid};

const FILE: &str = "tree";
const HASH_BYTES: usize = size_of::<Hash>();

/// The hash of the empty record, which pads a segment's last tile.
pub fn padding() -> Hash {
    alibi_records::merkle::leaf_hash(&[])
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredTree(Frontier);

impl StoredTree {
    pub fn size(&self) -> u64 {
        self.0.size()
    }

    pub fn root(&self) -> Hash {
        self.0.root()
    }

    pub fn bytes(&self) -> u64 {
        hashes_before(self.size() / TILE_LEAVES) * HASH_BYTES as u64
    }

    pub fn push(&mut self, files: &Files, leaf: Hash) {
        self.0.push(leaf, |level, hash| {
            if level >= TILE_LEVEL {
                files.append(FILE, &hash.0);
            }
        });
    }

    pub fn pad(&mut self, files: &Files) {
        while !self.size().is_multiple_of(TILE_LEAVES) {
            self.push(files, padding());
        }
    }
}

/// How many hashes are stored before this tile's own.
fn hashes_before(tile: u64) -> u64 {
    2 * tile - u64::from(tile.count_ones())
}

/// The root of the `2^level` leaves from `start`: a tile or more. It follows its last tile's hash, a level at a time.
pub fn read(files: &Files, start: u64, level: u32) -> io::Result<Hash> {
    let last_tile = (start + (1 << level)) / TILE_LEAVES - 1;
    let position = hashes_before(last_tile) + u64::from(level - TILE_LEVEL);
    let bytes = files.read(FILE, position * HASH_BYTES as u64, HASH_BYTES)?;
    bytes.try_into().map(Hash).map_err(|_| invalid("tree"))
}
