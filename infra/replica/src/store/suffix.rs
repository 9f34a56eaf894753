//! The end of the Raft log, in memory, and the records that change it.

use std::collections::VecDeque;
use std::ops::{Bound, RangeBounds};

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::raft::{self, Entry, LogId, Vote};

/// The vote, and the entries after `base`. Whatever records were lost, this is a run of some real Raft log.
#[derive(Default)]
pub struct Suffix {
    pub vote: Option<Vote>,
    /// Whether it was read from files with a torn or damaged record.
    pub is_damaged: bool,
    base: Option<LogId>,
    entries: VecDeque<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    /// Opens a segment, and says where the log then ended. So a segment can be read without those before it.
    Start {
        vote: Option<Vote>,
        last: Option<LogId>,
    },
    Vote(Vote),
    Entry(Entry),
    /// Drops the entries after this one.
    Truncate(Option<LogId>),
}

impl Suffix {
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Start { vote, last } => {
                self.vote = vote;
                if self.last() != last {
                    self.restart_at(last);
                }
            }
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => self.entries.push_back(entry),
            Record::Truncate(last) => match self.count_through(last) {
                Some(kept) => self.entries.truncate(kept),
                None => self.restart_at(last),
            },
        }
    }

    /// Drops the entries through a committed one. If the log does not hold it, no entry is known to follow from it.
    pub fn purge(&mut self, base: Option<LogId>) {
        match self.count_through(base) {
            Some(dropped) => {
                self.entries.drain(..dropped);
                self.base = base;
            }
            None => self.restart_at(base),
        }
    }

    pub fn base(&self) -> Option<LogId> {
        self.base
    }

    pub fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.base)
    }

    pub fn term(&self) -> u64 {
        let last_term = self.last().map_or(0, |id| id.leader_id.term);
        self.vote.map_or(0, |vote| vote.leader_id.term).max(last_term)
    }

    /// The entries held among a range of indexes.
    pub fn range(&self, indexes: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = &Entry> {
        let place = |index: u64| (index.saturating_sub(self.first_index()) as usize).min(self.entries.len());
        let start = place(match indexes.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        });
        let end = place(match indexes.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        });
        self.entries.range(start..end.max(start))
    }

    /// The index of the newest entry that is not among the last `bytes` of the log.
    pub fn index_before_last(&self, bytes: u64) -> Option<u64> {
        let mut kept = 0;
        let beyond = |entry: &&Entry| {
            kept += raft::weight(entry);
            kept > bytes
        };
        self.entries.iter().rev().find(beyond).map(|entry| entry.log_id.index)
    }

    /// How many entries there are up to this one, or `None` if the log has no such entry.
    fn count_through(&self, id: Option<LogId>) -> Option<usize> {
        let count = id.next_index().checked_sub(self.first_index())? as usize;
        let held = if count == 0 { self.base } else { Some(self.entries.get(count - 1)?.log_id) };
        (held == id).then_some(count)
    }

    /// Raft's interface lets a log that follows no save begin at any index.
    fn first_index(&self) -> u64 {
        self.entries.front().map_or(self.base.next_index(), |entry| entry.log_id.index)
    }

    fn restart_at(&mut self, base: Option<LogId>) {
        self.entries.clear();
        self.base = base;
    }
}
