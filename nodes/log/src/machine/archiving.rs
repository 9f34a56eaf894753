//! What the replicas know of the archive. Only the leader deals with its stores, and the others take its word.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use alibi_base::Hash;
use alibi_records::receipts::{Attempt, Day};
use alibi_replica::Files;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Log, State};
use crate::store::{
    Catalogue, Contents, Custody, Cut, Entry, Key, Naming, Object, ObjectId, Recent, Segment, Source, items,
};
use crate::{Filter, TILE_LEAVES, Totals};

/// Each that a leader gives may come twice, or late.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Archival {
    /// From here on the tree is cut into pieces of this level.
    Begin {
        key: Key,
        level: u32,
    },
    /// Seals the open segment, if it starts at this leaf.
    Seal(u64),
    Copied(Object),
    /// Two independent stores have just given all of it back, and the witnesses hold a tree that has all of it.
    Drop(Object),
    /// Whether some store has a sound copy of an object that was dropped.
    Checked(ObjectId, bool),
    /// Written by a restore, which is about to prune the dropped segment at this leaf again: it has nothing of these holds.
    Spare(u64, Vec<Filter>),
    /// Written by a restore.
    Adopt(Box<Adoption>),
    /// The next bytes of a file of the segment that is about to be adopted.
    Bring(String, ByteBuf),
    /// The operator has pruned the days before this, so their [strays](crate::archiving::sweeping) may go.
    PruneStrays(Day),
    /// Written by a restore, which has the sealed segments from this leaf on from another history.
    SavedAgain(u64),
    /// Written by a restore. The pruned object has held receipts, which another restore from that copy would need.
    LetStray(Hash),
}

impl Archival {
    /// A piece of the tree then takes 4 MiB.
    pub fn begin(key: Key) -> Self {
        Self::Begin { key, level: 22 }
    }
}

/// A later segment that the archive has, with all that replicas keep of one which they have dropped.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Adoption {
    pub object: Object,
    /// The root of each.
    pub tiles: Vec<Hash>,
    pub totals: Totals,
    pub attempts: Vec<Attempt>,
}

/// What a shard keeps and has pruned, at one moment.
pub struct Inventory {
    pub catalogue: Arc<Catalogue>,
    pub segments: Vec<Segment>,
    pub holds: Vec<Filter>,
}

impl Inventory {
    /// That of a saved state, if it has an archive.
    pub fn in_saved(saved: &[u8]) -> io::Result<Option<Self>> {
        Ok(State::decode(saved)?.inventory())
    }

    pub fn segment(&self, start: u64) -> Option<&Segment> {
        Some(&self.segments[self.segments.binary_search_by_key(&start, |segment| segment.leaves.start).ok()?])
    }
}

impl State {
    fn inventory(&self) -> Option<Inventory> {
        let holds = self.holds.values().cloned().collect();
        Some(Inventory { catalogue: self.catalogue.clone()?, segments: self.segments.clone(), holds })
    }

    pub(super) fn cut(&self) -> Cut {
        self.catalogue.as_ref().map_or(Cut::NEVER, |catalogue| catalogue.cut)
    }

    /// Whether the replicas have its files.
    pub(super) fn is_on_disk(&self, segment: &Segment) -> bool {
        let id = ObjectId::Segment(segment.leaves.start);
        segment.pruned.is_none() && self.catalogue.as_ref().is_none_or(|catalogue| !catalogue.has_dropped(id))
    }
}

impl Log {
    pub(super) fn archive(&mut self, archival: Archival) -> io::Result<()> {
        match archival {
            Archival::Begin { key, level } => {
                let cut = Cut::after(self.state.tree.size(), level);
                self.state.catalogue.get_or_insert(Catalogue::new(key, cut).into());
            }
            Archival::Seal(start) if self.open_segment().is_some_and(|open| open.leaves.start == start) => self.seal(),
            Archival::Seal(_) => {}
            Archival::Copied(object) => {
                if self.uncopied().any(|contents| contents == object.contents)
                    && let Some(entries) = self.entries()
                {
                    entries.insert(object.contents.id(), Entry { object, custody: Custody::Copied });
                }
            }
            Archival::Drop(object) => {
                let entry = self.entries().and_then(|entries| entries.get_mut(&object.contents.id()));
                if let Some(entry) = entry.filter(|entry| entry.object == object && entry.custody == Custody::Copied) {
                    entry.custody = Custody::Dropped;
                    return self.remove_files(&object.contents);
                }
            }
            Archival::Spare(start, holds) => {
                if let Some(number) = self.kept_segment(start) {
                    Arc::make_mut(&mut self.state.spared).note(&self.state.segments[number], holds);
                }
            }
            Archival::Adopt(adoption) => self.adopt(*adoption)?,
            Archival::Bring(name, bytes) => _ = self.files.append(&name, &bytes),
            Archival::PruneStrays(before) => {
                if let Some(catalogue) = self.state.catalogue.as_mut().map(Arc::make_mut) {
                    catalogue.strays_pruned_before = catalogue.strays_pruned_before.max(Some(before));
                }
            }
            Archival::SavedAgain(start) => {
                let made = self.state.segments.iter_mut().filter(|segment| segment.leaves.start >= start);
                made.for_each(|segment| segment.naming = Naming::SavedAgain);
            }
            Archival::LetStray(hash) => {
                self.state.catalogue.iter_mut().for_each(|catalogue| _ = Arc::make_mut(catalogue).pruned.remove(&hash))
            }
            Archival::Checked(id, is_sound) => {
                let entry = self.entries().and_then(|entries| entries.get_mut(&id));
                if let Some(entry) = entry.filter(|entry| entry.custody != Custody::Copied) {
                    entry.custody = if is_sound { Custody::Dropped } else { Custody::Lost };
                }
            }
        }
        Ok(())
    }

