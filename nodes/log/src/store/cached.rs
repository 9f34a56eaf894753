//! Many small reads of one file, each block of which is fetched once.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::OnceLock;

use super::object::BLOCK_BYTES;
use super::{Source, invalid};

/// The start of a file. Threads may share it.
pub struct Cached {
    files: Source,
    name: String,
    len: u64,
    blocks: Vec<OnceLock<Vec<u8>>>,
}

impl Cached {
    /// The first `len` bytes of a file. Nothing is read yet.
    pub fn new(files: impl Into<Source>, name: String, len: u64) -> Self {
        let blocks = (0..len.div_ceil(BLOCK_BYTES)).map(|_| OnceLock::new()).collect();
        Self { files: files.into(), name, len, blocks }
    }

    pub fn read(&self, offset: u64, len: usize) -> io::Result<Cow<'_, [u8]>> {
        let end = offset.checked_add(len as u64).filter(|end| *end <= self.len).ok_or_else(|| invalid("offsets"))?;
        let (number, start) = (offset / BLOCK_BYTES, offset - offset % BLOCK_BYTES);
        if len == 0 || end > start + BLOCK_BYTES {
            return self.files.read(&self.name, offset, len).map(Cow::Owned);
        }
        let slot = &self.blocks[number as usize];
        let block = match slot.get() {
            Some(block) => block,
            None => {
                let block = self.files.read(&self.name, start, BLOCK_BYTES.min(self.len - start) as usize)?;
                slot.get_or_init(|| block)
            }
        };
        Ok(Cow::Borrowed(&block[(offset - start) as usize..][..len]))
    }

    pub fn is_away(&self) -> bool {
        self.files.is_away(&self.name)
    }

    /// If the file is in the archive, fetches these ranges all at once, for reads that follow.
    pub fn fetch(&self, ranges: impl IntoIterator<Item = Range<u64>>) -> io::Result<()> {
        if self.is_away() { self.files.prefetch(&self.name, ranges) } else { Ok(()) }
    }

    pub fn fetch_all(&self) -> io::Result<()> {
        self.fetch(std::iter::once(0..self.len))
    }

    /// The number at this place in an array of them that starts at `offset`.
    pub fn number(&self, offset: u64, place: u64) -> io::Result<u64> {
        let bytes = self.read(offset + place * size_of::<u32>() as u64, size_of::<u32>())?;
        Ok(u32::from_le_bytes(*bytes.first_chunk().expect("so many were read")).into())
    }
}
