//! One segment's files.
//!
//! `N.runs` has its records one after another, `N.tiles` the offset at which each tile of them ends, and `N.parts`
//! their contexts. `N` is the position of its first leaf.

use std::ops::Range;

use alibi_base::PublicKey;
use alibi_directory::retention::Place;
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
#[serde(from = "Stored", into = "Stored")]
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
    pub stamp: Stamp,
    /// The leaf at which it was written, if it was adopted under others.
    pub origin: Option<u64>,
}

/// What a prune goes by, beside a segment's day. It never changes. Releases up to 0.8 gave none, which counts as 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// When it began, in milliseconds since 1970, or the shard's last cut if that is later.
    pub time: u64,
    /// The latest day that the shard had filed under by then.
    pub noted: Day,
}

/// A segment of a release up to 0.8 keeps its bytes, and so does the name of its object.
#[derive(Serialize, Deserialize)]
struct Stored(Range<u64>, Day, [u64; 5], Form, u64, bool, Option<Box<(PublicKey, Day)>>);

#[derive(Serialize, Deserialize)]
enum Form {
    ByRow,
    ByNumber,
    Lacking,
    SavedAgain,
    Stamped(Naming, Stamp, Option<u64>),
}

impl From<Segment> for Stored {
    fn from(it: Segment) -> Self {
        let form = match it.naming {
            naming if (it.stamp, it.origin) != Default::default() => Form::Stamped(naming, it.stamp, it.origin),
            Naming::ByRow => Form::ByRow,
            Naming::ByNumber => Form::ByNumber,
            Naming::Lacking => Form::Lacking,
            Naming::SavedAgain => Form::SavedAgain,
        };
        let sizes = [it.receipts, it.runs_bytes, it.parts_bytes, it.heads_bytes, it.anchors_bytes];
        Self(it.leaves, it.day, sizes, form, it.index_bytes, it.indexed, it.pruned)
    }
}

impl From<Stored> for Segment {
    fn from(Stored(leaves, day, sizes, form, index_bytes, indexed, pruned): Stored) -> Self {
        let [receipts, runs_bytes, parts_bytes, heads_bytes, anchors_bytes] = sizes;
        let unstamped = |naming| (naming, Stamp::default(), None);
        let (naming, stamp, origin) = match form {
            Form::ByRow => unstamped(Naming::ByRow),
            Form::ByNumber => unstamped(Naming::ByNumber),
            Form::Lacking => unstamped(Naming::Lacking),
            Form::SavedAgain => unstamped(Naming::SavedAgain),
            Form::Stamped(naming, stamp, origin) => (naming, stamp, origin),
        };
        Self {
            leaves,
            day,
            receipts,
            runs_bytes,
            parts_bytes,
            heads_bytes,
            anchors_bytes,
            naming,
            index_bytes,
            indexed,
            pruned,
            stamp,
            origin,
        }
    }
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
    /// By their row, in a segment that a restore by release 0.8 took from another history.
    SavedAgain,
}

impl Naming {
    pub fn is_by_row(self) -> bool {
        matches!(self, Self::ByRow | Self::SavedAgain)
    }
}

impl Segment {
    /// The last is the index.
    pub const FILES: usize = 6;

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
    pub fn files(&self) -> [(String, u64); Self::FILES] {
        [
            (self.runs_file(), self.runs_bytes),
            (self.tiles_file(), self.tiles_bytes()),
            (self.parts_file(), self.parts_bytes),
            (self.heads_file(), self.heads_bytes),
            (self.anchors_file(), self.anchors_bytes),
            (self.index_file(), self.index_bytes),
        ]
    }

    pub fn records(&self) -> u64 {
        self.leaves.end - self.leaves.start
    }

    /// The day that a prune of that date goes by. Replicas whose clocks were set back filed new receipts under an old one.
    pub fn day_by(&self, date: Day) -> Day {
        if self.stamp.noted <= date { self.day.max(self.stamp.noted) } else { self.day }
    }

    /// Whether the two began alike, so that one may be a copy of the other, or of its start.
    pub fn is_kin_of(&self, other: &Self) -> bool {
        (self.day, self.stamp, self.place().start) == (other.day, other.stamp, other.place().start)
    }

    pub fn place(&self) -> Place {
        let start = self.origin.unwrap_or(self.leaves.start);
        Place { day: self.day, start, end: start + self.records() }
    }

    #[must_use]
    pub fn moved_to(&self, start: u64) -> Self {
        Self { leaves: start..start + self.records(), origin: Some(self.place().start), ..self.clone() }
    }

    #[must_use]
    pub fn unindexed(self) -> Self {
        Self { index_bytes: 0, indexed: false, ..self }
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
