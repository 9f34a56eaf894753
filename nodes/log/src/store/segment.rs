//! One segment's files.
//!
//! `N.runs` has its records one after another, `N.tiles` the offset at which each tile of them ends, and `N.parts`
//! their contexts. `N` is the position of its first leaf.

use std::io;
use std::ops::Range;

use alibi_base::{PublicKey, codec};
use alibi_records::receipts::Day;
use alibi_replica::Files;
use serde::{Deserialize, Serialize};

use super::{TILE_LEAVES, invalid};
use crate::Pruned;
use crate::calls::Stored;

const OFFSET_BYTES: usize = size_of::<u32>();

/// When a segment is cut short of its day, and how far back a retry is recognised.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub runs_bytes: u64,
    /// It bounds the memory that a segment's contexts take.
    pub parts_bytes: u64,
    /// A retry is recognised within one to two times this many leaves.
    pub recent_leaves: u64,
}

impl Limits {
    pub const FORMAT_1: Self = Self { runs_bytes: 256 << 20, parts_bytes: 12 << 20, recent_leaves: 400_000 };
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The leaves that are records. Padding follows them, up to the next segment.
    pub leaves: Range<u64>,
    pub day: Day,
    pub receipts: u64,
    pub runs_bytes: u64,
    pub parts_bytes: u64,
    /// Who had it deleted, and when.
    pub pruned: Option<Box<(PublicKey, Day)>>,
}

impl Segment {
    pub fn new(start: u64, day: Day) -> Self {
        Self { leaves: start..start, day, receipts: 0, runs_bytes: 0, parts_bytes: 0, pruned: None }
    }

    pub fn runs_file(&self) -> String {
        format!("{}.runs", self.leaves.start)
    }

    pub fn tiles_file(&self) -> String {
        format!("{}.tiles", self.leaves.start)
    }

    pub fn parts_file(&self) -> String {
        format!("{}.parts", self.leaves.start)
    }

    /// Where the next segment starts.
    pub fn end(&self) -> u64 {
        self.leaves.end.next_multiple_of(TILE_LEAVES)
    }

    pub fn bytes(&self) -> u64 {
        if self.pruned.is_some() {
            0
        } else {
            self.runs_bytes + self.parts_bytes + self.whole_tiles() * OFFSET_BYTES as u64
        }
    }

    fn whole_tiles(&self) -> u64 {
        (self.leaves.end - self.leaves.start) / TILE_LEAVES
    }

    pub fn pruning(&self, shard: u16) -> Option<Pruned> {
        let (ordered_by, ordered_on) = **self.pruned.as_ref()?;
        let (leaves, day, receipts) = (self.leaves.start..self.end(), self.day, self.receipts);
        Some(Pruned { shard, leaves, day, receipts, ordered_by, ordered_on })
    }

    /// The records of `count` tiles from the one that starts at leaf `from`, or of as many as there are.
    pub fn read(&self, files: &Files, from: u64, count: u64) -> io::Result<Vec<Stored>> {
        let first = (from - self.leaves.start) / TILE_LEAVES;
        let (start, end) = (self.offset(files, first)?, self.offset(files, first + count)?);
        let bytes = files.read(&self.runs_file(), start, (end - start) as usize)?;
        let (mut rest, mut records) = (bytes.as_slice(), Vec::new());
        while !rest.is_empty() {
            let (record, after) = codec::decode_prefix(rest).map_err(|_| invalid("records"))?;
            records.push(record);
            rest = after;
        }
        Ok(records)
    }

    /// Where a tile starts in the runs file.
    fn offset(&self, files: &Files, tile: u64) -> io::Result<u64> {
        if tile == 0 {
            return Ok(0);
        }
        if tile > self.whole_tiles() {
            return Ok(self.runs_bytes);
        }
        let bytes = files.read(&self.tiles_file(), (tile - 1) * OFFSET_BYTES as u64, OFFSET_BYTES)?;
        Ok(u32::from_le_bytes(bytes.try_into().map_err(|_| invalid("offsets"))?).into())
    }
}
