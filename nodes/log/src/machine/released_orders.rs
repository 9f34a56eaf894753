//! The holds, prunes and restores in the write-ahead log of a release up to 0.8. Each must do here just what it did there.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use alibi_base::{Hash, PublicKey};
use alibi_records::receipts::{Attempt, Day};
use serde::{Deserialize, Serialize};

use super::{Command, Log, State};
use crate::keeping::holding::foreign_to;
use crate::released::{Branch, FirstOrders, Hold, Legacy, Orders, Pruning};
use crate::store::{Contents, Custody, Dictionaries, Entry, Naming, Object, Segment, items, with_eve};
use crate::{Filter, Loss, Pruned, Totals};

/// A segment that may be deleted for as long as it and the holds are as they were.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Doomed {
    pub leaves: Range<u64>,
    pub day: Day,
    pub holds: Hash,
}

/// A later segment that a restore found in the archive.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TakenBack {
    object: Object,
    tiles: Vec<Hash>,
    totals: Totals,
    attempts: Vec<Attempt>,
}

/// Each stretch of the log between two losses had a name.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    name: Option<u64>,
    /// The copies that it was restored from.
    sources: Vec<Branch>,
}

impl Log {
    /// All that the conversion to the ledger needs.
    pub fn legacy(&self, shard: u16) -> Legacy {
        let segments = self.state.segments.iter().filter(|segment| segment.stamp.time == 0);
        let saved_again = segments.clone().filter(|it| it.naming == Naming::SavedAgain && it.pruned.is_none());
        let saved_again = BTreeSet::from_iter(saved_again.map(|segment| segment.day));
        let has_loss = |day| {
            self.losses().any(|loss| loss.touches(&Filter { from: Some(day), to: Some(day), ..Filter::default() }))
        };
        let pruning = |record: Pruned| {
            // Some of a segment's receipts may live on in one that was saved again, so that vouches for no copy.
            let (lives_on, is_lost) = (saved_again.contains(&record.day), has_loss(record.day));
            let branches = self.branches().filter(|_| is_lost && !lives_on).collect();
            Pruning { record, forked: lives_on || is_lost, branches }
        };
        let pruned = segments.clone().filter_map(|segment| segment.pruning(shard)).map(pruning).collect();
        let (view, forked) =
            (self.view(Arc::default()), segments.clone().filter(|it| it.pruned.is_none() && has_loss(it.day)));
        Legacy {
            last_tiles: forked.filter_map(|it| Some(((it.day, it.leaves.start), view.last_tile(it)?))).collect(),
            shard,
            orders: Orders { holds: self.released_holds(), pruned },
            segments: segments.cloned().collect(),
            spared: (*self.state.spared).clone(),
            strays_pruned_before: self.catalogue().and_then(|catalogue| catalogue.strays_pruned_before),
        }
    }

    /// For a copy that such a release left. On a day with a loss, no entry of the ledger can say which history's segment
    /// was deleted. The operator's folder can, so these delete each of the copy's that is sure to be the same.
    pub(crate) fn released_deletions(&self, orders: &Orders, shard: u16) -> Vec<Command> {
        let is_unstamped = |gone| self.still_has(gone).is_some_and(|it| self.state.segments[it].stamp.time == 0);
        let forked =
            orders.pruned.iter().filter(|it| it.forked && it.record.shard == shard && is_unstamped(&it.record));
        let delete = |it: &Pruning| Command::PruneShared(it.record.clone(), it.branches.iter().copied().collect());
        forked.filter(|_| !self.state.later.is_converted).map(delete).collect()
    }

    fn released_holds(&self) -> BTreeMap<String, Hold> {
        let State { holds: filters, hold_versions: versions, .. } = &self.state;
        let hold =
            |name| Hold { version: versions.get(name).copied().unwrap_or(0), filter: filters.get(name).cloned() };
        filters.keys().chain(versions.keys()).map(|name| (name.clone(), hold(name))).collect()
    }

    pub(super) fn hold_changes(&self) -> u64 {
        Hold::changes(self.state.hold_versions.values())
    }

    pub(super) fn holds_mark(&self) -> Hash {
        Hash::of("alibi holds", &(&self.state.holds, &self.state.hold_versions))
    }

    /// A hold with no version gives way to any, since the operator's word on it is the later.
    pub(super) fn hold(&mut self, name: String, Hold { version, filter }: Hold) {
        let own = self.state.hold_versions.entry(name.clone()).or_default();
        if version > *own || *own == 0 {
            *own = version;
            self.set_filter(name, filter);
        }
    }

    /// Holds everything if a head had more changes to the holds, and returns whether it had.
    pub(super) fn stand_in_for(&mut self, hold_changes: u64) -> bool {
        let stand_in = Hold::stand_in(&self.released_holds(), hold_changes.saturating_sub(self.hold_changes()));
        stand_in.map(|(name, hold)| self.hold(name, hold)).is_some()
    }

    pub(super) fn set_filter(&mut self, name: String, filter: Option<Filter>) {
        match filter {
            Some(filter) => self.state.holds.insert(name, filter),
            None => self.state.holds.remove(&name),
        };
    }

    pub(super) fn prune(&mut self, doomed: &Doomed, ordered: (PublicKey, Day)) -> io::Result<()> {
        let same = |it: &Segment| (&it.leaves, it.day) == (&doomed.leaves, doomed.day) && it.pruned.is_none();
        let number = self.state.segments.iter().position(same).filter(|_| self.holds_mark() == doomed.holds);
        let Some(number) = number else { return Ok(()) };
        let holds = self.state.holds.values().cloned().collect();
        Arc::make_mut(&mut self.state.spared).note(&self.state.segments[number], holds);
        self.delete(number, ordered)
    }

