//! Giving a copy the segments that its shard went on to archive.
//!
//! Their records are saved again in their order, which gives the tree that the shard had. The witnesses' spans then show
//! which days are whole, as they do for any copy.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use alibi_base::codec;
use alibi_records::receipts::{Context, Day, Record};
use alibi_records::snapshot::SnapshotId;
use alibi_replica::{MAX_COMMAND, Machine};

use crate::Filter;
use crate::calls::Cursor;
use crate::machine::{Append, Archival, Command, Log};
use crate::store::{Archive, Contents, Key, Object, Segment, Snapshot, Snapshots, Source, View, needed_snapshots};

/// The replicas hold all of it in memory as they start.
const MOST_BYTES: u64 = 1 << 30;
const RUNS_A_COMMAND: usize = 20_000;

#[derive(Default)]
pub struct TakenBack {
    pub(crate) commands: Vec<Command>,
    pub receipts: u64,
    /// Whether some store has shown anything of this shard.
    pub saw_a_store: bool,
    /// How many later segments are left: after one that is missing, pruned or unreadable, or past the most that is taken.
    pub left: usize,
}

/// Takes nothing of the days up to the last that was pruned. The archive's first `live` stores are the shard's own.
pub fn take_back(
    copy: &mut Log,
    archive: &Arc<Archive>,
    live: usize,
    key: Key,
    pruned: Option<Day>,
) -> io::Result<TakenBack> {
    let stocks = archive.at_each(&Vec::from_iter(0..archive.stores.len()), |store, _| archive.stock(store, key.folder));
    let saw_a_store = stocks[..live].iter().flatten().any(|stock| !stock.is_empty());
    let mut found = BTreeMap::new();
    for object in stocks.iter().flatten().flatten().filter_map(|(path, _)| Object::of_path(path)) {
        if let Contents::Segment(Segment { leaves, day, .. }) = &object.contents
            && Some(*day) > pruned
        {
            found.insert((leaves.start, leaves.end, *day, object.hash), object);
        }
    }
    let (mut taken, mut bytes) = (TakenBack { saw_a_store, ..TakenBack::default() }, 0);
    let mut had = copy.tree().size;
    let mut next = copy.open_segment().map_or(had, |open| open.leaves.start);
    while bytes < MOST_BYTES {
        let follows = found.iter().rev().filter(|((start, end, ..), _)| *start == next && *end >= had.max(next + 1));
        let read = |(_, object)| Lost::read(Source::of_stray(copy.files(), archive, key, object).ok()?, had);
        let Some(lost) = follows.filter_map(read).next() else { break };
        // A segment is cut once a command has filled it, so the last must not be a small one.
        for runs in lost.runs.rchunks(RUNS_A_COMMAND).rev() {
            lost.save(runs, copy, &mut taken.commands)?;
        }
        if let Some(open) = copy.open_segment() {
            let seal = Command::Archive(Archival::Seal(open.leaves.start));
            copy.apply(seal.clone()).map(|_| taken.commands.push(seal))?;
        }
        taken.receipts += lost.runs.iter().map(|(_, record)| record.verdicts.len() as u64).sum::<u64>();
        (had, next, bytes) = (lost.segment.end(), lost.segment.end(), bytes + lost.segment.bytes());
    }
    Ok(TakenBack { left: found.keys().filter(|(_, end, ..)| *end > had).count(), ..taken })
}

/// What a copy lacks of one segment.
#[derive(Default)]
struct Lost {
    segment: Segment,
    /// Each with the number of its context.
    runs: Vec<(u32, Record)>,
    contexts: BTreeMap<u32, Context>,
    snapshots: BTreeMap<SnapshotId, Snapshot>,
}

impl Lost {
    /// Its records from this leaf on, unless some cannot be read.
    fn read((files, segment): (Source, Segment), from: u64) -> Option<Self> {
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

    fn save(&self, runs: &[(u32, Record)], copy: &mut Log, done: &mut Vec<Command>) -> io::Result<()> {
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
            return runs.chunks(runs.len().div_ceil(2)).try_for_each(|half| self.save(half, copy, done));
        }
        copy.apply(command.clone()).map(|_| done.push(command))
    }
}
