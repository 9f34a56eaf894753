//! The days that a shard has filed, and those of which it may lack records.

use std::io;

use alibi_base::Hash;
use alibi_replica::Files;
use serde::{Deserialize, Serialize};

use super::{Log, State};
use crate::Loss;
use crate::days::{Filed, Print, Span};
use crate::store::StoredTree;

/// A loss that release 0.6 noticed, as its write-ahead log has it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FirstLost {
    spans: Vec<Span>,
    losses: Vec<Loss>,
    is_new: bool,
}

impl State {
    /// Works out the sealed segments' spans, which earlier formats lack.
    pub(super) fn file_old_days(&mut self, files: &Files) -> io::Result<()> {
        if self.filed.0.is_empty() {
            let sealed = &self.segments[..self.segments.len() - usize::from(self.open)];
            sealed.iter().for_each(|segment| self.filed.note(segment.day, Print::new(segment.end(), Hash::ZERO)));
            for tree in self.filed.0.iter_mut().filter_map(|span| span.tree.as_mut()) {
                *tree = Print::new(tree.size, StoredTree::root_of_tiles(files, tree.size)?);
            }
        }
        Ok(())
    }

    /// Its spans if the open segment were sealed, which adds no record.
    pub(super) fn filed_so_far(&self) -> Filed {
        let mut filed = self.filed.clone();
        if let Some(open) = self.segments.last().filter(|_| self.open) {
            let sealed = self.tree.padded();
            filed.note(open.day, Print::new(sealed.size, sealed.root));
        }
        filed
    }
}

impl Log {
    /// Those of its tree, and those that it lacks.
    pub fn spans(&self) -> Vec<Span> {
        [&self.state.filed_so_far().0[..], &self.state.missing.0].concat()
    }

    /// Records those of another copy's spans that this one does not have.
    pub(super) fn note_lacking(&mut self, mut spans: Vec<Span>) {
        let own = self.state.filed_so_far().0;
        spans.retain(|span| own.iter().all(|own| own.tree != span.tree));
        spans.into_iter().for_each(|span| self.state.missing.add(span));
    }

    pub(super) fn note_first_lost(&mut self, FirstLost { spans, losses, is_new }: FirstLost) {
        if is_new {
            self.fork(false);
        }
        spans.into_iter().for_each(|span| self.state.missing.add(span));
        for loss in losses {
            if !self.state.losses.contains(&loss) {
                self.state.losses.push(loss);
            }
        }
    }

    /// All the days of which it lacks records, or may.
    pub fn losses(&self) -> impl Iterator<Item = Loss> {
        self.state.losses.iter().copied().chain(self.state.missing.0.iter().map(Span::days))
    }
}
