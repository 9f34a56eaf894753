//! The word that some objects were deleted by order. A store gets it before it loses them, unless it has no room until then.
//!
//! So a shard that is restored from an older copy can tell a pruned object from a lost one.

use std::collections::BTreeSet;

use alibi_base::{Hash, PublicKey, codec};
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::object::Contents;
use super::{Folder, Key, Keyed, Object};
use crate::Filter;

const FORMAT: u32 = 1;
const FOLDER: &str = "tombstones";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    pub objects: BTreeSet<Hash>,
    /// The entries of the ledger that pruned all their receipts.
    pub prunes: Vec<u64>,
    pub ordered: (PublicKey, Day),
    /// None of them had a session that one of these takes.
    pub spared: Vec<Filter>,
}

impl Tombstone {
    /// More than any takes.
    pub const MOST_BYTES: u64 = alibi_replica::MAX_COMMAND as u64;

    pub fn name(&self, key: &Key) -> Hash {
        key.hash("alibi tombstone", self)
    }

    pub fn folder(within: Folder) -> String {
        within.path(FOLDER)
    }

    pub fn path(within: Folder, name: Hash) -> String {
        format!("{}/{name}", Self::folder(within))
    }

    pub fn seal(&self, key: &Key) -> Vec<u8> {
        cipher(self.name(key), key).seal(0, [&codec::encode(&(FORMAT, self))[..]].into_iter())
    }

    /// `None` unless this key sealed it under this name.
    pub fn open(name: Hash, sealed: &[u8], key: &Key) -> Option<Self> {
        let (format, tombstone): (u32, Self) = codec::decode(&cipher(name, key).open(0, sealed)?).ok()?;
        (format == FORMAT).then_some(tombstone)
    }
}

/// It is sealed as the one block of an object, whose key no other text shares.
pub(super) fn cipher(name: Hash, key: &Key) -> Keyed {
    Keyed::new(Object { contents: Contents::Tree(0..super::TILE_LEAVES), hash: name }, key)
}
