//! A mark: all that a shard has filed or lost, day by day, in a few bytes a day.
//!
//! Every record that a shard has ever had lies in a [`Span`] of its mark that has the record's day. So whatever the
//! dates were, any one mark shows each day of which another copy of the shard lacks a record from before that mark.
//! A shard that has recorded those days gives marks that have them too, and only such a mark replaces another.

use alibi_base::Hash;
use alibi_records::receipts::Day;
use alibi_replica::Seats;
use serde::{Deserialize, Serialize};

use crate::Loss;

/// The most spans in one list. Past this, two share one, which can fail more days' audits and never fewer.
const MOST_SPANS: usize = 96;
/// The days last filed under, which never share one.
const EXACT_DAYS: usize = 64;
/// The latest restores, and noticed losses, that a mark has.
pub const MOST_LOSSES: usize = 16;

/// A tree's size and the start of its root, which is enough to tell an accident by.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Print {
    pub size: u64,
    root: [u8; 8],
}

impl Print {
    pub fn new(size: u64, root: Hash) -> Self {
        Self { size, root: std::array::from_fn(|place| root.0[place]) }
    }
}

/// Some records that were filed under these days.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: Day,
    pub last: Day,
    /// A log that extends this has them all. `None` if no log can be shown to.
    pub tree: Option<Print>,
}

impl Span {
    pub fn days(&self) -> Loss {
        Loss { from: Some(self.first), to: self.last }
    }

    fn joined(self, other: Self, tree: Option<Print>) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last), tree }
    }
}

/// The spans of one tree, in the order in which it grew.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filed(pub Vec<Span>);

impl Filed {
    /// The tree has grown to this by records of one day.
    pub fn note(&mut self, day: Day, tree: Print) {
        let spans = &mut self.0;
        spans.retain(|span| (span.first, span.last) != (day, day));
        spans.push(Span { first: day, last: day, tree: Some(tree) });
        if spans.len() > MOST_SPANS {
            let joined = |at: usize| spans[at].joined(spans[at + 1], spans[at + 1].tree);
            let all = (0..MOST_SPANS - EXACT_DAYS).map(|at| (at, joined(at)));
            let (at, narrowest) = all.min_by_key(|(_, span)| span.last.0 - span.first.0).expect("some days are old");
            spans.splice(at..at + 2, [narrowest]);
        }
    }
}

/// The spans that a mark has shown and the log lacks, by their first days.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing(pub Vec<Span>);

impl Missing {
    pub fn has(&self, span: &Span) -> bool {
        self.0.iter().any(|own| own == span || own.tree.is_none() && own.first <= span.first && span.last <= own.last)
    }

    pub fn add(&mut self, span: Span) {
        if self.has(&span) {
            return;
        }
        let spans = &mut self.0;
        spans.insert(spans.partition_point(|own| own.first <= span.first), span);
        if spans.len() > MOST_SPANS {
            let gap = |&at: &usize| spans[at + 1].first.0.saturating_sub(spans[at].last.0);
            let at = (0..MOST_SPANS).min_by_key(gap).expect("there are several");
            spans.splice(at..at + 2, [spans[at].joined(spans[at + 1], None)]);
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tidemark {
    /// Those of its tree, and those that it lacks.
    pub spans: Vec<Span>,
    /// The days of which it may lack records that no mark knew of. Going back could lose this knowledge too.
    pub losses: Vec<Loss>,
    /// The last day that the shard had noted.
    pub date: Option<Day>,
    /// Its replicas. One that is alone on a disk from before they joined must not take what it lacks for a loss.
    pub seats: Seats,
}

/// What a mark shows that a shard has yet to record.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub spans: Vec<Span>,
    pub losses: Vec<Loss>,
    /// Whether the shard may have gone back since the last loss that it has on record.
    pub is_new: bool,
}

impl Tidemark {
    /// The news for a shard that `lacks` these of its spans, unrecorded, and has these dated `losses` on record.
    pub fn shows(&self, lacks: Vec<Span>, losses: &[Loss], today: Day) -> Option<Lost> {
        // A loss of the shard's own on that day says how far back its copy is in doubt.
        let is_recorded = |day: Day| losses.iter().any(|own| own.from <= Some(day) && day <= own.to);
        let mut forgotten = Vec::from_iter(self.losses.iter().copied().filter(|loss| !is_recorded(loss.to)));
        if lacks.is_empty() && forgotten.is_empty() {
            return None;
        }
        // More may have been saved after the mark, by an endpoint whose own is gone.
        let since = self.date.unwrap_or(today).min(today);
        let came_later = |own: &Loss| since <= own.to && !self.losses.contains(own);
        let is_new = !losses.last().is_some_and(came_later);
        if !is_recorded(since) && !losses.iter().any(came_later) {
            forgotten.push(Loss { from: Some(since), to: today });
        }
        Some(Lost { spans: lacks, losses: forgotten, is_new })
    }
}
