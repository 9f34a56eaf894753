//! The snapshots that a segment's claims name, so that its receipts need nothing from the directory.
//!
//! `N.heads` has a row for each, and `N.anchors` is an [`anchor_file`] of each distinct list of anchors among them.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, codec};
use alibi_records::anchor_file::{self, Last, Stretch};
use alibi_records::receipts::{Anchor, Body, SNAPSHOT_LOST, Verdicts};
use alibi_records::snapshot::{Anchors, SignedHead, SnapshotId};
use alibi_records::word::KeyStart;
use alibi_replica::Files;
use foldhash::{HashMap, HashSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Cached, Naming, Segment, Source, invalid};

/// The longest row takes 218.
const ROW_BYTES: usize = 224;
/// The most that one anchor's entry takes.
const ANCHOR_BYTES: usize = 230;

/// A head, and the anchors that it commits to.
pub type Snapshot = (SignedHead, Arc<Anchors>);

/// Some snapshots, each under the id by which claims name it. Those with the same anchors share them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Snapshots {
    pub heads: Vec<(SnapshotId, SignedHead)>,
    pub anchors: Vec<Arc<Anchors>>,
}

impl Snapshots {
    /// Adds one, and returns at most how many bytes that takes.
    pub(crate) fn push(&mut self, id: SnapshotId, (head, anchors): Snapshot) -> usize {
        self.heads.push((id, head));
        if self.anchors_of(&head).is_some() {
            return ROW_BYTES;
        }
        self.anchors.push(anchors);
        ROW_BYTES + ANCHOR_BYTES * head.head.anchor_count as usize
    }

    pub fn anchors_of(&self, signed: &SignedHead) -> Option<&Arc<Anchors>> {
        self.anchors.iter().rfind(|anchors| anchors.root() == signed.head.anchors_root)
    }
}

/// Those without which a run's verdicts cannot be rechecked.
pub fn needed_snapshots<'a>(body: &'a Body, verdicts: &'a Verdicts) -> impl Iterator<Item = SnapshotId> + 'a {
    let judged = body.claims().iter().zip(verdicts);
    judged.filter(|(_, verdict)| **verdict != SNAPSHOT_LOST).map(|(claim, _)| claim.snapshot)
}

/// Padded to [`ROW_BYTES`].
#[derive(Serialize, Deserialize)]
struct Row {
    id: SnapshotId,
    head: SignedHead,
    anchors: Stretch,
}

/// The reading side.
pub struct Heads {
    rows: Cached,
    anchors: Cached,
    count: u64,
    naming: Naming,
}

/// The snapshots that one page needs.
#[derive(Default)]
pub struct Gathered {
    pub snapshots: Snapshots,
    named: HashSet<SnapshotId>,
    roots: HashSet<Hash>,
}

impl Heads {
    pub fn new(files: &Source, segment: &Segment) -> Self {
        Self {
            rows: Cached::new(files, segment.heads_file(), segment.heads_bytes),
            anchors: Cached::new(files, segment.anchors_file(), segment.anchors_bytes),
            count: segment.heads_bytes / ROW_BYTES as u64,
            naming: segment.naming,
        }
    }

    pub fn id(&self, row: u64) -> io::Result<SnapshotId> {
        self.start_of(row)
    }

    fn start_of<T: DeserializeOwned>(&self, row: u64) -> io::Result<T> {
        let bytes = self.rows.read(row.wrapping_sub(1).wrapping_mul(ROW_BYTES as u64), ROW_BYTES)?;
        codec::decode_prefix(&bytes).map(|(start, _)| start).map_err(|_| invalid("snapshots"))
    }

