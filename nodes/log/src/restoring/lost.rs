//! Giving a copy the records of an archived segment.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, codec};
use alibi_records::receipts::{Context, Record};
use alibi_records::snapshot::SnapshotId;
use alibi_replica::{MAX_COMMAND, Machine};

use crate::calls::Cursor;
use crate::machine::{Adoption, Append, Archival, Command, Log};
use crate::store::{
    Contents, Object, Segment, Snapshot, Snapshots, Source, TILE_LEAVES, View, needed_snapshots, tile_root,
};
use crate::{Filter, Totals};

const RUNS_A_COMMAND: usize = 20_000;

/// What a copy lacks of one segment.
#[derive(Default)]
pub struct Lost {
    pub segment: Segment,
    /// Each with the number of its context.
    runs: Vec<(u32, Record)>,
    contexts: BTreeMap<u32, Context>,
    snapshots: BTreeMap<SnapshotId, Snapshot>,
}

impl Lost {
    /// Its records from this leaf on, unless some cannot be read.
    pub fn read((files, segment): (Source, Segment), from: u64) -> Option<Self> {
        let view = View::new(files, vec![segment.clone()], Arc::default(), Arc::default());
        let (mut lost, mut cursor) = (Self::default(), Cursor { leaf: segment.leaves.start, contexts_from: 0 });
        while cursor.leaf < segment.leaves.end {
            let page = view
                .records(&segment, &Filter::default(), segment.leaves.end, cursor, &mut Default::default())
                .ok()??;
            lost.contexts.extend(page.contexts);
            for (id, head) in &page.snapshots.heads {
                lost.snapshots.insert(*id, (*head, page.snapshots.anchors_of(head)?.clone()));
            }
            for (_, stored) in page.records.into_iter().filter(|(leaf, _)| *leaf >= from) {
                let context = lost.contexts.get(&stored.context)?.hash();
                lost.runs.push((stored.context, stored.into_record(segment.day, context)));
            }
            cursor = page.next;
        }
        Some(Self { segment, ..lost })
    }

    pub fn receipts(&self) -> u64 {
        self.runs.iter().map(|(_, record)| record.verdicts.len() as u64).sum()
    }

    pub fn records(&self) -> usize {
        self.runs.len()
    }

    pub fn retain(&mut self, keep: impl Fn(&Context, &Record) -> bool) {
        self.runs.retain(|(context, record)| keep(&self.contexts[context], record));
    }

    pub fn last_snapshot(&self) -> u64 {
        self.snapshots.keys().map(|id| id.number).max().unwrap_or(0)
    }

    pub fn leaves(&self) -> Vec<Hash> {
        self.runs.iter().map(|(_, record)| record.leaf()).collect()
    }

    /// For a segment that was read whole from this object.
    pub fn adoption(&self, named: &Object) -> Adoption {
        let object = Object { contents: Contents::Segment(self.segment.clone()), hash: named.hash };
        let (tiles, mut totals) =
            (self.leaves().chunks(TILE_LEAVES as usize).map(|it| tile_root(it.into())).collect(), Totals::default());
        self.runs.iter().for_each(|(_, record)| totals.count(record));
        let (attempts, mut met) = (self.contexts.values().filter_map(|it| it.session.attempt()), BTreeSet::new());
        Adoption { object, tiles, totals, attempts: attempts.filter(|(_, session)| met.insert(*session)).collect() }
    }

    /// Adds them to the copy, as the end of a segment, and the commands that did that to `done`.
    pub fn save(&self, copy: &mut Log, done: &mut Vec<Command>) -> io::Result<()> {
        // A segment is cut once a command has filled it, so the last must not be a small one.
        self.runs.rchunks(RUNS_A_COMMAND).rev().try_for_each(|runs| self.save_some(runs, copy, done))?;
        let Some(open) = copy.open_segment() else { return Ok(()) };
        let seal = Command::Archive(Archival::Seal(open.leaves.start));
        copy.apply(seal.clone()).map(|_| done.push(seal))
    }

    fn save_some(&self, runs: &[(u32, Record)], copy: &mut Log, done: &mut Vec<Command>) -> io::Result<()> {
        let (day, mut snapshots) = (self.segment.day, Snapshots::default());
        let named = runs.iter().flat_map(|(_, record)| needed_snapshots(&record.run.body, &record.verdicts));
        for id in BTreeSet::from_iter(named).into_iter().filter(|id| !copy.has_snapshot(day, id)) {
            self.snapshots.get(&id).into_iter().for_each(|snapshot| _ = snapshots.push(id, snapshot.clone()));
        }
        let lacking = runs.iter().filter(|(_, record)| !copy.has_context(day, &record.run.context));
        let contexts = BTreeSet::from_iter(lacking.map(|(number, _)| number));
        let contexts = contexts.into_iter().map(|number| self.contexts[number].clone()).collect();
        let judged = runs.iter().map(|(_, record)| (record.run.clone(), record.verdicts.clone())).collect();
        let command = Command::Append(Append { day, contexts, runs: judged }, snapshots);
        if runs.len() > 1 && codec::encode(&command).len() > MAX_COMMAND {
            return runs.chunks(runs.len().div_ceil(2)).try_for_each(|half| self.save_some(half, copy, done));
        }
        copy.apply(command.clone()).map(|_| done.push(command))
    }
}
