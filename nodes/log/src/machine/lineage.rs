//! Which copies of a shard hold only receipts that this one has had too.
//!
//! After a loss, other receipts take the lost ones' leaves. So each stretch of the log between two losses has a name.

use serde::{Deserialize, Serialize};

use super::Log;

/// A named stretch of the log, with all before it, up to so many leaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    name: u64,
    leaves: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Since the last loss, once a leader has drawn one.
    name: Option<u64>,
    /// The copies that it was restored from.
    sources: Vec<Branch>,
}

impl Log {
    /// A log that has lost nothing needs none drawn.
    pub fn name(&self) -> Option<u64> {
        if self.losses().next().is_none() { Some(0) } else { self.state.lineage.name }
    }

    pub(super) fn take_name(&mut self, name: u64) {
        self.state.lineage.name = self.name().or(Some(name));
    }

    /// Before a loss is noted. Only a restore knows just where the lost receipts began.
    pub(super) fn fork(&mut self, begins_here: bool) {
        let source = self.name().filter(|_| begins_here).map(|name| Branch { name, leaves: self.state.tree.size() });
        self.state.lineage.sources.extend(source);
        self.state.lineage.name = None;
    }

    /// All that this log is sure to have had.
    pub(super) fn branches(&self) -> impl Iterator<Item = Branch> {
        let own = self.name().map(|name| Branch { name, leaves: u64::MAX });
        self.state.lineage.sources.iter().copied().chain(own)
    }

    /// How many of its first leaves are known to be those of another log, which has had these `branches`.
    pub fn shared_leaves(&self, branches: &[Branch]) -> u64 {
        let shared = |own: Branch| {
            branches.iter().filter(move |it| it.name == own.name).map(move |it| it.leaves.min(own.leaves))
        };
        self.branches().flat_map(shared).max().unwrap_or(0)
    }
}
