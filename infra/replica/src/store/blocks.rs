//! How a machine's file lies on disk: 4 KiB blocks, each the CRC-32 of all the data before it, then data.
//!
//! A block is checked against the next block's CRC, and the last against the one in its [`Extent`]. So appending never
//! changes a stored byte, any range can be checked alone, and the last CRC vouches for the whole file.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const CRC: u64 = 4;
pub const BLOCK: u64 = 4096;
/// The data in one block.
const DATA: u64 = BLOCK - CRC;
/// The data that is sent, repaired or scrubbed at once.
pub const CHUNK: u64 = 256 * DATA;

/// A file's first `len` bytes of data, and their CRC.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub len: u64,
    pub crc: u32,
}

/// Checked data from the start of a block, with the CRCs of the file up to its start and its end.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub crc_before: u32,
    pub crc_after: u32,
    pub data: Bytes,
}

/// By the names of their files.
pub(crate) type Extents = BTreeMap<String, Extent>;

pub fn extend_crc(crc: u32, data: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(crc);
    hasher.update(data);
    hasher.finalize()
}

/// The bytes on disk that hold a file's first `len` bytes of data.
pub const fn stored_len(len: u64) -> u64 {
    len + CRC * len.div_ceil(DATA)
}

/// Takes the next block's CRC, if they end with one, off the bytes of a range that [`Extent::stored`] gave.
pub fn cut_next_crc(stored: &mut Vec<u8>) {
    if stored.len() as u64 % BLOCK == CRC {
        stored.truncate(stored.len() - CRC as usize);
    }
}

/// Whether a name can stand for a file in the folder, and for nothing outside it.
pub fn is_name(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"._-".contains(&c))
}

/// Cuts a range that starts at a block into chunks.
pub fn chunks(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    cut(range, CHUNK)
}

/// Cuts a range that starts at a block into blocks.
pub fn singles(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    cut(range, DATA)
}

fn cut(range: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(size as usize).map(move |start| start..range.end.min(start + size))
}

impl Extent {
    /// The name seeds the CRC, so that one file cannot pass for another.
    pub fn empty(name: &str) -> Self {
        Self { len: 0, crc: crc32fast::hash(name.as_bytes()) }
    }

    /// Grows by `data`, and adds the bytes that store it to `stored`.
    pub fn append(&mut self, mut data: &[u8], stored: &mut Vec<u8>) {
        while !data.is_empty() {
            let used = self.len % DATA;
            if used == 0 {
                stored.extend(self.crc.to_le_bytes());
            }
            let (part, rest) = data.split_at(data.len().min((DATA - used) as usize));
            stored.extend_from_slice(part);
            *self = Self { len: self.len + part.len() as u64, crc: extend_crc(self.crc, part) };
            data = rest;
        }
    }

    /// The data of the whole blocks that cover a range.
    pub fn blocks(self, range: Range<u64>) -> Range<u64> {
        range.start / DATA * DATA..self.len.min(range.end.next_multiple_of(DATA))
    }

    /// Where some blocks are stored, with the next block's CRC if there is one.
    pub fn stored(self, blocks: &Range<u64>) -> Range<u64> {
        stored_len(blocks.start)..stored_len(blocks.end) + if blocks.end < self.len { CRC } else { 0 }
    }

    /// Checks the bytes of a range that [`Extent::stored`] gave.
    pub fn decode(self, stored: &[u8]) -> Option<Piece> {
        let crc_before = u32::from_le_bytes(*stored.first_chunk()?);
        let (mut crc, mut data) = (crc_before, Vec::with_capacity(stored.len()));
        let mut vouched = false;
        for block in stored.chunks(BLOCK as usize) {
            let (stated, part) = block.split_first_chunk()?;
            if u32::from_le_bytes(*stated) != crc {
                return None;
            }
            vouched = part.is_empty();
            crc = extend_crc(crc, part);
            data.extend_from_slice(part);
        }
        (vouched || crc == self.crc).then(|| Piece { crc_before, crc_after: crc, data: data.into() })
    }

    /// The bytes for the range that [`Extent::stored`] gives, or `None` if the piece is not those blocks.
    pub fn encode(self, blocks: &Range<u64>, piece: &Piece) -> Option<Vec<u8>> {
        let (mut written, mut stored) = (Self { len: blocks.start, crc: piece.crc_before }, Vec::new());
        written.append(&piece.data, &mut stored);
        if blocks.end < self.len {
            stored.extend(written.crc.to_le_bytes());
        }
        let fits = written == Self { len: blocks.end, crc: piece.crc_after };
        (fits && (blocks.end < self.len || written == self)).then_some(stored)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_range_reads_back_and_any_flipped_bit_in_it_is_noticed() {
        let mut rng = StdRng::seed_from_u64(1);
        for len in [1, DATA - 1, DATA, DATA + 1, 2 * DATA, 5 * DATA + 77] {
            let data: Vec<u8> = (0..len).map(|_| rng.random()).collect();
            let (mut extent, mut file) = (Extent::empty("f"), Vec::new());
            data.chunks(1000).for_each(|part| extent.append(part, &mut file));
            assert_eq!(file.len() as u64, stored_len(len));
            for _ in 0..200 {
                let start = rng.random_range(0..len);
                let blocks = extent.blocks(start..rng.random_range(start + 1..=len));
                let place = extent.stored(&blocks);
                let mut stored = file[place.start as usize..place.end as usize].to_vec();
                let piece = extent.decode(&stored).unwrap();
                assert_eq!(piece.data, data[blocks.start as usize..blocks.end as usize]);
                assert_eq!(extent.encode(&blocks, &piece).as_ref(), Some(&stored));
                *stored.choose_mut(&mut rng).unwrap() ^= 1 << rng.random_range(0..8);
                assert!(extent.decode(&stored).is_none());
            }
        }
    }
}
