//! What a store keeps of a segment that no object stands for at its leaves, since it was deleted, or adopted from others.
//!
//! By these a shard that is restored from an older copy grows the very tree that it had. They say nothing of any receipt.

use alibi_base::{Hash, codec};
use alibi_directory::retention::Ledger;
use serde::{Deserialize, Serialize};

use super::tombstone::cipher;
use super::{Folder, Key, Segment, TILE_LEAVES};
use crate::Filter;

const FORMAT: u32 = 1;
pub(super) const FOLDER: &str = "outlines";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub segment: Segment,
    /// The root of each.
    pub tiles: Vec<Hash>,
    /// If it was deleted: the entries of the ledger that had pruned it, and the holds of which it had nothing.
    pub prunes: Vec<u64>,
    pub spared: Vec<Filter>,
}

impl Outline {
    /// More than any takes.
    pub const MOST_BYTES: u64 = 64 << 20;

    pub fn folder(within: Folder) -> String {
        within.path(FOLDER)
    }

    /// How the name of a segment's outline starts. That needs none of its tiles.
    pub fn prefix(segment: &Segment, key: &Key) -> String {
        format!("{}/{}-{:.16}", Self::folder(key.folder), segment.end(), key.hash("alibi outlined segment", segment))
    }

    /// Takes a path apart: its prefix, where its segment ends, and its name.
    pub fn parse(path: &str) -> Option<(&str, u64, Hash)> {
        let (prefix, name) = path.rsplit_once('-')?;
        Some((prefix, prefix.rsplit_once('/')?.1.split_once('-')?.0.parse().ok()?, name.parse().ok()?))
    }

    /// Its path, and its bytes.
    pub fn seal(&self, key: &Key) -> (String, Vec<u8>) {
        let name = key.hash("alibi outline", self);
        let sealed = cipher(name, key).seal(0, [&codec::encode(&(FORMAT, self))[..]].into_iter());
        (format!("{}-{name}", Self::prefix(&self.segment, key)), sealed)
    }

    /// `None` unless this key sealed it under this name.
    pub fn open(name: Hash, sealed: &[u8], key: &Key) -> Option<Self> {
        let (format, outline): (u32, Self) = codec::decode(&cipher(name, key).open(0, sealed)?).ok()?;
        (format == FORMAT && outline.is_whole()).then_some(outline)
    }

    pub fn is_whole(&self) -> bool {
        !self.tiles.is_empty() && self.tiles.len() as u64 == self.segment.records().div_ceil(TILE_LEAVES)
    }

    /// Whether it was deleted by orders that this ledger has. A rehearsal has the shard's key too.
    pub fn is_pruned_by(&self, ledger: &Ledger) -> bool {
        self.segment.pruned.is_some() && !self.prunes.is_empty() && self.prunes.iter().all(|prune| ledger.has(*prune))
    }
}
