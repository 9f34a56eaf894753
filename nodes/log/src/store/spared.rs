//! What is known not to have been in a pruned segment: whatever was kept when it was deleted.

use std::collections::BTreeSet;

use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::Segment;
use super::cover::includes;
use crate::Filter;

/// Each set of holds under which some segments were pruned, with those segments' first leaves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spared(Vec<(Vec<Filter>, BTreeSet<u64>)>);

impl Spared {
    /// The segment must have no session that one of the holds takes on its day, in any letter case.
    pub fn note(&mut self, segment: &Segment, holds: Vec<Filter>) {
        match self.0.last_mut().filter(|(last, _)| *last == holds) {
            Some((_, pruned)) => _ = pruned.insert(segment.leaves.start),
            None => self.0.push((holds, [segment.leaves.start].into())),
        }
    }

    /// The holds that were noted of it.
    pub fn of(&self, segment: &Segment) -> &[Filter] {
        self.0.iter().find(|(_, pruned)| pruned.contains(&segment.leaves.start)).map_or(&[], |(holds, _)| holds)
    }

    /// Whether the segment was deleted, and is sure to have had nothing that the filter takes.
    pub fn had_none(&self, segment: &Segment, filter: &Filter) -> bool {
        let holds = || self.of(segment).iter().filter(|hold| with_eve(hold).takes_day(segment.day));
        segment.pruned.is_some() && includes(&Vec::from_iter(holds()), filter)
    }
}

/// An audit of a hold's dates starts a day early.
pub fn with_eve(hold: &Filter) -> Filter {
    Filter { from: hold.from.map(|day| Day(day.0.saturating_sub(1))), ..hold.clone() }
}
