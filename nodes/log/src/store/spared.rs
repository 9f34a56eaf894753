//! What is known not to have been in a pruned segment: whatever was held when it was deleted.

use std::collections::BTreeSet;

use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::Segment;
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

    pub fn has_noted(&self, segment: &Segment) -> bool {
        self.0.iter().any(|(_, pruned)| pruned.contains(&segment.leaves.start))
    }

    /// Whether the segment was pruned, and is sure to have had nothing that the filter takes.
    pub fn had_none(&self, segment: &Segment, filter: &Filter) -> bool {
        let is_of_it = |(_, pruned): &&(_, BTreeSet<u64>)| pruned.contains(&segment.leaves.start);
        let Some((holds, _)) = segment.pruned.as_ref().and_then(|_| self.0.iter().find(is_of_it)) else { return false };
        let holds = holds.iter().filter(|hold| hold.sessions.is_none() && with_eve(hold).takes_day(segment.day));
        let holds = Vec::from_iter(holds.map(|hold| (hold, hold.caseless_matcher())));
        // A filter or hold that names no story, or no reporter, is about them all.
        let stories: Vec<_> =
            filter.stories.as_ref().map_or(vec![None], |all| all.iter().map(|it| Some(&**it)).collect());
        let clients: Vec<_> = filter.clients.as_ref().map_or(vec![None], |all| all.iter().map(Some).collect());
        let has = |hold: &Filter, client: &Option<_>| {
            hold.clients.as_ref().is_none_or(|held| client.is_some_and(|client| held.contains(client)))
        };
        let of_all_clients = Vec::from_iter(holds.iter().filter(|(hold, _)| clients.iter().all(|it| has(hold, it))));
        let of_all_stories =
            Vec::from_iter(holds.iter().filter(|(_, hold)| stories.iter().all(|it| hold.takes_story(*it))));
        stories.iter().all(|story| of_all_clients.iter().any(|(_, hold)| hold.takes_story(*story)))
            || clients.iter().all(|client| of_all_stories.iter().any(|(hold, _)| has(hold, client)))
    }
}

/// An audit of a hold's dates starts a day early.
pub fn with_eve(hold: &Filter) -> Filter {
    Filter { from: hold.from.map(|day| Day(day.0.saturating_sub(1))), ..hold.clone() }
}
