//! A segment that was found outside its shard: in a store, a backup or an old disk.

use std::collections::BTreeSet;
use std::io;

use alibi_base::Hash;
use alibi_directory::retention::Ledger;
use alibi_records::receipts::Attempt;
use alibi_records::receipts::tree::Nodes;
use serde::{Deserialize, Serialize};

use super::{Cover, Dictionaries, ReadError, Records, Segment, Source, TILE_LEAVES, TILE_LEVEL, View, tile_root};
use crate::Totals;

const READ_BYTES: u64 = 4 << 20;

pub struct Found {
    pub files: Source,
    pub segment: Segment,
}

/// How one of a shard's own segments begins like a found one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Likeness {
    /// So many whole tiles are the same.
    tiles: u64,
    /// The own segment's leaves in the next.
    next: Vec<Hash>,
}

impl Found {
    /// This decides what is deleted, so one that cannot be read passes for no other history's.
    pub fn cover(&self, ledger: &Ledger, shard: u16) -> Option<Cover> {
        let last_tile = || self.tile(self.segment.records().saturating_sub(1) / TILE_LEAVES).map(tile_root);
        Cover::of(ledger, shard, &self.segment, |kept| last_tile().is_ok_and(|own| own != kept))
    }

    /// Whether every receipt in it is pruned.
    pub fn is_pruned(&self, cover: &Cover) -> io::Result<bool> {
        let dictionary = || Dictionaries::default().get(&self.files, &self.segment);
        Ok(cover.is_total() || dictionary()?.sessions().all(|session| cover.is_pruned(session)))
    }

    /// Reads all of it through. Returns the root of each tile, and the totals.
    pub fn read(&self) -> io::Result<(Vec<Hash>, Totals)> {
        for file in 1..Segment::FILES {
            self.pieces(file).try_for_each(|piece| piece.map(drop))?;
        }
        self.read_from(0)
    }

    /// The same for its records alone. The totals leave out so many of the first.
    pub fn read_from(&self, first: u64) -> io::Result<(Vec<Hash>, Totals)> {
        let (Self { files, segment }, mut tiles, mut leaves) = (self, Vec::new(), Vec::new());
        let (dictionary, mut totals) = (Dictionaries::default().get(files, segment)?, Totals::default());
        Records::new(files, segment).scan(segment.leaves.start, |leaf, stored| {
            let context = dictionary.hash(stored.context)?;
            let record = stored.into_record(segment.day, context);
            leaves.push(record.leaf());
            if leaf - segment.leaves.start >= first {
                totals.count(&record);
            }
            if leaves.len() == TILE_LEAVES as usize || leaf + 1 == segment.leaves.end {
                tiles.push(tile_root(std::mem::take(&mut leaves)));
            }
            Ok(())
        })?;
        Ok((tiles, totals))
    }

    /// One of its [files](Segment::files), each piece with its offset.
    pub fn pieces(&self, file: usize) -> impl Iterator<Item = io::Result<(u64, Vec<u8>)>> {
        let (name, len) = self.segment.files()[file].clone();
        let read = move |offset| Ok((offset, self.files.read(&name, offset, READ_BYTES.min(len - offset) as usize)?));
        (0..len).step_by(READ_BYTES as usize).map(read)
    }

    pub fn attempts(&self) -> io::Result<BTreeSet<Attempt>> {
        let dictionary = Dictionaries::default().get(&self.files, &self.segment)?;
        Ok(dictionary.sessions().filter_map(|session| session.attempt()).collect())
    }

    /// The leaves of the tile of this number, with any padding.
    pub fn tile(&self, number: u64) -> io::Result<Vec<Hash>> {
        let view = View::new(self.files.clone(), vec![self.segment.clone()], Default::default(), Default::default());
        Ok(view.tile(self.segment.leaves.start + number * TILE_LEAVES)?)
    }

    /// How many of its first records the shard has, which has given these `likenesses`.
    pub fn shared(&self, likenesses: &[Likeness]) -> io::Result<u64> {
        let mut shared = 0;
        for Likeness { tiles, next } in likenesses {
            let own = if tiles * TILE_LEAVES < self.segment.records() { self.tile(*tiles)? } else { Vec::new() };
            let more = own.iter().zip(next).take_while(|(own, next)| own == next).count();
            shared = shared.max(tiles * TILE_LEAVES + more as u64);
        }
        Ok(shared.min(self.segment.records()))
    }
}

impl View {
    /// Compares a found segment, whose tiles have these roots, with each here that began as it did.
    ///
    /// One that is lost from the archive counts as none, since the found one may be its last copy. Of one that was deleted,
    /// the tree still tells whether the found one is the very same.
    pub fn likenesses(&mut self, found: &Segment, tiles: &[Hash]) -> Result<Vec<Likeness>, ReadError> {
        let mut likenesses = Vec::new();
        for own in Vec::from_iter(self.segments().iter().filter(|own| own.is_kin_of(found)).cloned()) {
            if own.pruned.is_some() {
                let mut tree = super::tree::Reader::new(self.source());
                let roots = (own.leaves.start..own.end()).step_by(TILE_LEAVES as usize);
                if roots.map(|first| tree.perfect(first, TILE_LEVEL).ok()).eq(tiles.iter().copied().map(Some)) {
                    likenesses.push(Likeness { tiles: tiles.len() as u64, next: Vec::new() });
                }
                continue;
            }
            if self.source().is_lost(&own.runs_file()) {
                continue;
            }
            let (roots, found_tiles) = (self.whole_tiles(&own)?, tiles.iter().take(found.whole_tiles() as usize));
            let same = roots.iter().zip(found_tiles).take_while(|(own, found)| own == found).count() as u64;
            let first = own.leaves.start + same * TILE_LEAVES;
            let mut next = if first < own.leaves.end { self.tile(first)? } else { Vec::new() };
            next.truncate((own.leaves.end - first) as usize);
            likenesses.push(Likeness { tiles: same, next });
        }
        Ok(likenesses)
    }

    /// The root of each.
    pub fn whole_tiles(&mut self, segment: &Segment) -> Result<Vec<Hash>, ReadError> {
        let mut tree = super::tree::Reader::new(self.source());
        let firsts = (0..segment.whole_tiles()).map(|tile| segment.leaves.start + tile * TILE_LEAVES);
        Ok(firsts.map(|first| tree.perfect(first, TILE_LEVEL)).collect::<io::Result<_>>()?)
    }
}
