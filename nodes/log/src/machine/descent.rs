//! A shard's head, and whether one that the witnesses hold is of its own past.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use alibi_records::receipts::tree::{Nodes, TreeHead};
use alibi_replica::Unavailable;

use super::Log;
use crate::Head;
use crate::store::{ReadError, View};

/// Some seconds of commands at full speed, which is more than the witnesses lag.
const REMEMBERED: usize = 4096;
/// More than all witnesses hold.
const MOST_DOUBTS: usize = 64;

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
            hold_changes: self.hold_changes(),
        }
    }

    /// One that only the archive can tell of passes, and is kept as a doubt.
    pub(super) fn has_passed(&self, head: &Head) -> io::Result<bool> {
        Ok(self.has_holds_of(head) && self.has_tree_of(head)?.unwrap_or_else(|| self.doubt(head)))
    }

    pub(super) fn doubt(&self, head: &Head) -> bool {
        let mut doubts = self.doubts.lock();
        if doubts.len() < MOST_DOUBTS && !doubts.contains(head) {
            doubts.push(head.clone());
        }
        true
    }

    /// Only those of a release up to 0.8 count, and only until they are in the ledger.
    pub(super) fn has_holds_of(&self, head: &Head) -> bool {
        self.state.later.is_converted || head.hold_changes <= self.hold_changes()
    }

    /// `None` if that takes a read of the files.
    pub fn recalls_tree_of(&self, head: &Head) -> Option<bool> {
        let own = match head.tree.size.cmp(&self.state.tree.size()) {
            Ordering::Greater => return Some(false),
            Ordering::Equal => self.tree(),
            Ordering::Less => *self.trail.0.iter().rfind(|own| own.size == head.tree.size)?,
        };
        Some(own == head.tree)
    }

    /// `None` if that takes what was dropped.
    pub fn has_tree_of(&self, head: &Head) -> io::Result<Option<bool>> {
        if let Some(known) = self.recalls_tree_of(head) {
            return Ok(Some(known));
        }
        match starts_with(&mut self.view(Arc::default()), head) {
            Err(ReadError::Io(why)) if why.get_ref().is_some_and(|why| why.is::<Unavailable>()) => Ok(None),
            other => other.map(Some).map_err(io::Error::other),
        }
    }
}

/// Of a head that ends among pruned records, only the whole tiles can be compared.
pub fn starts_with(view: &mut View, head: &Head) -> Result<bool, ReadError> {
    let mut has = |tree: TreeHead| view.root(0..tree.size).map(|root| root == tree.root);
    Ok(has(head.whole_tiles)?
        && has(head.tree).or_else(|why| if let ReadError::Pruned(_) = why { Ok(true) } else { Err(why) })?)
}
