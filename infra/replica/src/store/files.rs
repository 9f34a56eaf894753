//! A machine's append-only files.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::RwLock;

use super::blocks::{self, Extent, Extents, Piece};
use super::disk::Disk;
use super::manifest::Manifest;

/// Gets some blocks of a file from another replica.
pub(crate) type Donor = Box<dyn Fn(&str, Range<u64>) -> Option<Piece> + Send + Sync>;

/// A machine's append-only, checksummed files. Clones share them, and reads need no lock on the machine.
///
/// Appended bytes wait in memory until the next save. Until then the write-ahead log holds the commands that made them.
#[derive(Clone)]
pub struct Files(Arc<Folder>);

struct Folder {
    disk: Arc<Disk>,
    donor: Donor,
    table: RwLock<BTreeMap<String, OpenFile>>,
    removed: RwLock<Extents>,
    repaired_reads: AtomicU64,
    failed_reads: AtomicU64,
    /// By file, the last range that no other replica could repair.
    unmended: RwLock<BTreeMap<String, Range<u64>>>,
}

struct OpenFile {
    extent: Extent,
    /// The stored bytes that are on disk. Whatever the disk holds beyond them is never read.
    on_disk: u64,
    /// The stored bytes that follow those, each append's by where they end. A save shares them, and copies nothing.
    unwritten: BTreeMap<u64, Bytes>,
}

/// The files at one moment, with what must be written to make that moment durable.
pub(crate) struct Capture {
    extents: Extents,
    removed: Extents,
    unwritten: Vec<(String, u64, Vec<Bytes>)>,
}

impl Files {
    /// Appends, creating the file if need be, and returns the offset. It cannot fail, even on a full disk.
    ///
    /// A name is ASCII letters, digits and `._-`, and must not be used again once its file is removed.
    pub fn append(&self, name: &str, bytes: &[u8]) -> u64 {
        let mut table = self.0.table.write();
        let file = match table.get_mut(name) {
            Some(file) => file,
            None => {
                assert!(blocks::is_name(name), "{name:?} cannot name a file");
                table.entry(name.into()).or_insert(OpenFile::saved(Extent::empty(name)))
            }
        };
        let offset = file.extent.len;
        if !bytes.is_empty() {
            let end = blocks::stored_len(offset + bytes.len() as u64);
            let mut stored = Vec::with_capacity((end - blocks::stored_len(offset)) as usize);
            file.extent.append(bytes, &mut stored);
            file.unwritten.insert(end, stored.into());
        }
        offset
    }

