//! All that a shard has filed or lost, day by day, in a few bytes a day.
//!
//! Every record that a shard has ever had lies in a [`Span`] of its [head](crate::Head) that has the record's day. So
//! whatever the dates were, a head shows each day of which a copy of the shard lacks a record. A copy that is restored
//! keeps the spans that it lacks, and passes them on in its own heads.

use alibi_base::Hash;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use crate::Loss;

/// The most spans in one list. Past this, two share one, which can fail more days' audits and never fewer.
const MOST_SPANS: usize = 96;
/// The days last filed under, which never share one.
const EXACT_DAYS: usize = 64;

/// A tree's size and the start of its root, which is enough to tell an accident by.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// The spans that a head has shown and the log lacks, by their first days.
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
