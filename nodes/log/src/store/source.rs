//! A shard's files, wherever they are: on the replica's disk, or in the archive.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use alibi_replica::Files;

use super::archive::unreadable;
use super::object::BLOCK_BYTES;
use super::{Archive, Catalogue, Contents, Custody, Cut, Entry, Key, Keyed, Object, Segment, invalid};

/// Clones share it.
#[derive(Clone)]
pub struct Source {
    pub disk: Files,
    pub catalogue: Option<Arc<Catalogue>>,
    /// The state machine has none, since no command may depend on it.
    pub archive: Option<Arc<Archive>>,
}

/// For a segment that is on the disk.
impl From<&Files> for Source {
    fn from(files: &Files) -> Self {
        Self { disk: files.clone(), catalogue: None, archive: None }
    }
}

impl From<&Self> for Source {
    fn from(source: &Self) -> Self {
        source.clone()
    }
}

impl Source {
    /// A segment that no catalogue lists, and its files. `named` is what its path in a store says.
    pub fn of_stray(disk: &Files, archive: &Arc<Archive>, key: Key, named: &Object) -> io::Result<(Self, Segment)> {
        let first = archive.blocks(&Keyed::new(named.clone(), &key), [0].into())?;
        let Some(Contents::Segment(segment)) = Contents::in_block(&first[&0]) else { return Err(unreadable(named)) };
        let object = Object { contents: Contents::Segment(segment.clone()), hash: named.hash };
        let entries = [(object.contents.id(), Entry { object, custody: Custody::Dropped })].into();
        let catalogue = Some(Catalogue { entries, ..Catalogue::new(key, Cut::NEVER) }.into());
        Ok((Self { disk: disk.clone(), catalogue, archive: Some(archive.clone()) }, segment))
    }

    pub fn cut(&self) -> Cut {
        self.catalogue.as_ref().map_or(Cut::NEVER, |catalogue| catalogue.cut)
    }

    /// Whether the file was dropped. It is then read from the archive, whatever the disk has under its name.
    pub fn is_away(&self, name: &str) -> bool {
        self.catalogue.as_ref().and_then(|it| it.holder_of(name)).is_some_and(|it| it.custody != Custody::Copied)
    }

    /// Whether it was dropped, and no store had a sound copy at the last check.
    pub fn is_lost(&self, name: &str) -> bool {
        self.catalogue.as_ref().and_then(|it| it.holder_of(name)).is_some_and(|it| it.custody == Custody::Lost)
    }

    pub fn len(&self, name: &str) -> u64 {
        let holder = self.catalogue.as_ref().and_then(|catalogue| catalogue.holder_of(name));
        let listed = holder.and_then(|it| it.object.contents.files().into_iter().find(|(file, _)| file == name));
        listed.map_or_else(|| self.disk.len(name), |(_, len)| len)
    }

    /// A file that is dropped under its reader is read on from the archive too.
    pub fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let on_disk =
            if self.is_away(name) { Err(ErrorKind::NotFound.into()) } else { self.disk.read(name, offset, len) };
        let (keyed, place) = match on_disk {
            Err(why) if why.kind() == ErrorKind::NotFound => self.find(name).ok_or(why)?,
            read => return read,
        };
        let start = place.start.saturating_add(offset);
        let end = start.checked_add(len as u64).filter(|end| *end <= place.end).ok_or_else(|| invalid("offsets"))?;
        let archive = self.archive.as_ref().ok_or_else(|| unreadable(&keyed.object))?;
        let mut bytes = Vec::with_capacity(len);
        for (number, block) in archive.blocks(&keyed, blocks(start..end).collect())? {
            let within = |offset: u64| offset.saturating_sub(number * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
            bytes.extend_from_slice(&block[within(start)..within(end)]);
        }
        Ok(bytes)
    }

    /// Has the disk, or else the archive, fetch these ranges all at once, for reads that follow.
    pub fn prefetch(&self, name: &str, ranges: impl IntoIterator<Item = Range<u64>>) -> io::Result<()> {
        let away = self.is_away(name).then(|| self.find(name)).flatten();
        let Some((archive, (keyed, place))) = self.archive.as_ref().zip(away) else {
            self.disk.prefetch(name, ranges);
            return Ok(());
        };
        let within = |offset: u64| place.end.min(place.start.saturating_add(offset));
        let wanted = BTreeSet::from_iter(ranges.into_iter().flat_map(|it| blocks(within(it.start)..within(it.end))));
        archive.blocks(&keyed, wanted).map(drop)
    }

    /// The object that has a file, and the file's place in it.
    fn find(&self, name: &str) -> Option<(Keyed, Range<u64>)> {
        let catalogue = self.catalogue.as_ref()?;
        let object = &catalogue.holder_of(name)?.object;
        Some((catalogue.keyed(object), object.contents.places().find(|(file, _)| file == name)?.1))
    }
}

fn blocks(bytes: Range<u64>) -> Range<u64> {
    if bytes.is_empty() { 0..0 } else { bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES) }
}