    /// Reads checked bytes, and blocks meanwhile. A damaged block is first repaired from another replica.
    ///
    /// The error is `NotFound` for a removed file, `UnexpectedEof` for a range past the end, and `InvalidData` for
    /// damage that no other replica can repair just now.
    pub fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        if len == 0 {
            return Ok(Vec::new());
        }
        let (start, piece) = self.piece(name, offset..offset.saturating_add(len as u64), true)?;
        Ok(piece.data.slice((offset - start) as usize..).slice(..len).into())
    }

    /// Has the disk fetch these ranges all at once, for reads that follow. It does not wait.
    pub fn prefetch(&self, name: &str, ranges: impl IntoIterator<Item = Range<u64>>) {
        let Some(extent) = self.0.table.read().get(name).map(|file| file.extent) else { return };
        let Ok(file) = File::open(self.0.disk.files().join(name)) else { return };
        for place in ranges.into_iter().map(|range| extent.stored(&extent.blocks(range))) {
            if let Some(len) = NonZero::new(place.end.saturating_sub(place.start)) {
                let _only_advice = super::host::prefetch(&file, place.start, len);
            }
        }
    }

    /// Zero if there is no such file.
    pub fn len(&self, name: &str) -> u64 {
        self.0.table.read().get(name).map_or(0, |file| file.extent.len)
    }

    /// In order.
    pub fn names(&self) -> Vec<String> {
        self.0.table.read().keys().cloned().collect()
    }

    /// Removes a file at once for readers, and from the disk by a save that follows at once.
    pub fn remove(&self, name: &str) {
        let file = self.0.table.write().remove_entry(name);
        self.0.removed.write().extend(file.map(|(name, file)| (name, file.extent)));
    }

    pub(crate) fn new(disk: Arc<Disk>, donor: Donor) -> Self {
        let (table, removed, repaired_reads, failed_reads, unmended) = Default::default();
        Self(Arc::new(Folder { disk, donor, table, removed, repaired_reads, failed_reads, unmended }))
    }

    /// Shows the files as they were at a save.
    pub(crate) fn reset(&self, save: &Manifest) {
        *self.0.table.write() =
            save.files.iter().map(|(name, &extent)| (name.clone(), OpenFile::saved(extent))).collect();
        *self.0.removed.write() = save.removed.clone();
    }

    /// Whether the next save would free a file.
    pub(crate) fn has_removed_from(&self, save: &Manifest) -> bool {
        let table = self.0.table.read();
        save.files.keys().any(|name| !table.contains_key(name))
    }

    pub(crate) fn capture(&self) -> Capture {
        let table = self.0.table.read();
        let grown = table.iter().filter(|(_, file)| !file.unwritten.is_empty());
        let parts = |file: &OpenFile| file.unwritten.values().cloned().collect();
        Capture {
            extents: table.iter().map(|(name, file)| (name.clone(), file.extent)).collect(),
            removed: self.0.removed.read().clone(),
            unwritten: grown.map(|(name, file)| (name.clone(), file.on_disk, parts(file))).collect(),
        }
    }

    /// Makes a capture durable, and returns the extents of its files and of those removed. No reset or other flush may
    /// come between the two.
    pub(crate) fn flush(&self, capture: Capture) -> io::Result<(Extents, Extents)> {
        for (name, offset, parts) in capture.unwritten {
            self.0.disk.write_parts_at(&self.0.disk.files().join(&name), offset, &parts)?;
            if let Some(file) = self.0.table.write().get_mut(&name) {
                file.on_disk += parts.iter().map(|part| part.len() as u64).sum::<u64>();
                file.unwritten = file.unwritten.split_off(&(file.on_disk + 1));
            }
        }
        Ok((capture.extents, capture.removed))
    }

    /// The whole blocks that cover a range that is not empty, and their offset.
    pub(crate) fn piece(&self, name: &str, range: Range<u64>, repair: bool) -> io::Result<(u64, Piece)> {
        let (mut extent, mut blocks, mut piece) = self.check(name, range.clone())?;
        if piece.is_none() && repair {
            let repaired = self.repair(name, extent, blocks);
            (extent, blocks, piece) = self.check(name, range)?;
            if repaired.is_some() && piece.is_none() {
                self.0.disk.note_unreadable();
            }
            if piece.is_some() { &self.0.repaired_reads } else { &self.0.failed_reads }.fetch_add(1, Relaxed);
            self.0.unmended.write().extend(piece.is_none().then(|| (name.into(), blocks.clone())));
        }
        let damaged = || format!("bytes {blocks:?} of the {} in file {name} are damaged", extent.len);
        Ok((blocks.start, piece.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, damaged()))?))
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.0.table.read().values().map(|file| blocks::stored_len(file.extent.len)).sum()
    }

    /// How many reads met damage that was repaired, and how many met damage that was not.
    pub(crate) fn damaged_reads(&self) -> (u64, u64) {
        (self.0.repaired_reads.load(Relaxed), self.0.failed_reads.load(Relaxed))
    }

    /// A file whose damage no other replica could repair, and still cannot. It blocks.
    pub(crate) fn unmended(&self) -> Option<String> {
        let known = self.0.unmended.read().clone();
        for (name, range) in known {
            if self.piece(&name, range.clone(), true).is_err_and(|why| why.kind() == io::ErrorKind::InvalidData) {
                return Some(name);
            }
            self.0.unmended.write().retain(|file, damaged| (file, &*damaged) != (&name, &range));
        }
        None
    }

    fn check(&self, name: &str, range: Range<u64>) -> io::Result<(Extent, Range<u64>, Option<Piece>)> {
        let table = self.0.table.read();
        let file = table.get(name).ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("no file {name}")))?;
        let extent = file.extent;
        if range.is_empty() || range.end > extent.len {
            let why = format!("bytes {range:?} are not among the {} in file {name}", extent.len);
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, why));
        }
        let blocks = extent.blocks(range);
        let place = extent.stored(&blocks);
        let on_disk = (file.on_disk.clamp(place.start, place.end) - place.start) as usize;
        let mut stored = Vec::with_capacity((place.end - place.start) as usize);
        stored.resize(on_disk, 0);
        file.copy_unwritten(place.start + on_disk as u64..place.end, &mut stored);
        drop(table);
        let path = self.0.disk.files().join(name);
        let read = self.0.disk.watch_read(|| self.0.disk.read_stored(&path, place.start, &mut stored[..on_disk]).ok());
        Ok((extent, blocks, read.and_then(|()| extent.decode(&stored))))
    }

    /// Overwrites the damaged ones among some blocks. It asks for those alone, since a donor may have others damaged.
    ///
    /// A flush may write the same place meanwhile, but only with the same bytes.
    fn repair(&self, name: &str, extent: Extent, blocks: Range<u64>) -> Option<()> {
        for chunk in blocks::chunks(blocks) {
            let is_damaged = |block: &Range<u64>| matches!(self.check(name, block.clone()), Ok((.., None)));
            let damaged: Vec<_> = blocks::singles(chunk).filter(is_damaged).collect();
            for run in damaged.chunk_by(|one, next| one.end == next.start) {
                tracing::warn!(name, from = run[0].start, blocks = run.len(), "a file is damaged; asking the others");
                if self.mend(name, extent, &(run[0].start..run[run.len() - 1].end)).is_none() {
                    // Perhaps no one replica has all of them sound.
                    (run.len() > 1).then_some(())?;
                    run.iter().try_for_each(|block| self.mend(name, extent, block))?;
                }
            }
        }
        Some(())
    }

    fn mend(&self, name: &str, extent: Extent, blocks: &Range<u64>) -> Option<()> {
        let stored = extent.encode(blocks, &(self.0.donor)(name, blocks.clone())?)?;
        let (disk, place) = (&self.0.disk, extent.stored(blocks).start);
        // A reader is waiting for it.
        disk.reads().watch(|| disk.write_at(&disk.files().join(name), place, &stored)).ok()
    }
}

impl OpenFile {
    fn saved(extent: Extent) -> Self {
        Self { extent, on_disk: blocks::stored_len(extent.len), unwritten: BTreeMap::new() }
    }

    /// Appends a range of the stored bytes that are not yet on disk.
    fn copy_unwritten(&self, mut range: Range<u64>, to: &mut Vec<u8>) {
        for (&end, part) in self.unwritten.range(range.start + 1..) {
            if range.is_empty() {
                break;
            }
            let start = end - part.len() as u64;
            to.extend_from_slice(&part[(range.start - start) as usize..(range.end.min(end) - start) as usize]);
            range.start = end;
        }
    }
}