    /// For a loss, which can make a stray of a segment that the earlier prunes had kept.
    pub(super) fn spare_strays(&mut self) {
        self.state.catalogue.iter_mut().for_each(|catalogue| Arc::make_mut(catalogue).strays_pruned_before = None);
    }

    /// One whose files were brought is archived and dropped as any other is.
    fn adopt(&mut self, Adoption { object, tiles, totals, attempts }: Adoption) -> io::Result<()> {
        let Contents::Segment(segment) = object.contents.clone() else { return Ok(()) };
        let (start, size, is_brought) =
            (segment.leaves.start, self.state.tree.size(), self.files.len(&segment.runs_file()) > 0);
        let Some(entries) = self.entries().filter(|_| start >= size) else { return Ok(()) };
        entries.extend((!is_brought).then(|| (object.contents.id(), Entry { object, custody: Custody::Dropped })));
        self.state.totals.add(totals);
        attempts.into_iter().for_each(|attempt| items::note(&self.files, attempt, start));
        self.push_sealed(segment.clone(), &tiles);
        if is_brought { self.recent.add(&self.files, &segment) } else { Ok(()) }
    }

    /// Goes on to the end of a segment of which it gets no file. Before its last `tiles`, all new leaves are padding.
    pub(super) fn push_sealed(&mut self, segment: Segment, tiles: &[Hash]) {
        self.seal();
        let (cut, start) = (self.state.cut(), segment.end() - tiles.len() as u64 * TILE_LEAVES);
        self.state.tree.push_tiles(&self.files, cut, start, tiles);
        self.recent.advance(segment.leaves.end - 1);
        self.state.segments.push(segment);
        self.state.open = true;
        self.seal();
    }

    fn entries(&mut self) -> Option<&mut BTreeMap<ObjectId, Entry>> {
        self.state.catalogue.as_mut().map(|catalogue| &mut Arc::make_mut(catalogue).entries)
    }

    /// For what the state already says is no longer on the disk.
    pub(super) fn remove_files(&mut self, contents: &Contents) -> io::Result<()> {
        contents.files().iter().for_each(|(name, _)| self.files.remove(name));
        // A replica that restarts cannot read these runs back, so none may remember them.
        if matches!(contents, Contents::Segment(segment) if segment.leaves.end > self.recent.start()) {
            self.recent = Self::read_recent(&self.files, &self.state, self.limits.recent_leaves)?;
        }
        Ok(())
    }

    pub(super) fn read_recent(files: &Files, state: &State, leaves: u64) -> io::Result<Recent> {
        Recent::read(files, &state.segments, |segment| state.is_on_disk(segment), leaves)
    }

    pub fn open_segment(&self) -> Option<&Segment> {
        self.state.segments.last().filter(|_| self.state.open)
    }

    /// The segments whose files the replicas have.
    pub fn on_disk(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.state.segments.iter().filter(|segment| self.state.is_on_disk(segment))
    }

    /// All that will never change again, and is not in the archive yet.
    pub fn uncopied(&self) -> impl Iterator<Item = Contents> {
        let segments = self.on_disk().filter(|segment| segment.indexed && segment.naming != Naming::Lacking);
        let pieces = self.state.cut().pieces(self.state.tree.size()).map(Contents::Tree);
        let is_new = |it: &Contents| self.catalogue().is_some_and(|known| !known.entries.contains_key(&it.id()));
        segments.cloned().map(Contents::Segment).chain(pieces).filter(is_new)
    }

    /// What should leave the disk, oldest first, for it to hold no more than so many bytes.
    ///
    /// The tree's pieces may take a quarter of those, since any editor may need an old one to see that the log has only grown.
    pub fn surplus(&self, most_bytes: u64) -> Vec<Object> {
        let Some(catalogue) = self.catalogue() else { return Vec::new() };
        let is_piece = |object: &&Object| matches!(object.contents, Contents::Tree(_));
        let (pieces, segments): (Vec<_>, Vec<_>) = catalogue.in_custody(Custody::Copied).partition(is_piece);
        let in_pieces: u64 = pieces.iter().map(|piece| piece.contents.bytes()).sum();
        let first_kept = self.on_disk().next().map_or(self.state.tree.size(), |segment| segment.leaves.start);
        let is_unused = |it: &&Object| matches!(&it.contents, Contents::Tree(leaves) if leaves.end <= first_kept);
        let (mut surplus, mut freed, excess) = (Vec::new(), 0, self.disk_bytes().saturating_sub(most_bytes));
        let of_pieces = excess.min(in_pieces.saturating_sub(most_bytes / 4));
        let pieces = pieces.into_iter().filter(is_unused).map(|piece| (piece, of_pieces));
        for (object, enough) in pieces.chain(segments.into_iter().map(|segment| (segment, excess))) {
            if freed < enough {
                freed += object.contents.bytes();
                surplus.push(object.clone());
            }
        }
        surplus
    }

    pub fn catalogue(&self) -> Option<&Arc<Catalogue>> {
        self.state.catalogue.as_ref()
    }

    pub fn inventory(&self) -> Option<Inventory> {
        self.state.inventory()
    }

    /// It reads nothing that was dropped until it is given an archive.
    pub fn source(&self) -> Source {
        Source { disk: self.files.clone(), catalogue: self.state.catalogue.clone(), archive: None }
    }

    /// Those of [`Self::stored_bytes`] that each replica has.
    pub fn disk_bytes(&self) -> u64 {
        let dropped = self.catalogue().into_iter().flat_map(|catalogue| catalogue.dropped());
        self.stored_bytes() - dropped.map(|object| object.contents.bytes()).sum::<u64>()
    }
}
