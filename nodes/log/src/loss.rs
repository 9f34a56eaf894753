//! The days of which a shard may lack receipts.

use std::fmt;

use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use crate::Filter;

/// A shard was restored, went back or had replicas forced out, so it may lack receipts that it had saved on these days.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The first day of which the copy may lack some, if that is known.
    pub from: Option<Day>,
    /// The last. For a restore it is the day on which that took effect, by the date of a majority of the replicas.
    pub to: Day,
}

impl Loss {
    /// Until the shard has dated a restore, it touches every later day.
    pub const UNDATED: Day = Day(u16::MAX);

    /// An undated one ends today.
    pub(crate) fn dated(self, today: Day) -> Self {
        if self.to == Self::UNDATED { Self { from: self.from.map(|from| from.min(today)), to: today } } else { self }
    }

    /// The same days, in order, and in as few as can hold them.
    pub(crate) fn joined(mut losses: Vec<Self>) -> Vec<Self> {
        losses.sort_by_key(|loss| loss.from);
        losses.dedup_by(|next, last| {
            let adjoins = next.from <= Some(Day(last.to.0.saturating_add(1)));
            last.to = if adjoins { last.to.max(next.to) } else { last.to };
            adjoins
        });
        losses
    }

    pub fn touches(&self, filter: &Filter) -> bool {
        filter.from.is_none_or(|from| from <= self.to) && filter.to.is_none_or(|to| self.from <= Some(to))
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from = self.from.map(|from| format!(" from {from}")).unwrap_or_default();
        match self.to {
            Self::UNDATED => write!(f, "restored just now, and may lack any receipt{from}"),
            to => write!(f, "it runs on disks that may lack receipts{from} through {to}"),
        }
    }
}
