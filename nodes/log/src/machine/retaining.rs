//! The operator's orders: holds, and pruning.

use std::io;

use alibi_base::PublicKey;
use alibi_records::receipts::Day;

use super::{Log, Outcome};
use crate::Orders;
use crate::calls::{Refusal, Retain};
use crate::store::{Dictionaries, Recent, Segment};

const MOST_HOLDS: usize = 200;

impl Log {
    pub(super) fn retain(&mut self, order: Retain, operator: PublicKey, today: Day) -> io::Result<Outcome> {
        let holds = &mut self.state.holds;
        match order {
            Retain::Look => {}
            Retain::Hold { name, .. } if holds.len() >= MOST_HOLDS && !holds.contains_key(&name) => {
                return Ok(Outcome::Refused(Refusal::TooManyHolds));
            }
            Retain::Hold { name, filter } => drop(holds.insert(name, filter)),
            Retain::Release { name } => drop(holds.remove(&name)),
            Retain::PruneOne { before } if before.0.saturating_sub(1) > today.0 => {
                return Ok(Outcome::Refused(Refusal::InTheFuture { today }));
            }
            Retain::PruneOne { before } => return self.prune_one(before, operator, today).map(Outcome::Retained),
        }
        Ok(Outcome::Retained(None))
    }

    /// Carries out again what was ordered after this copy of the shard was made.
    pub(super) fn repeat(&mut self, Orders { holds, pruned }: Orders) -> io::Result<()> {
        for (name, filter) in holds {
            match filter {
                Some(filter) => self.state.holds.insert(name, filter),
                None => self.state.holds.remove(&name),
            };
        }
        for gone in pruned {
            // After an earlier restore, later days' records may have taken those leaves.
            let same = |&number: &usize| self.state.segments[number].day == gone.day;
            if let Some(number) = self.kept_segment(gone.leaves.start).filter(same)
                && !self.is_held(&self.state.segments[number])?
            {
                self.delete(number, gone.ordered_by, gone.ordered_on)?;
            }
        }
        Ok(())
    }

    fn prune_one(&mut self, before: Day, operator: PublicKey, today: Day) -> io::Result<Option<Segment>> {
        // A leader whose clock was set back gave new receipts an old day. No segment is older than one before it,
        // unless that one's day has not even come.
        let mut newest = Day(0);
        for (number, segment) in self.state.segments.iter().enumerate() {
            newest = if segment.day <= today { newest.max(segment.day) } else { newest };
            if segment.pruned.is_none() && segment.day.max(newest) < before && !self.is_held(segment)? {
                return self.delete(number, operator, today).map(Some);
            }
        }
        Ok(None)
    }

    fn delete(&mut self, number: usize, operator: PublicKey, today: Day) -> io::Result<Segment> {
        if number + 1 == self.state.segments.len() {
            self.seal();
        }
        let segment = &mut self.state.segments[number];
        segment.pruned = Some(Box::new((operator, today)));
        let segment = segment.clone();
        segment.files().iter().for_each(|name| self.files.remove(name));
        // A replica that restarts cannot read these runs back, so none may remember them.
        if segment.leaves.end > self.recent.start() {
            self.recent = Recent::read(&self.files, &self.state.segments, self.limits.recent_leaves)?;
        }
        Ok(segment)
    }

    fn is_held(&self, segment: &Segment) -> io::Result<bool> {
        let mut holds = self.state.holds.values().filter(|hold| hold.takes_day(segment.day)).peekable();
        if holds.peek().is_none() {
            return Ok(false);
        }
        let dictionary = Dictionaries::default().get(&self.files, segment)?;
        Ok(holds.any(|hold| dictionary.taken(hold).contains(&true)))
    }
}