    /// After an earlier restore, later days' records may have taken those leaves.
    fn still_has(&self, gone: &Pruned) -> Option<usize> {
        self.kept_segment(gone.leaves.start).filter(|&number| self.state.segments[number].day == gone.day)
    }

    pub(super) fn prune_again(&mut self, gone: &Pruned) -> io::Result<()> {
        let Some(number) = self.still_has(gone) else { return Ok(()) };
        let (segment, holds) = (&self.state.segments[number], Vec::from_iter(self.state.holds.values().cloned()));
        if self.state.is_on_disk(segment) && holds.iter().any(|hold| with_eve(hold).takes_day(segment.day)) {
            let holds = foreign_to(&self.source(), segment, None, holds)?;
            Arc::make_mut(&mut self.state.spared).note(segment, holds);
        }
        self.delete(number, (gone.ordered_by, gone.ordered_on))
    }

    /// The same, if the log that was pruned had had these `branches`, and so all of this copy's segment.
    pub(super) fn prune_shared(&mut self, gone: &Pruned, branches: &[Branch]) -> io::Result<()> {
        let shared = |own: Branch| {
            branches.iter().filter(move |it| it.name == own.name).map(move |it| it.leaves.min(own.leaves))
        };
        let shared = self.branches().flat_map(shared).max().unwrap_or(0);
        let is_shared = self.still_has(gone).is_some_and(|number| self.state.segments[number].leaves.end <= shared);
        if is_shared { self.prune_again(gone) } else { Ok(()) }
    }

    /// For a segment that the copy never had, if no other has any of its leaves.
    pub(super) fn prune_absent(&mut self, Pruned { leaves, day, receipts, ordered_by, ordered_on, .. }: Pruned) {
        let number = self.state.segments.partition_point(|segment| segment.end() <= leaves.start);
        let segment =
            Segment { leaves, day, receipts, pruned: Some((ordered_by, ordered_on).into()), ..Segment::default() };
        match self.state.segments.get(number) {
            Some(next) if segment.leaves.end <= next.leaves.start => self.state.segments.insert(number, segment),
            Some(_) => {}
            None => self.push_sealed(segment, &[]),
        }
    }

    pub(super) fn restored(&mut self, FirstOrders { holds, pruned }: FirstOrders, today: Day) -> io::Result<()> {
        // A batch that was under way at midnight may be filed under the day before the one noted.
        let eve = self.state.date.map(|date| Day(date.0.saturating_sub(1)));
        let from = self.state.segments.last().map(|last| last.day).max(eve).map(|day| day.min(today));
        self.fork(true);
        self.state.has_gone_back = false;
        self.state.losses.push(Loss { from, to: today });
        holds.into_iter().for_each(|(name, filter)| self.set_filter(name, filter));
        for gone in pruned {
            if let Some(number) = self.still_has(&gone)
                && !self.is_held(&self.state.segments[number])?
            {
                self.prune_again(&gone)?;
            }
        }
        Ok(())
    }

    /// One whose files were brought is archived and dropped as any other is.
    pub(super) fn take_back(&mut self, TakenBack { object, tiles, totals, attempts }: TakenBack) -> io::Result<()> {
        let Contents::Segment(segment) = object.contents.clone() else { return Ok(()) };
        let (start, size) = (segment.leaves.start, self.state.tree.size());
        let is_brought = self.files.len(&segment.runs_file()) > 0;
        let Some(entries) = self.entries().filter(|_| start >= size) else { return Ok(()) };
        entries.extend((!is_brought).then(|| (object.contents.id(), Entry { object, custody: Custody::Dropped })));
        self.state.totals.add(totals);
        attempts.into_iter().for_each(|attempt| items::note(&self.files, attempt, start));
        self.push_sealed(segment.clone(), &tiles);
        if is_brought { self.recent.add(&self.files, &segment) } else { Ok(()) }
    }

    /// All that this log is sure to have had.
    fn branches(&self) -> impl Iterator<Item = Branch> {
        self.state.lineage.sources.iter().copied().chain(self.name().map(|name| Branch { name, leaves: u64::MAX }))
    }

    /// A log that had lost nothing needed none drawn.
    fn name(&self) -> Option<u64> {
        if self.losses().next().is_none() { Some(0) } else { self.state.lineage.name }
    }

    pub(super) fn take_name(&mut self, name: u64) {
        self.state.lineage.name = self.name().or(Some(name));
    }

    /// Before a loss is noted. That can make a stray of a segment which the earlier prunes had kept.
    pub(super) fn fork(&mut self, begins_here: bool) {
        let source = self.name().filter(|_| begins_here).map(|name| Branch { name, leaves: self.state.tree.size() });
        self.state.lineage.sources.extend(source);
        self.state.lineage.name = None;
        self.state.catalogue.iter_mut().for_each(|catalogue| Arc::make_mut(catalogue).strays_pruned_before = None);
    }

    /// One that was dropped counts as held by any hold on its day.
    pub(super) fn is_held(&self, segment: &Segment) -> io::Result<bool> {
        let mut holds = self.state.holds.values().filter(|hold| hold.takes_day(segment.day)).peekable();
        if holds.peek().is_none() {
            return Ok(false);
        }
        if !self.state.is_on_disk(segment) {
            return Ok(true);
        }
        let dictionary = Dictionaries::default().get(&self.files, segment)?;
        Ok(holds.any(|hold| {
            let hold = hold.matcher();
            dictionary.sessions().any(|session| hold.takes_session(session))
        }))
    }
}
