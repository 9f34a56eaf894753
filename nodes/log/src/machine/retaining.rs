//! The operator's orders: holds, and pruning.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, PublicKey};
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::{Branch, Log, Outcome};
use crate::calls::{Doomed, Refusal};
use crate::keeping::{foreign_to, older};
use crate::store::{Contents, Dictionaries, Segment, with_eve};
use crate::{Filter, FirstOrders, Hold, Pruned, Pruning};

const MOST_FIRST_HOLDS: usize = 200;

/// An order in the write-ahead log of a release before 0.6. It must do here just what it did there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FirstRetain {
    Look,
    Hold { name: String, filter: Filter },
    Release { name: String },
    PruneOne { before: Day },
}

impl Log {
    /// With those that were released.
    pub fn holds(&self) -> BTreeMap<String, Hold> {
        let (filters, versions) = (&self.state.holds, &self.state.hold_versions);
        let hold =
            |name| Hold { version: versions.get(name).copied().unwrap_or(0), filter: filters.get(name).cloned() };
        filters.keys().chain(versions.keys()).map(|name| (name.clone(), hold(name))).collect()
    }

    /// Changes whenever a hold does.
    pub fn holds_mark(&self) -> Hash {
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

    fn set_filter(&mut self, name: String, filter: Option<Filter>) {
        match filter {
            Some(filter) => self.state.holds.insert(name, filter),
            None => self.state.holds.remove(&name),
        };
    }

    pub(super) fn prune(&mut self, doomed: &Doomed, operator: PublicKey, today: Day) -> io::Result<Outcome> {
        let same = |segment: &Segment| (&segment.leaves, segment.day) == (&doomed.leaves, doomed.day);
        match self.state.segments.iter().position(same) {
            Some(number) if self.state.segments[number].pruned.is_some() => {}
            Some(number) if self.holds_mark() == doomed.holds => {
                let holds = self.state.holds.values().cloned().collect();
                Arc::make_mut(&mut self.state.spared).note(&self.state.segments[number], holds);
                self.delete(number, operator, today)?
            }
            _ => return Ok(Outcome::Refused(Refusal::Changed)),
        }
        Ok(Outcome::Done)
    }

    pub(super) fn first_retain(&mut self, order: FirstRetain, operator: PublicKey, today: Day) -> io::Result<()> {
        let holds = &self.state.holds;
        match order {
            FirstRetain::Hold { name, filter } if holds.len() < MOST_FIRST_HOLDS || holds.contains_key(&name) => {
                self.set_filter(name, Some(filter))
            }
            FirstRetain::Release { name } => self.set_filter(name, None),
            FirstRetain::PruneOne { before } if before.0.saturating_sub(1) <= today.0 => {
                let segments = self.state.segments.clone();
                for segment in older(&segments, before, today) {
                    if let (Some(number), false) = (self.kept_segment(segment.leaves.start), self.is_held(segment)?) {
                        return self.delete(number, operator, today);
                    }
                }
            }
            FirstRetain::Look | FirstRetain::Hold { .. } | FirstRetain::PruneOne { .. } => {}
        }
        Ok(())
    }

    pub fn prunings(&self, shard: u16) -> Vec<Pruning> {
        let pruning = |record: Pruned| {
            let day = Filter { from: Some(record.day), to: Some(record.day), ..Filter::default() };
            let forked = self.losses().any(|loss| loss.touches(&day));
            Pruning { record, forked, branches: self.branches().filter(|_| forked).collect() }
        };
        self.state.segments.iter().filter_map(|segment| segment.pruning(shard)).map(pruning).collect()
    }

    /// The number of the segment that was deleted there, if this copy has it.
    fn still_has(&self, gone: &Pruned) -> Option<usize> {
        // After an earlier restore, later days' records may have taken those leaves.
        self.kept_segment(gone.leaves.start).filter(|&number| self.state.segments[number].day == gone.day)
    }

    pub(super) fn prune_again(&mut self, gone: &Pruned) -> io::Result<()> {
        self.still_has(gone).map_or(Ok(()), |number| self.delete_again(number, gone))
    }

    /// The same, if this copy's segment has no receipt but those that were deleted.
    pub(super) fn prune_shared(&mut self, gone: &Pruned, branches: &[Branch]) -> io::Result<()> {
        let is_shared = |number: usize| self.shares(self.state.segments[number].leaves.end, branches);
        if self.still_has(gone).is_some_and(is_shared) { self.prune_again(gone) } else { Ok(()) }
    }

    /// Carries out again what was ordered after this copy of the shard was made.
    pub(super) fn repeat(&mut self, FirstOrders { holds, pruned }: FirstOrders) -> io::Result<()> {
        holds.into_iter().for_each(|(name, filter)| self.set_filter(name, filter));
        for gone in pruned {
            if let Some(number) = self.still_has(&gone)
                && !self.is_held(&self.state.segments[number])?
            {
                self.delete_again(number, &gone)?;
            }
        }
        Ok(())
    }

    /// The holds may be later than the pruning, so the segment itself has to show which of them it has nothing of.
    /// For one that was dropped, the restore has said that.
    fn delete_again(&mut self, number: usize, gone: &Pruned) -> io::Result<()> {
        let segment = &self.state.segments[number];
        let holds = Vec::from_iter(self.state.holds.values().cloned());
        if self.state.is_on_disk(segment) && holds.iter().any(|hold| with_eve(hold).takes_day(segment.day)) {
            let holds = foreign_to(&self.source(), segment, holds)?;
            Arc::make_mut(&mut self.state.spared).note(segment, holds);
        }
        self.delete(number, gone.ordered_by, gone.ordered_on)
    }

    fn delete(&mut self, number: usize, operator: PublicKey, today: Day) -> io::Result<()> {
        if number + 1 == self.state.segments.len() {
            self.seal();
        }
        let segment = &mut self.state.segments[number];
        segment.pruned = Some(Box::new((operator, today)));
        let contents = Contents::Segment(segment.clone());
        self.state.catalogue.iter_mut().for_each(|catalogue| Arc::make_mut(catalogue).prune(contents.id()));
        self.remove_files(&contents)
    }

    /// One that was dropped counts as held by any hold on its day.
    fn is_held(&self, segment: &Segment) -> io::Result<bool> {
        let mut holds = self.state.holds.values().filter(|hold| hold.takes_day(segment.day)).peekable();
        if holds.peek().is_none() {
            return Ok(false);
        }
        if !self.state.is_on_disk(segment) {
            return Ok(true);
        }
        let dictionary = Dictionaries::default().get(&self.files, segment)?;
        Ok(holds.any(|hold| dictionary.taken(hold).contains(&true)))
    }
}