    /// Adds the snapshot that a stored claim names, if it is new, and returns at most how many bytes that takes.
    pub fn gather(&self, named: SnapshotId, to: &mut Gathered) -> io::Result<usize> {
        let Some(row) = to.named.insert(named).then(|| self.find(named)).transpose()?.flatten() else { return Ok(0) };
        let Row { id, head, anchors } = self.start_of(row)?;
        to.snapshots.heads.push((id, head));
        if !to.roots.insert(head.head.anchors_root) {
            return Ok(ROW_BYTES);
        }
        to.snapshots.anchors.push(self.anchors_at(anchors)?);
        Ok(ROW_BYTES + anchors.len)
    }

    fn anchors_at(&self, Stretch { offset, len }: Stretch) -> io::Result<Arc<Anchors>> {
        anchor_file::read(&self.anchors.read(offset, len)?).map(Arc::new).map_err(|_| invalid("anchors"))
    }

    fn find(&self, named: SnapshotId) -> io::Result<Option<u64>> {
        if self.naming.is_by_row() {
            return Ok(Some(named.number));
        }
        let (mut low, mut high) = (1, self.count + 1);
        while low < high {
            let middle = low.midpoint(high);
            match self.id(middle)?.cmp(&named) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(Some(middle)),
                Ordering::Greater => high = middle,
            }
        }
        Ok(None)
    }
}

impl Gathered {
    /// The anchor itself, and those from which any of these snapshots has its disc proved.
    pub fn behind(&self, anchor: &Anchor) -> impl Iterator<Item = KeyStart> {
        let entries = self.snapshots.anchors.iter().filter_map(|anchors| anchors.get(&anchor.key));
        let own = entries.filter(|entry| Anchor::of(entry) == Some(*anchor));
        own.flat_map(KeyStart::behind).chain([KeyStart::of(&anchor.key)])
    }
}

/// The writing side.
#[derive(Default)]
pub struct Rows {
    rows: HashMap<SnapshotId, u64>,
    anchors: HashMap<Hash, Stretch>,
    last_anchors: Option<Last>,
    last: Option<SnapshotId>,
}

impl Rows {
    pub fn read(files: &Files, segment: &Segment) -> io::Result<Self> {
        let (heads, mut rows) = (Heads::new(&files.into(), segment), Self::default());
        (1..=heads.count).try_for_each(|row| heads.start_of(row).map(|row| rows.note(row)))?;
        if let Some(&stretch) = rows.anchors.values().max() {
            rows.last_anchors = Some(Last { stretch, anchors: heads.anchors_at(stretch)? });
        }
        Ok(rows)
    }

    fn note(&mut self, Row { id, head, anchors }: Row) {
        self.rows.insert(id, self.rows.len() as u64 + 1);
        self.anchors.insert(head.head.anchors_root, anchors);
        self.last = Some(id);
    }

    pub fn get(&self, id: &SnapshotId) -> Option<u64> {
        self.rows.get(id).copied()
    }

    pub fn newest(&self) -> Option<SnapshotId> {
        self.rows.keys().copied().max()
    }

    /// Writes those of the snapshots that the segment lacks. Those of a released command have their anchors written
    /// `in_whole`, as other replicas' files may already have them.
    pub fn add(&mut self, files: &Files, segment: &mut Segment, snapshots: &Snapshots, in_whole: bool) {
        for &(id, head) in &snapshots.heads {
            let is_new = if segment.naming.is_by_row() { self.get(&id).is_none() } else { self.last < Some(id) };
            let Some(anchors) = snapshots.anchors_of(&head).filter(|_| is_new) else { continue };
            let anchors = self.anchors.get(&anchors.root()).copied().unwrap_or_else(|| {
                let last = Last::write(self.last_anchors.as_ref().filter(|_| !in_whole), anchors, |bytes| {
                    segment.anchors_bytes += bytes.len() as u64;
                    files.append(&segment.anchors_file(), bytes)
                });
                self.last_anchors.insert(last).stretch
            });
            let row = Row { id, head, anchors };
            let mut bytes = codec::encode(&row);
            bytes.resize(ROW_BYTES, 0);
            segment.heads_bytes += ROW_BYTES as u64;
            files.append(&segment.heads_file(), &bytes);
            self.note(row);
        }
    }
}
