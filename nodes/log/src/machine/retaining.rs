//! The operator's orders: holds, and pruning.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, PublicKey};
use alibi_records::receipts::Day;

use super::{Branch, Log, Outcome, State};
use crate::calls::{Doomed, Refusal};
use crate::keeping::foreign_to;
use crate::store::{Contents, Dictionaries, Naming, Segment, with_eve};
use crate::{Filter, FirstOrders, Hold, Pruned, Pruning};

impl State {
    fn all_holds(&self) -> BTreeMap<String, Hold> {
        let (filters, versions) = (&self.holds, &self.hold_versions);
        let hold =
            |name| Hold { version: versions.get(name).copied().unwrap_or(0), filter: filters.get(name).cloned() };
        filters.keys().chain(versions.keys()).map(|name| (name.clone(), hold(name))).collect()
    }
}

impl Log {
    /// With those that were released.
    pub fn holds(&self) -> BTreeMap<String, Hold> {
        self.state.all_holds()
    }

    /// The same for a saved state.
    pub fn holds_in(saved: &[u8]) -> io::Result<BTreeMap<String, Hold>> {
        Ok(State::decode(saved)?.all_holds())
    }

    pub fn standing_holds(&self) -> Vec<Filter> {
        self.state.holds.values().cloned().collect()
    }

    /// The day and first leaf of each segment that is left from before that day.
    pub fn kept_before(&self, before: Day) -> BTreeSet<(Day, u64)> {
        let kept = self.state.segments.iter().filter(|segment| segment.pruned.is_none() && segment.day < before);
        kept.map(|segment| (segment.day, segment.leaves.start)).collect()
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

    pub(super) fn set_filter(&mut self, name: String, filter: Option<Filter>) {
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
                let holds = self.standing_holds();
                Arc::make_mut(&mut self.state.spared).note(&self.state.segments[number], holds);
                self.delete(number, operator, today)?
            }
            _ => return Ok(Outcome::Refused(Refusal::Changed)),
        }
        Ok(Outcome::Done)
    }

    pub fn prunings(&self, shard: u16) -> Vec<Pruning> {
        let saved_again =
            self.state.segments.iter().filter(|it| it.naming == Naming::SavedAgain && it.pruned.is_none());
        let saved_again = BTreeSet::from_iter(saved_again.map(|segment| segment.day));
        let pruning = |record: Pruned| {
            // Some of that segment's receipts may live on there, so it vouches for no copy that has them.
            if saved_again.contains(&record.day) {
                return Pruning { record, forked: true, branches: BTreeSet::new() };
            }
            let day = Filter { from: Some(record.day), to: Some(record.day), ..Filter::default() };
            let forked = self.losses().any(|loss| loss.touches(&day));
            Pruning { record, forked, branches: self.branches().filter(|_| forked).collect() }
        };
        self.state.segments.iter().filter_map(|segment| segment.pruning(shard)).map(pruning).collect()
    }

    /// The number of the segment that was deleted there, if this copy has it.
    pub fn still_has(&self, gone: &Pruned) -> Option<usize> {
        // After an earlier restore, later days' records may have taken those leaves.
        self.kept_segment(gone.leaves.start).filter(|&number| self.state.segments[number].day == gone.day)
    }

    /// Whether this copy knows which holds the pruning spared, and this is none of them.
    pub fn has_pruned_without(&self, gone: &Pruned, hold: &Filter) -> bool {
        let is_it =
            |segment: &Segment| (segment.day, &(segment.leaves.start..segment.end())) == (gone.day, &gone.leaves);
        let State { segments, spared, .. } = &self.state;
        segments.iter().any(|segment| is_it(segment) && spared.has_noted(segment) && !spared.had_none(segment, hold))
    }

    pub(super) fn prune_again(&mut self, gone: &Pruned) -> io::Result<()> {
        self.still_has(gone).map_or(Ok(()), |number| self.delete_again(number, gone))
    }

    /// The same, if this copy's segment has no receipt but those that were deleted.
    pub(super) fn prune_shared(&mut self, gone: &Pruned, branches: &[Branch]) -> io::Result<()> {
        let is_shared = |number: usize| self.state.segments[number].leaves.end <= self.shared_leaves(branches);
        if self.still_has(gone).is_some_and(is_shared) { self.prune_again(gone) } else { Ok(()) }
    }

    /// Where among its segments that one would be, if no other has any of its leaves.
    pub fn room_for(&self, gone: &Pruned) -> Option<usize> {
        let number = self.state.segments.partition_point(|segment| segment.end() <= gone.leaves.start);
        self.state.segments.get(number).is_none_or(|next| gone.leaves.end <= next.leaves.start).then_some(number)
    }

    /// No later receipt then takes the leaves that the pruning names, and the stores are swept of that segment.
    pub(super) fn prune_absent(&mut self, gone: Pruned) {
        let Some(number) = self.room_for(&gone) else { return };
        let Pruned { leaves, day, receipts, ordered_by, ordered_on, .. } = gone;
        let segment =
            Segment { leaves, day, receipts, pruned: Some((ordered_by, ordered_on).into()), ..Segment::default() };
        if number < self.state.segments.len() {
            self.state.segments.insert(number, segment);
        } else {
            self.push_sealed(segment, &[]);
        }
    }

    /// Carries out the orders that a restore by a release up to 0.7 has logged.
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
        let holds = self.standing_holds();
        if self.state.is_on_disk(segment) && holds.iter().any(|hold| with_eve(hold).takes_day(segment.day)) {
            let holds = foreign_to(&self.source(), segment, holds)?;
            Arc::make_mut(&mut self.state.spared).note(segment, holds);
        }
        self.delete(number, gone.ordered_by, gone.ordered_on)
    }

    pub(super) fn delete(&mut self, number: usize, operator: PublicKey, today: Day) -> io::Result<()> {
        if number + 1 == self.state.segments.len() {
            self.seal();
        }
        let segment = &mut self.state.segments[number];
        segment.pruned = Some(Box::new((operator, today)));
        let contents = Contents::Segment(segment.clone());
        self.state.catalogue.iter_mut().for_each(|catalogue| Arc::make_mut(catalogue).prune(contents.id()));
        self.remove_files(&contents)
    }

    /// As those releases' commands judged it. One that was dropped counts as held by any hold on its day.
    pub(super) fn is_held(&self, segment: &Segment) -> io::Result<bool> {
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
