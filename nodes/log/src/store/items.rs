//! The file `items`, which has a row for each session that names an item, in each segment that has records of it.
//!
//! It spares a question about an item every other segment. It is never pruned, since a pruned attempt would then pass for
//! none. A row tells nothing to whoever lacks the item's tag.

use std::io;

use alibi_records::receipts::{Attempt, ItemMark, SessionId};
use alibi_replica::Files;

const FILE: &str = "items";
const ROW_BYTES: usize = size_of::<ItemMark>() + size_of::<SessionId>() + size_of::<u64>();
const READ_BYTES: u64 = 100_000 * ROW_BYTES as u64;

/// Takes an attempt that is new to the segment which starts at this leaf.
pub fn note(files: &Files, (mark, session): Attempt, segment: u64) {
    files.append(FILE, &[&mark.0[..], &session.0, &segment.to_le_bytes()].concat());
}

/// Where each read begins that [`find`] needs for all the rows that there are now.
pub fn reads(files: &Files) -> Vec<u64> {
    (0..files.len(FILE)).step_by(READ_BYTES as usize).collect()
}

/// The item's sessions in one read, each with the first leaf of a segment.
pub fn find(files: &Files, mark: ItemMark, offset: u64) -> io::Result<Vec<(u64, SessionId)>> {
    let bytes = files.read(FILE, offset, READ_BYTES.min(files.len(FILE).saturating_sub(offset)) as usize)?;
    let parse = |row: &[u8; ROW_BYTES]| {
        let (session, segment) = row.strip_prefix(&mark.0)?.split_first_chunk()?;
        Some((u64::from_le_bytes(*segment.first_chunk()?), SessionId(*session)))
    };
    Ok(bytes.as_chunks().0.iter().filter_map(parse).collect())
}
