//! A shard's head, and whether one that the witnesses hold is of its own past.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use alibi_records::receipts::tree::{Nodes, TreeHead};
use alibi_replica::Unavailable;

use super::Log;
use crate::Head;
use crate::store::ReadError;

/// Some seconds of commands at full speed, which is more than the witnesses lag.
const REMEMBERED: usize = 4096;

/// The latest trees. Working out a root that ends within a tile would read its segment's contexts.
#[derive(Default)]
pub struct Trail(VecDeque<TreeHead>);

impl Trail {
    pub fn note(&mut self, tree: TreeHead) {
        if self.0.back() != Some(&tree) {
            self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
            self.0.push_back(tree);
        }
    }
}

impl Log {
    pub(super) fn own_head(&self) -> Head {
        Head {
            tree: self.tree(),
            whole_tiles: self.state.tree.whole_tiles(),
            spans: self.spans(),
            hold_changes: self.state.hold_versions.values().sum(),
        }
    }

    pub(super) fn has_passed(&self, head: &Head) -> io::Result<bool> {
        Ok(head.hold_changes <= self.state.hold_versions.values().sum() && self.has_tree_of(head)?)
    }

    pub(super) fn has_tree_of(&self, head: &Head) -> io::Result<bool> {
        if head.tree.size > self.tree().size {
            return Ok(false);
        }
        if let Some(own) = self.trail.0.iter().copied().chain([self.tree()]).rfind(|own| own.size == head.tree.size) {
            return Ok(own == head.tree);
        }
        let mut view = self.view(Arc::default());
        let mut has = |tree: TreeHead| view.root(0..tree.size).map(|root| root == tree.root);
        let is_dropped = |why: &io::Error| why.get_ref().is_some_and(|why| why.is::<Unavailable>());
        let outcome = match has(head.tree) {
            Err(ReadError::Pruned(_)) => has(head.whole_tiles),
            // Witnesses that went back with the shard may hold a fork. The hashes that are left can show that.
            Err(ReadError::Io(why)) if is_dropped(&why) => has(head.whole_tiles),
            other => other,
        };
        match outcome {
            // The head ends within what was dropped, so a later tree of this log has been witnessed. That one descends
            // from all that was witnessed before it, which leaves this head nothing to guard.
            Err(ReadError::Io(why)) if is_dropped(&why) => Ok(true),
            other => other.map_err(io::Error::other),
        }
    }
}
