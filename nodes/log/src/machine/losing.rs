//! A shard's own mark, and what another shows it to have lost.

use std::io;

use alibi_base::Hash;
use alibi_records::receipts::Day;
use alibi_records::receipts::tree::Nodes;
use alibi_replica::Files;

use super::{Log, State};
use crate::Loss;
use crate::store::{ReadError, StoredTree, View};
use crate::tidemark::{Filed, Lost, MOST_LOSSES, Missing, Print, Span, Tidemark};

/// A shard as it was at one moment, for comparing with marks that are older.
pub struct Standing {
    pub size: u64,
    filed: Filed,
    /// Its tree if the open segment were sealed, which adds no record.
    sealed: Print,
    missing: Missing,
    losses: Vec<Loss>,
}

impl Standing {
    /// The view must be no older than this.
    pub fn compare(&self, mark: &Tidemark, today: Day, view: &mut View) -> Result<Option<Lost>, ReadError> {
        let mut lacks = Vec::new();
        for span in mark.spans.iter().filter(|span| !self.missing.has(span)) {
            if !self.holds(span, view)? {
                lacks.push(*span);
            }
        }
        Ok(mark.shows(lacks, &Vec::from_iter(self.losses.iter().map(|loss| loss.dated(today))), today))
    }

    fn holds(&self, span: &Span, view: &mut View) -> Result<bool, ReadError> {
        let Some(tree) = span.tree else { return Ok(false) };
        if tree == self.sealed || self.filed.0.iter().any(|own| own.tree == span.tree) {
            return Ok(true);
        }
        if tree.size > self.size {
            return Ok(false);
        }
        match view.root(0..tree.size) {
            // Its records are gone by order, and audits of their day fail for that. Those of what was held do not, so
            // under a hold nothing is pruned until every endpoint has shown its marks.
            Err(ReadError::Pruned(gone)) => Ok(gone.day == span.last && tree.size <= gone.leaves.end),
            root => Ok(Print::new(tree.size, root?) == tree),
        }
    }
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

    /// Its spans, with the open segment's.
    pub(super) fn filed_so_far(&self) -> Filed {
        let mut filed = self.filed.clone();
        if let Some(open) = self.segments.last().filter(|_| self.open) {
            filed.note(open.day, Print::new(self.tree.size(), self.tree.root()));
        }
        filed
    }
}

impl Log {
    /// Its replica adds the seats.
    pub fn tidemark(&self) -> Tidemark {
        let State { missing, losses, date, .. } = &self.state;
        let latest = &losses[losses.len().saturating_sub(MOST_LOSSES)..];
        let losses = latest.iter().copied().filter(|loss| loss.to != Loss::UNDATED).collect();
        Tidemark {
            spans: [&self.state.filed_so_far().0[..], &missing.0].concat(),
            losses,
            date: *date,
            ..Tidemark::default()
        }
    }

    pub fn standing(&self) -> Standing {
        let State { tree, missing, losses, .. } = &self.state;
        let (filed, padded) = (self.state.filed_so_far(), tree.padded());
        let sealed = Print::new(padded.size, padded.root);
        Standing { size: tree.size(), filed, sealed, missing: missing.clone(), losses: losses.clone() }
    }

    pub(super) fn note_lost(&mut self, Lost { spans, losses, is_new }: Lost) {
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

    /// The last day on which every endpoint was known to have no news for it.
    pub fn witnessed(&self) -> Option<Day> {
        self.state.witnessed
    }
}
