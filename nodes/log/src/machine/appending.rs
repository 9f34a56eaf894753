//! Adding runs to the log.

use alibi_base::Hash;
use alibi_records::receipts::{Context, Day, NotSaved, Record, Run, RunId, Saved, Verdicts};
use alibi_records::snapshot::SnapshotId;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::{Log, State};
use crate::calls::Stored;
use crate::store::{Naming, Segment, Snapshots, needed_snapshots};

/// Runs that the leader has checked and judged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Append {
    pub day: Day,
    /// Those that the open segment lacked when the leader looked.
    pub contexts: Vec<Context>,
    pub runs: Vec<(Run, Verdicts)>,
}

/// What becomes of a run that is appended.
enum Place {
    /// The next leaf, under the context of this number.
    New { context: u32 },
    /// It was saved before, with these. Another leader may judge otherwise, if the directory has lost a snapshot.
    Retry(Verdicts),
}

impl Log {
    /// `snapshots` are those that the open segment lacked when the leader looked. Releases before 0.4 kept none.
    /// Those up to 0.8 gave no time, and so no stamp.
    pub(super) fn append(
        &mut self,
        Append { day, contexts, runs }: Append,
        snapshots: Option<Snapshots>,
        anchors_in_whole: bool,
        now: Option<u64>,
    ) -> Vec<Result<Saved, NotSaved>> {
        let naming = if snapshots.is_some() { Naming::ByRow } else { Naming::Lacking };
        if !self.takes(day, naming, now.is_some()) {
            self.seal();
        }
        let ids: Vec<RunId> = runs.iter().map(|(run, _)| run.id()).collect();
        let places = self.place(&runs, &ids, contexts, snapshots.as_ref());
        if places.iter().any(|place| matches!(place, Ok(Place::New { .. }))) {
            let stamp = now.filter(|_| !self.state.open).map(|now| self.stamp(now)).unwrap_or_default();
            let State { tree, segments, open, .. } = &mut self.state;
            if !std::mem::replace(open, true) {
                segments.push(Segment { naming, stamp, ..Segment::new(tree.size(), day) });
            }
            let segment = segments.last_mut().expect("a segment is open");
            self.writer.rows.add(&self.files, segment, &snapshots.unwrap_or_default(), anchors_in_whole);
        }
        let mut answers = Vec::with_capacity(runs.len());
        for (((run, verdicts), id), place) in runs.into_iter().zip(ids).zip(places) {
            let verdicts = place.map(|place| match place {
                Place::New { context } => self.store(Record { day, run, verdicts }, context),
                Place::Retry(saved) => saved,
            });
            answers.push(verdicts.map(|verdicts| Saved::committed(id, verdicts).on(day)));
        }
        if let Some(segment) = self.state.segments.last_mut() {
            self.writer.flush(&self.files, segment);
        }
        answers
    }

    /// Nearly every look-up here misses the processor's caches. In loops with no hashing between them, they overlap.
    fn place(
        &mut self,
        runs: &[(Run, Verdicts)],
        ids: &[RunId],
        contexts: Vec<Context>,
        snapshots: Option<&Snapshots>,
    ) -> Vec<Result<Place, NotSaved>> {
        let mut offered: HashMap<Hash, Context> = contexts.into_iter().map(|it| (it.hash(), it)).collect();
        let brought: Option<HashSet<_>> = snapshots.map(|it| it.heads.iter().map(|(id, _)| *id).collect());
        let numbers: Vec<_> = runs.iter().map(|(run, _)| self.writer.number(&run.context)).collect();
        let mut leaf = self.state.tree.size();
        let place = |(((run, verdicts), number), id): ((&(Run, Verdicts), Option<u32>), &RunId)| {
            if let Some(saved) = self.recent.find(id, run) {
                self.state.totals.retries += 1;
                return Ok(Place::Retry(saved));
            }
            // Either is missing only if a segment began after the leader looked, or the command had no room for it.
            let is_held =
                |id| brought.as_ref().is_none_or(|it| self.writer.rows.get(&id).is_some() || it.contains(&id));
            if !needed_snapshots(&run.body, verdicts).all(is_held) {
                return Err(NotSaved::NeedContext);
            }
            let context = match number.or_else(|| self.writer.number(&run.context)) {
                Some(number) => number,
                None => {
                    self.writer.add_context(offered.remove(&run.context).ok_or(NotSaved::NeedContext)?, run.context)
                }
            };
            self.recent.insert(leaf, *id, verdicts);
            leaf += 1;
            Ok(Place::New { context })
        };
        runs.iter().zip(numbers).zip(ids).map(place).collect()
    }

    pub(super) fn push_leaf(&mut self, leaf: Hash) {
        let cut = self.state.cut();
        self.state.later.offers.note_leaf(self.state.tree.size(), leaf);
        self.state.tree.push(&self.files, cut, leaf);
    }

    fn store(&mut self, record: Record, context: u32) -> Verdicts {
        self.push_leaf(record.leaf());
        let State { segments, totals, .. } = &mut self.state;
        totals.count(&record);
        let mut stored = Stored::new(record, context);
        self.writer.push(segments.last_mut().expect("a segment is open"), &mut stored);
        stored.verdicts
    }

    /// Whether there is an open segment with room for records of this day and kind.
    fn takes(&self, day: Day, naming: Naming, is_stamped: bool) -> bool {
        self.state.segments.last().filter(|_| self.state.open).is_some_and(|open| {
            (open.day, open.naming, open.stamp.time > 0) == (day, naming, is_stamped)
                && open.runs_bytes < self.limits.runs_bytes
                && open.parts_bytes.max(open.heads_bytes) < self.limits.parts_bytes
        })
    }

    pub(super) fn seal(&mut self) {
        let cut = self.state.cut();
        self.state.tree.pad(&self.files, cut);
        self.state.filed = self.state.filed_so_far();
        self.state.open = false;
        self.writer.begin_next();
    }

    /// Whether a record of this day could refer to this context without bringing it.
    pub fn has_context(&self, day: Day, context: &Hash) -> bool {
        self.takes(day, Naming::ByRow, true) && self.writer.number(context).is_some()
    }

    /// The same for a snapshot.
    pub fn has_snapshot(&self, day: Day, id: &SnapshotId) -> bool {
        self.takes(day, Naming::ByRow, true) && self.writer.rows.get(id).is_some()
    }
}
