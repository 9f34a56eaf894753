//! Writing and reading the tree's upper hashes.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::io;

use alibi_base::Hash;
use alibi_records::receipts::tree::{Frontier, Nodes, TreeHead};
use alibi_replica::Files;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::cut::{HASH_BYTES, TreeFile, hashes_before};
use super::{Cut, Source, TILE_LEAVES, TILE_LEVEL, invalid};

const BLOCK_BYTES: u64 = 4096;

/// The hash of the empty record, which pads a segment's last tile.
pub fn padding() -> Hash {
    alibi_records::merkle::leaf_hash(&[])
}

/// That of a tile which has these leaves, and then padding.
pub fn tile_root(mut leaves: Vec<Hash>) -> Hash {
    leaves.resize(TILE_LEAVES as usize, padding());
    alibi_records::merkle::root(&leaves)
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

    pub fn edge(&self) -> &Frontier {
        &self.0
    }

    pub fn bytes(&self) -> u64 {
        hashes_before(self.size() / TILE_LEAVES) * HASH_BYTES
    }

    pub fn push(&mut self, files: &Files, cut: Cut, leaf: Hash) {
        let end = self.size() + 1;
        self.0.push(leaf, |level, hash| {
            if level >= TILE_LEVEL {
                files.append(&cut.place(end - (1 << level), level).0.name(), &hash.0);
            }
        });
    }

    pub fn pad(&mut self, files: &Files, cut: Cut) {
        while !self.size().is_multiple_of(TILE_LEAVES) {
            self.push(files, cut, padding());
        }
    }

    /// Pads it up to the leaf `start`, and goes on with the tiles that have these roots.
    pub fn push_tiles(&mut self, files: &Files, cut: Cut, start: u64, tiles: &[Hash]) {
        self.pad(files, cut);
        let empty = std::iter::repeat_n(tile_root(Vec::new()), ((start - self.size()) / TILE_LEAVES) as usize);
        let mut added = BTreeMap::<_, Vec<u8>>::new();
        for tile in empty.chain(tiles.iter().copied()) {
            let end = self.size() + TILE_LEAVES;
            let mut add = |level: u32, hash: &Hash| {
                added.entry(cut.place(end - (1 << level), level).0).or_default().extend(hash.0)
            };
            add(TILE_LEVEL, &tile);
            self.0.push_subtree(TILE_LEVEL, tile, add);
        }
        added.into_iter().for_each(|(file, bytes)| _ = files.append(&file.name(), &bytes));
    }

    /// Forgets the leaves of a tile that is not whole, of which no file has a hash.
    pub fn drop_last_leaves(&mut self) {
        self.0 = self.0.above(TILE_LEVEL);
    }

    /// What these leaves, and then [`Self::pad`], would make of it.
    pub fn padded(&self, leaves: impl IntoIterator<Item = Hash>) -> Frontier {
        let mut tree = self.0.clone();
        leaves.into_iter().for_each(|leaf| tree.push(leaf, |_, _| ()));
        (tree.size()..tree.size().next_multiple_of(TILE_LEAVES)).for_each(|_| tree.push(padding(), |_, _| ()));
        tree
    }

    pub fn whole_tiles(&self) -> TreeHead {
        self.0.head_above(TILE_LEVEL)
    }

    /// The root of its first so many leaves, which must be whole tiles from before any cut.
    pub fn root_of_tiles(files: &Files, size: u64) -> io::Result<Hash> {
        Reader::new(&files.into()).root(0..size)
    }
}

/// Fetches the hashes beside those of the tiles that start at these leaves, which their proofs will need.
pub fn prefetch(files: &Source, tiles: &[u64]) -> io::Result<()> {
    prefetch_nodes(files, tiles.iter().map(|&first| (first, TILE_LEVEL)), |_| true)
}

/// The same for any nodes, by first leaf and level, in the files that are `chosen`.
pub fn prefetch_nodes(
    files: &Source,
    nodes: impl Iterator<Item = (u64, u32)>,
    chosen: impl Fn(&str) -> bool,
) -> io::Result<()> {
    let places = nodes.map(|(start, level)| files.cut().place(start, level));
    let mut blocks = Vec::from_iter(places.map(|(file, offset)| (file, offset - offset % BLOCK_BYTES)));
    blocks.sort_unstable();
    blocks.dedup();
    let by_file = blocks.chunk_by(|one, next| one.0 == next.0).map(|same| (same[0].0.name(), same));
    by_file
        .filter(|(name, _)| chosen(name))
        .try_for_each(|(name, same)| files.prefetch(&name, same.iter().map(|&(_, start)| start..start + BLOCK_BYTES)))
}

/// A proof's hashes lie close together, so it keeps the blocks that it has read.
pub struct Reader {
    files: Source,
    blocks: HashMap<(TreeFile, u64), Vec<u8>>,
}

impl Reader {
    pub fn new(files: &Source) -> Self {
        Self { files: files.clone(), blocks: HashMap::default() }
    }

    /// The root of the `2^level` leaves from `start`: a tile or more.
    pub fn read(&mut self, start: u64, level: u32) -> io::Result<Hash> {
        let (file, offset) = self.files.cut().place(start, level);
        let from = offset - offset % BLOCK_BYTES;
        let block = match self.blocks.entry((file, from)) {
            Entry::Occupied(block) => block.into_mut(),
            Entry::Vacant(place) => {
                let name = file.name();
                let len = BLOCK_BYTES.min(self.files.len(&name).saturating_sub(from));
                place.insert(self.files.read(&name, from, len as usize)?)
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
