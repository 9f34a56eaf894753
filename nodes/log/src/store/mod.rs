//! How a shard lies in a replica's append-only files, and in the archive.
//!
//! The log is cut into segments of one day at most, each of which can be read, archived or deleted alone. The tree's hashes
//! are kept apart, for ever, and only from the level of a *tile* up: lower ones are worked out from the records.
//!
//! Where a restore by release 0.8 has lost a segment and taken back the next, the leaves between are all padding.

mod ahead;
mod archive;
mod cached;
mod catalogue;
mod cover;
mod cut;
mod found;
pub mod index;
pub mod items;
mod object;
mod outline;
mod parts;
mod places;
mod recent;
mod records;
mod search;
mod segment;
mod snapshots;
mod source;
mod spared;
mod tombstone;
mod tree;
mod view;
mod writer;

use std::io;

use alibi_base::codec;
use serde::de::DeserializeOwned;

pub use ahead::Ahead;
pub use archive::{Archive, MARK, Mended, unreadable};
use cached::Cached;
pub use catalogue::{Catalogue, Custody, Entry};
pub use cover::Cover;
pub use cut::Cut;
pub use found::{Found, Likeness};
pub use object::{Contents, Folder, Key, Keyed, Object, ObjectId, Packer, SEALED_BYTES};
pub use outline::Outline;
pub use parts::Dictionaries;
pub use recent::Recent;
pub use records::Records;
#[cfg(test)]
pub use search::Search;
pub use segment::{Limits, Naming, Segment, Stamp};
use snapshots::Heads;
pub use snapshots::{Rows, Snapshot, Snapshots, needed_snapshots};
pub use source::Source;
pub use spared::{Spared, with_eve};
pub use tombstone::Tombstone;
pub use tree::{StoredTree, padding, tile_root};
pub use view::{ReadError, View};
pub use writer::Writer;

/// Reads beyond this many wait their turn, which bounds their memory and leaves cores for writes.
pub const READS_AT_ONCE: usize = 4;
pub const TILE_LEVEL: u32 = 6;
/// The leaves under one stored hash. Segments are padded to whole tiles, so that none needs its neighbour's records.
pub const TILE_LEAVES: u64 = 1 << TILE_LEVEL;

/// Bytes that passed their checksum and still make no sense.
fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the log's stored {what} cannot be decoded"))
}

/// Values that lie one after another.
fn decode_all<T: DeserializeOwned>(mut bytes: &[u8], what: &str) -> io::Result<Vec<T>> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        let (value, rest) = codec::decode_prefix(bytes).map_err(|_| invalid(what))?;
        values.push(value);
        bytes = rest;
    }
    Ok(values)
}
