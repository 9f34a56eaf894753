//! How a shard lies in a replica's append-only files.
//!
//! The log is cut into segments of one day at most, each of which can be read or deleted alone. The tree's hashes
//! are kept apart, for ever, and only from the level of a *tile* up: lower ones are worked out from the records.

mod parts;
mod recent;
mod segment;
mod tree;
mod view;
mod writer;

use std::io;

pub use parts::Dictionaries;
pub use recent::Recent;
pub use segment::{Limits, Segment};
pub use tree::StoredTree;
pub use view::{ReadError, View};
pub use writer::Writer;

const TILE_LEVEL: u32 = 6;
/// The leaves under one stored hash. Segments are padded to whole tiles, so that none needs its neighbour's records.
pub const TILE_LEAVES: u64 = 1 << TILE_LEVEL;

/// Bytes that passed their checksum and still make no sense.
fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the log's stored {what} cannot be decoded"))
}
