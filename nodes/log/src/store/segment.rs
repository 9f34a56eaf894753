//! One segment's files.
//!
//! `N.runs` has its records one after another, `N.tiles` the offset at which each tile of them ends, and `N.parts`
//! their contexts. `N` is the position of its first leaf.

use std::ops::Range;

use alibi_base::PublicKey;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::TILE_LEAVES;
use crate::Pruned;

/// When a segment is cut short of its day, and how far back a retry is recognised.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub runs_bytes: u64,
    /// It bounds the memory that a segment's contexts take, and likewise its snapshots.
    pub parts_bytes: u64,
    /// A retry is recognised within one to two times this many leaves.
    pub recent_leaves: u64,
}

impl Limits {
    pub const FORMAT_1: Self = Self { runs_bytes: 256 << 20, parts_bytes: 12 << 20, recent_leaves: 400_000 };
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The leaves that are records. Padding follows them, up to the next segment.
    pub leaves: Range<u64>,
    pub day: Day,
    pub receipts: u64,
    pub runs_bytes: u64,
    pub parts_bytes: u64,
    pub heads_bytes: u64,
    pub anchors_bytes: u64,
    pub naming: Naming,
    pub index_bytes: u64,
    /// Whether its index is whole.
    pub indexed: bool,
    /// Who had it deleted, and when.
    pub pruned: Option<Box<(PublicKey, Day)>>,
}

/// How a segment's claims name their snapshots.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Naming {
    /// By their row among its heads, counted from 1, which saves a tenth of a record. A lost snapshot has no row.
    #[default]
    ByRow,
    /// A release before 0.4 wrote it. Its heads were added later, in the order of their numbers.
    ByNumber,
    /// The same, and they have yet to be copied from the directory.
    Lacking,
    /// By their row, in a segment that a restore took from another history. Its day is right, although later days precede it.
    SavedAgain,
}

impl Naming {
    pub fn is_by_row(self) -> bool {
        matches!(self, Self::ByRow | Self::SavedAgain)
    }
}

impl Segment {
    pub fn new(start: u64, day: Day) -> Self {
        Self { leaves: start..start, day, ..Self::default() }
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

    pub fn heads_file(&self) -> String {
        format!("{}.heads", self.leaves.start)
    }

    pub fn anchors_file(&self) -> String {
        format!("{}.anchors", self.leaves.start)
    }

    pub fn index_file(&self) -> String {
        format!("{}.index", self.leaves.start)
    }

    /// Each with its length.
    pub fn files(&self) -> [(String, u64); 6] {
        [
            (self.runs_file(), self.runs_bytes),
            (self.tiles_file(), self.tiles_bytes()),
            (self.parts_file(), self.parts_bytes),
            (self.heads_file(), self.heads_bytes),
            (self.anchors_file(), self.anchors_bytes),
            (self.index_file(), self.index_bytes),
        ]
    }

    /// Where the next segment starts.
    pub fn end(&self) -> u64 {
        self.leaves.end.next_multiple_of(TILE_LEAVES)
    }

    pub fn bytes(&self) -> u64 {
        if self.pruned.is_some() {
            0
        } else {
            self.runs_bytes
                + self.tiles_bytes()
                + self.parts_bytes
                + self.heads_bytes
                + self.anchors_bytes
                + self.index_bytes
        }
    }

    pub fn tiles_bytes(&self) -> u64 {
        self.whole_tiles() * size_of::<u32>() as u64
    }

    pub fn whole_tiles(&self) -> u64 {
        (self.leaves.end - self.leaves.start) / TILE_LEAVES
    }

    pub fn pruning(&self, shard: u16) -> Option<Pruned> {
        let (ordered_by, ordered_on) = **self.pruned.as_ref()?;
        let (leaves, day, receipts) = (self.leaves.start..self.end(), self.day, self.receipts);
        Some(Pruned { shard, leaves, day, receipts, ordered_by, ordered_on })
    }
}
