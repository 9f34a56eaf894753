//! Appending to the open segment.

use std::io;

use alibi_base::Hash;
use alibi_records::receipts::{Context, SNAPSHOT_LOST, Session, with_encoding};
use alibi_records::snapshot::SnapshotId;
use alibi_replica::Files;

use super::parts::Numbering;
use super::{Dictionaries, Rows, Segment, TILE_LEAVES, items};
use crate::calls::Stored;

/// What appending needs in memory. All of it can be rebuilt from the segment's files.
#[derive(Default)]
pub struct Writer {
    numbering: Numbering,
    pub rows: Rows,
    parts: Vec<u8>,
    /// The new sessions among those parts that name an item.
    with_items: Vec<Session>,
    runs: Vec<u8>,
    tiles: Vec<u8>,
}

impl Writer {
    pub fn resume(files: &Files, segment: &Segment) -> io::Result<Self> {
        let numbering = Numbering::of(&*Dictionaries::default().get(files, segment)?)?;
        Ok(Self { numbering, rows: Rows::read(files, segment)?, ..Self::default() })
    }

    /// Forgets a segment that is flushed and sealed.
    pub fn begin_next(&mut self) {
        self.numbering.clear();
        self.rows = Rows::default();
    }

    pub fn number(&self, context: &Hash) -> Option<u32> {
        self.numbering.get(context)
    }

    /// A context is added just before its first record, so that readers meet contexts in the order of their numbers.
    pub fn add_context(&mut self, context: Context, hash: Hash) -> u32 {
        if context.session.item.is_some() && !self.numbering.has(&context.session) {
            self.with_items.push(context.session.clone());
        }
        self.numbering.add(context, hash, &mut self.parts)
    }

    /// The segment must hold the record's snapshots, if it holds any.
    pub fn push(&mut self, segment: &mut Segment, record: &mut Stored) {
        for (claim, verdict) in record.body.claims_mut().iter_mut().zip(&record.verdicts) {
            if segment.naming.is_by_row() && *verdict != SNAPSHOT_LOST {
                let row = self.rows.get(&claim.snapshot).expect("its snapshots were added");
                claim.snapshot = SnapshotId { number: row, hash: None };
            }
        }
        segment.receipts += record.verdicts.len() as u64;
        segment.leaves.end += 1;
        with_encoding(record, |bytes| self.runs.extend_from_slice(bytes));
        if segment.leaves.end.is_multiple_of(TILE_LEAVES) {
            let end = u32::try_from(segment.runs_bytes + self.runs.len() as u64).expect("a segment is far under 4 GiB");
            self.tiles.extend(end.to_le_bytes());
        }
    }

    pub fn flush(&mut self, files: &Files, segment: &mut Segment) {
        segment.parts_bytes += self.parts.len() as u64;
        segment.runs_bytes += self.runs.len() as u64;
        let attempts = self.with_items.drain(..).filter_map(|session| session.attempt());
        attempts.for_each(|attempt| items::note(files, attempt, segment.leaves.start));
        let names = [segment.parts_file(), segment.runs_file(), segment.tiles_file()];
        for (name, bytes) in names.iter().zip([&mut self.parts, &mut self.runs, &mut self.tiles]) {
            if !bytes.is_empty() {
                files.append(name, bytes);
                bytes.clear();
            }
        }
    }
}
