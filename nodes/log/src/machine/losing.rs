//! The days that a shard has filed, and those of which it may lack records.

use super::{Log, State};
use crate::Loss;
use crate::days::{Filed, Print, Span};

impl State {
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

    /// All the days of which it lacks records, or may.
    pub fn losses(&self) -> impl Iterator<Item = Loss> {
        self.state.losses.iter().copied().chain(self.state.missing.0.iter().map(Span::days))
    }
}
