//! Reading records and proofs, without holding up the writer.

use std::io;
use std::sync::Arc;

use alibi_base::Hash;
use alibi_records::merkle;
use alibi_records::receipts::tree::Nodes;
use alibi_records::receipts::with_encoding;
use alibi_replica::Files;

use super::snapshots::Gathered;
use super::{Dictionaries, Naming, Records, Segment, TILE_LEAVES, TILE_LEVEL, needed_snapshots, tree};
use crate::Filter;
use crate::calls::{Cursor, Page};

/// A page ends after the tile with which it may take this many bytes; usually it then takes half. Pages are large
/// because an auditor checks one client's signatures together, and busy logs have tens of thousands of clients.
const PAGE_BYTES: usize = 28 << 20;
const LEAF_NUMBER_BYTES: usize = 10;
const HASH_BYTES: usize = 33;
/// The most tiles that one call reads, and the most segments whose contexts it searches.
const PAGE_TILES: u64 = 16_384;
const PAGE_SEGMENTS: usize = 8;
const TILES_A_READ: u64 = 64;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the records were pruned")]
    Pruned(Segment),
    #[error("the records' snapshots are still being copied from the directory")]
    LacksSnapshots,
    #[error("no such leaf")]
    OutOfRange,
}

/// The log as it was at one moment.
pub struct View {
    files: Files,
    segments: Vec<Segment>,
    dictionaries: Arc<Dictionaries>,
    /// The first leaf and the leaf hashes of the tile that was worked out last.
    tile: Option<(u64, Vec<Hash>)>,
}

impl View {
    pub fn new(files: Files, segments: Vec<Segment>, dictionaries: Arc<Dictionaries>) -> Self {
        Self { files, segments, dictionaries, tile: None }
    }

    fn segment_of(&self, leaf: u64) -> Result<&Segment, ReadError> {
        self.segments.get(self.segments.partition_point(|segment| segment.end() <= leaf)).ok_or(ReadError::OutOfRange)
    }

    /// The next page in the tree of `size` leaves. A pruned segment on the filter's days is an error.
    pub fn page(&mut self, filter: &Filter, size: u64, mut cursor: Cursor) -> Result<Page, ReadError> {
        if !cursor.leaf.is_multiple_of(TILE_LEAVES) {
            return Err(ReadError::OutOfRange);
        }
        let mut searched = 0;
        while cursor.leaf < size && searched < PAGE_SEGMENTS {
            let segment = self.segment_of(cursor.leaf)?;
            if filter.takes_day(segment.day) {
                searched += 1;
                if let Some(mut page) = self.records(segment, filter, size, cursor)? {
                    let leaves: Vec<u64> = page.records.iter().map(|(leaf, _)| *leaf).collect();
                    if !leaves.is_empty() {
                        self.inclusion(0..size, &leaves, &mut page.proof)?;
                    }
                    return Ok(page);
                }
            }
            cursor = Cursor { leaf: segment.end(), contexts_from: 0 };
        }
        Ok(Page { next: cursor, ..Page::default() })
    }

    /// A page without its proof, or `None` if the filter takes no session of the segment.
    fn records(&self, segment: &Segment, filter: &Filter, size: u64, from: Cursor) -> Result<Option<Page>, ReadError> {
        if segment.pruned.is_some() {
            return Err(ReadError::Pruned(segment.clone()));
        }
        let dictionary = self.dictionaries.get(&self.files, segment)?;
        let taken = dictionary.taken(filter);
        if !taken.contains(&true) {
            return Ok(None);
        }
        if segment.naming == Naming::Lacking {
            return Err(ReadError::LacksSnapshots);
        }
        let (records, mut gathered) = (Records::new(&self.files, segment), Gathered::default());
        let mut page = Page { day: segment.day, next: from, ..Page::default() };
        let (mut bytes, mut last) = (0, from.leaf);
        let end = segment.leaves.end.min(size).min(from.leaf + PAGE_TILES * TILE_LEAVES);
        'tiles: while page.next.leaf < end {
            let start = page.next.leaf;
            page.next.leaf = (start + TILES_A_READ * TILE_LEAVES).min(end.next_multiple_of(TILE_LEAVES));
            for (leaf, mut stored) in (start..end).zip(records.read_as_stored(start, TILES_A_READ)?) {
                if bytes >= PAGE_BYTES && leaf.is_multiple_of(TILE_LEAVES) {
                    page.next.leaf = leaf;
                    break 'tiles;
                }
                if taken.get(stored.context as usize) != Some(&true) {
                    continue;
                }
                if stored.context >= page.next.contexts_from {
                    let context = dictionary.context(stored.context)?;
                    bytes += alibi_base::codec::encode(&context).len();
                    page.contexts.push((stored.context, context));
                    page.next.contexts_from = stored.context + 1;
                }
                // A gap between two records takes at most two hashes for each doubling of its length.
                bytes += 2 * HASH_BYTES * (leaf - last).max(1).ilog2() as usize;
                for named in needed_snapshots(&stored.body, &stored.verdicts) {
                    bytes += records.heads.gather(named, &mut gathered)?;
                }
                records.name_snapshots(&mut stored)?;
                bytes += LEAF_NUMBER_BYTES + with_encoding(&stored, <[u8]>::len);
                last = leaf;
                page.records.push((leaf, stored));
            }
        }
        if page.next.leaf >= segment.end() {
            page.next.contexts_from = 0;
        }
        Ok(Some(Page { snapshots: gathered.snapshots, ..page }))
    }

    fn leaf_hashes(&self, tile: u64) -> Result<Vec<Hash>, ReadError> {
        let segment = self.segment_of(tile)?;
        if segment.pruned.is_some() {
            return Err(ReadError::Pruned(segment.clone()));
        }
        let dictionary = self.dictionaries.get(&self.files, segment)?;
        let mut hashes = Vec::with_capacity(TILE_LEAVES as usize);
        for stored in Records::new(&self.files, segment).read(tile, 1)? {
            let context = dictionary.hash(stored.context)?;
            hashes.push(stored.into_record(segment.day, context).leaf());
        }
        hashes.resize(TILE_LEAVES as usize, tree::padding());
        Ok(hashes)
    }
}

impl Nodes for View {
    type Error = ReadError;

    fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, ReadError> {
        if level >= TILE_LEVEL {
            return Ok(tree::read(&self.files, start, level)?);
        }
        let first = start - start % TILE_LEAVES;
        let hashes = match self.tile.take() {
            Some((known, hashes)) if known == first => hashes,
            _ => self.leaf_hashes(first)?,
        };
        let root = merkle::root(&hashes[(start - first) as usize..][..1 << level]);
        self.tile = Some((first, hashes));
        Ok(root)
    }
}
