//! Reading one segment's records.

use std::io;
use std::ops::Range;

use alibi_records::receipts::SNAPSHOT_LOST;

use super::{Cached, Heads, Segment, Source, TILE_LEAVES, decode_all};
use crate::calls::Stored;

const TILES_A_READ: u64 = 64;

/// Threads may share it.
pub struct Records<'a> {
    pub files: Source,
    pub segment: &'a Segment,
    pub heads: Heads,
    tile_ends: Cached,
}

impl<'a> Records<'a> {
    pub fn new(files: impl Into<Source>, segment: &'a Segment) -> Self {
        let files = files.into();
        let tile_ends = Cached::new(&files, segment.tiles_file(), segment.tiles_bytes());
        Self { heads: Heads::new(&files, segment), files, segment, tile_ends }
    }

    /// The records of `count` tiles from the one that starts at leaf `from`, or of as many as there are.
    pub fn read(&self, from: u64, count: u64) -> io::Result<Vec<Stored>> {
        let mut records = self.read_as_stored(from, count)?;
        records.iter_mut().try_for_each(|stored| self.name_snapshots(stored))?;
        Ok(records)
    }

    /// The same, with claims that may name their snapshots by row.
    pub fn read_as_stored(&self, from: u64, count: u64) -> io::Result<Vec<Stored>> {
        let Range { start, end } = self.bytes(from, count)?;
        decode_all(&self.files.read(&self.segment.runs_file(), start, (end - start) as usize)?, "records")
    }

    /// Fetches the tiles that start at these leaves all at once, for reads that follow.
    pub fn prefetch(&self, tiles: &[u64]) -> io::Result<()> {
        self.tile_ends.fetch_all()?;
        self.files.prefetch(&self.segment.runs_file(), tiles.iter().filter_map(|&first| self.bytes(first, 1).ok()))
    }

    /// Turns a record as it is stored back into what its client signed.
    pub fn name_snapshots(&self, stored: &mut Stored) -> io::Result<()> {
        if self.segment.naming.is_by_row() {
            for (claim, verdict) in stored.body.claims_mut().iter_mut().zip(&stored.verdicts) {
                if *verdict != SNAPSHOT_LOST {
                    claim.snapshot = self.heads.id(claim.snapshot.number)?;
                }
            }
        }
        Ok(())
    }

    /// Hands over every record from the tile that starts at leaf `from`, with its leaf.
    pub fn scan(&self, from: u64, mut take: impl FnMut(u64, Stored) -> io::Result<()>) -> io::Result<()> {
        for from in (from..self.segment.leaves.end).step_by((TILES_A_READ * TILE_LEAVES) as usize) {
            (from..).zip(self.read(from, TILES_A_READ)?).try_for_each(|(leaf, stored)| take(leaf, stored))?;
        }
        Ok(())
    }

    fn bytes(&self, from: u64, count: u64) -> io::Result<Range<u64>> {
        let first = (from - self.segment.leaves.start) / TILE_LEAVES;
        Ok(self.offset(first)?..self.offset(first + count)?)
    }

    /// Where a tile starts in the runs file.
    fn offset(&self, tile: u64) -> io::Result<u64> {
        match tile {
            0 => Ok(0),
            _ if tile > self.segment.whole_tiles() => Ok(self.segment.runs_bytes),
            _ => self.tile_ends.number(0, tile - 1),
        }
    }
}
