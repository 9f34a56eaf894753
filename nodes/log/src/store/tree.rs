//! The file of the tree's upper hashes, each appended when its subtree is complete.

use std::collections::hash_map::Entry;
use std::io;

use alibi_base::Hash;
use alibi_records::receipts::tree::{Frontier, Nodes, TreeHead};
use alibi_replica::Files;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{TILE_LEAVES, TILE_LEVEL, invalid};

const FILE: &str = "tree";
const BLOCK_BYTES: u64 = 4096;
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

    /// What [`Self::pad`] would make of it.
    pub fn padded(&self) -> TreeHead {
        let mut tree = self.0.clone();
        (self.size()..self.size().next_multiple_of(TILE_LEAVES)).for_each(|_| tree.push(padding(), |_, _| ()));
        TreeHead { size: tree.size(), root: tree.root() }
    }

    pub fn whole_tiles(&self) -> TreeHead {
        self.0.head_above(TILE_LEVEL)
    }

    /// The root of its first so many leaves, which must be whole tiles.
    pub fn root_of_tiles(files: &Files, size: u64) -> io::Result<Hash> {
        Reader::new(files).root(0..size)
    }
}

/// How many hashes are stored before this tile's own.
fn hashes_before(tile: u64) -> u64 {
    2 * tile - u64::from(tile.count_ones())
}

/// Has the disk fetch the hashes beside those of the tiles that start at these leaves, which their proofs will need.
pub fn prefetch(files: &Files, tiles: &[u64]) {
    let block = |first: &u64| hashes_before(first / TILE_LEAVES) * HASH_BYTES as u64 / BLOCK_BYTES * BLOCK_BYTES;
    let blocks = tiles.chunk_by(|one, next| block(one) == block(next)).map(|same| block(&same[0]));
    files.prefetch(FILE, blocks.map(|start| start..start + BLOCK_BYTES));
}

/// A proof's hashes lie close together, so it keeps the blocks that it has read.
pub struct Reader {
    files: Files,
    len: u64,
    blocks: HashMap<u64, Vec<u8>>,
}

impl Reader {
    pub fn new(files: &Files) -> Self {
        Self { files: files.clone(), len: files.len(FILE), blocks: HashMap::default() }
    }

    /// The root of the `2^level` leaves from `start`: a tile or more. It follows its last tile's hash, a level at a time.
    pub fn read(&mut self, start: u64, level: u32) -> io::Result<Hash> {
        let last_tile = (start + (1 << level)) / TILE_LEAVES - 1;
        let offset = (hashes_before(last_tile) + u64::from(level - TILE_LEVEL)) * HASH_BYTES as u64;
        let from = offset - offset % BLOCK_BYTES;
        let block = match self.blocks.entry(from) {
            Entry::Occupied(block) => block.into_mut(),
            Entry::Vacant(place) => {
                place.insert(self.files.read(FILE, from, BLOCK_BYTES.min(self.len.saturating_sub(from)) as usize)?)
            }
        };
        let hash = block.get((offset - from) as usize..).and_then(|rest| rest.first_chunk());
        hash.copied().map(Hash).ok_or_else(|| invalid("tree"))
    }
}

/// Only for whole tiles.
impl Nodes for Reader {
    type Error = io::Error;

    fn perfect(&mut self, start: u64, level: u32) -> io::Result<Hash> {
        self.read(start, level)
    }
}
