//! A shard's copy of the ledger, its cuts, and the deleting of what is pruned.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_directory::retention::{Body, Entry, Ledger, Prune, Reach};
use alibi_records::receipts::Day;

use super::Log;
use crate::store::{Contents, ObjectId, Segment, Stamp, Tombstone};

impl Log {
    pub fn ledger(&self) -> &Ledger {
        &self.state.later.ledger
    }

    pub(super) fn learn(&mut self, shard: u16, entries: Vec<Arc<Entry>>) {
        for entry in &entries {
            match &entry.body {
                Body::Prune(Prune { reach: Reach::Before { cuts, .. }, .. }) => {
                    cuts.get(&shard).into_iter().for_each(|cut| self.raise_cut(cut.time))
                }
                body => self.state.later.is_converted |= *body == Body::Converted { shard },
            }
        }
        self.state.later.ledger.add(entries);
    }

    /// Returns a time above every stamp so far, and at or below every later one.
    pub(super) fn give_cut(&mut self, now: u64) -> u64 {
        let above = self.state.segments.iter().map(|segment| segment.stamp.time + 1).max();
        self.raise_cut(now.max(above.unwrap_or(1)).max(self.state.later.last_cut + 1));
        self.clear_staging();
        self.state.later.last_cut
    }

    fn raise_cut(&mut self, time: u64) {
        if time > self.state.later.last_cut {
            self.state.later.last_cut = time;
            self.seal_unless_resuming();
        }
    }

    /// For a segment that begins now.
    pub(super) fn stamp(&self, now: u64) -> Stamp {
        let noted = self.state.segments.iter().map(|segment| segment.day).max().unwrap_or_default();
        Stamp { time: now.max(self.state.later.last_cut).max(1), noted }
    }

    /// Deletes the segments at these leaves, and those whose objects the tombstone names.
    pub(super) fn bury(&mut self, mut tombstone: Tombstone, doomed: &[Range<u64>]) -> io::Result<()> {
        if self.resuming().is_some() {
            return Ok(());
        }
        for number in 0..self.state.segments.len() {
            let segment = &self.state.segments[number];
            let entry = self.catalogue().and_then(|it| it.entries.get(&ObjectId::Segment(segment.leaves.start)));
            let object = entry.map(|entry| entry.object.hash);
            let is_named = doomed.contains(&segment.leaves) || object.is_some_and(|it| tombstone.objects.contains(&it));
            if is_named && segment.pruned.is_none() {
                tombstone.objects.extend(object);
                Arc::make_mut(&mut self.state.spared).note(segment, tombstone.spared.clone());
                self.delete(number, tombstone.ordered)?;
            }
        }
        if let Some(catalogue) = self.state.catalogue.as_mut().filter(|_| !tombstone.objects.is_empty()) {
            Arc::make_mut(catalogue).bury(tombstone);
        }
        Ok(())
    }

    pub(super) fn delete(&mut self, number: usize, ordered: (PublicKey, Day)) -> io::Result<()> {
        if number + 1 == self.state.segments.len() {
            self.seal();
        }
        let segment: &mut Segment = &mut self.state.segments[number];
        segment.pruned = Some(ordered.into());
        let contents = Contents::Segment(segment.clone());
        self.state.catalogue.iter_mut().for_each(|catalogue| Arc::make_mut(catalogue).prune(contents.id()));
        self.remove_files(&contents)
    }
}
