//! What the replicas know of the archive. Only the leader deals with its stores, and the others take its word.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use alibi_base::Hash;
use alibi_directory::retention::Ledger;
use alibi_records::receipts::Day;
use alibi_replica::Files;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::released_orders::TakenBack;
use super::{Log, State};
use crate::Filter;
use crate::store::{Catalogue, Contents, Custody, Cut, Entry, Key, Naming, Object, ObjectId, Recent, Segment, Source};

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
    /// This and the next five are only in what release 0.8 has logged.
    Spare(u64, Vec<Filter>),
    TakeBack(Box<TakenBack>),
    Bring(String, ByteBuf),
    PruneStrays(Day),
    SavedAgain(u64),
    LetStray(Hash),
    /// New objects get this key, which comes from the log's signing key at that place in `network.toml`. Release 0.8 had none.
    Rekey(Key, usize),
}

impl Archival {
    /// A piece of the tree then takes 4 MiB.
    pub fn begin(key: Key) -> Self {
        Self::Begin { key, level: 22 }
    }
}

impl State {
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
            Archival::Rekey(key, place) => {
                let later = &mut self.state.later;
                if let Some(catalogue) = self.state.catalogue.as_mut().filter(|_| place > later.key_place) {
                    later.keys.retain(|other| *other != catalogue.key);
                    later.keys.push(Arc::make_mut(catalogue).rekey(key));
                    later.key_place = place;
                }
            }
            Archival::Seal(start) if self.open_segment().is_some_and(|open| open.leaves.start == start) => {
                self.seal_unless_resuming()
            }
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
            Archival::TakeBack(taken) => self.take_back(*taken)?,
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

    pub(super) fn entries(&mut self) -> Option<&mut BTreeMap<ObjectId, Entry>> {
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

    /// What a leader that has this key must order before it copies anything. One that has yet to restart orders nothing.
    pub fn rekeying(&self, key: Key, place: usize) -> Option<Archival> {
        (place > self.state.later.key_place).then_some(Archival::Rekey(key, place))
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

    /// That of a saved state, if it has an archive.
    pub fn catalogue_in(saved: &[u8]) -> io::Result<Option<Arc<Catalogue>>> {
        Ok(State::decode(saved)?.catalogue)
    }

    /// That of a saved state, and the first leaf of each segment whose files it has.
    pub fn ledger_and_disk_in(saved: &[u8]) -> io::Result<(Ledger, BTreeSet<u64>)> {
        let state = State::decode(saved)?;
        let on_disk = state.segments.iter().filter(|it| state.is_on_disk(it)).map(|it| it.leaves.start).collect();
        Ok((state.later.ledger, on_disk))
    }

    pub fn catalogue(&self) -> Option<&Arc<Catalogue>> {
        self.state.catalogue.as_ref()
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
