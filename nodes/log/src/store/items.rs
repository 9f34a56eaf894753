//! The file `items`, which has a row for each session that names an item, in each segment that has records of it.
//!
//! It spares a question about an item every other segment. It is never pruned, since a pruned attempt would then pass for
//! none. A row tells nothing to whoever lacks the item's tag, which takes both the item and its sender's secret key.

use std::io;

use alibi_base::{Hash, PublicKey};
use alibi_records::receipts::{ItemTag, Session, SessionId};
use alibi_replica::Files;

const FILE: &str = "items";
const MARK_BYTES: usize = 16;
const ROW_BYTES: usize = MARK_BYTES + size_of::<SessionId>() + size_of::<u64>();
const READ_BYTES: u64 = 100_000 * ROW_BYTES as u64;

/// One sender's item. Another reporter who has seen its tag can neither ask about it nor add to it.
#[derive(Clone, Copy)]
pub struct Mark([u8; MARK_BYTES]);

impl Mark {
    pub fn new(client: &PublicKey, item: ItemTag) -> Self {
        Self(*Hash::of("alibi item mark 1", &(client, item)).0.first_chunk().expect("a hash is longer"))
    }
}

/// Takes a session that is new to the segment which starts at this leaf.
pub fn note(files: &Files, session: &Session, segment: u64) {
    if let Some(item) = session.item {
        files
            .append(FILE, &[&Mark::new(&session.client, item).0[..], &session.id().0, &segment.to_le_bytes()].concat());
    }
}

/// Where each read begins that [`find`] needs for all the rows that there are now.
pub fn reads(files: &Files) -> Vec<u64> {
    (0..files.len(FILE)).step_by(READ_BYTES as usize).collect()
}

/// The item's sessions in one read, each with the first leaf of a segment.
pub fn find(files: &Files, mark: Mark, offset: u64) -> io::Result<Vec<(u64, SessionId)>> {
    let bytes = files.read(FILE, offset, READ_BYTES.min(files.len(FILE).saturating_sub(offset)) as usize)?;
    let place = |row: &[u8; ROW_BYTES]| {
        let (session, segment) = row.strip_prefix(&mark.0)?.split_first_chunk()?;
        Some((u64::from_le_bytes(*segment.first_chunk()?), SessionId(*session)))
    };
    Ok(bytes.as_chunks().0.iter().filter_map(place).collect())
}
