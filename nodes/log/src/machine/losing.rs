//! The days that a shard has filed, and those of which it may lack records.

use std::time::SystemTime;

use alibi_base::Hash;
use alibi_records::receipts::Day;
use alibi_records::receipts::tree::Frontier;
use alibi_records::witness::Epoch;

use super::{Command, Log, State};
use crate::Loss;
use crate::days::{Filed, Print, Span};
use crate::head::{Bookmark, Head};

impl State {
    /// Its spans if the open segment were sealed, which adds no record.
    pub(super) fn filed_so_far(&self) -> Filed {
        let mut filed = self.filed.clone();
        if let Some(open) = self.segments.last().filter(|_| self.open) {
            let sealed = self.tree.padded([]);
            filed.note(open.day, Print::new(sealed.size(), sealed.root()));
        }
        filed
    }
}

impl Log {
    /// Those of its tree, and those that it lacks.
    pub fn spans(&self) -> Vec<Span> {
        let awaited = self.resuming().map_or(&[][..], |resuming| &resuming.lacking);
        [&self.state.filed_so_far().0[..], &self.state.missing.0, awaited].concat()
    }

    /// Its tree, if its last segment ended with these leaves.
    pub fn sealed_after(&self, leaves: impl IntoIterator<Item = Hash>) -> Frontier {
        self.state.tree.padded(leaves)
    }

    /// Its tree up to the last whole tile.
    pub fn whole_tiles(&self) -> Frontier {
        self.state.tree.edge().above(crate::store::TILE_LEVEL)
    }

    /// Records those of another copy's spans that this one does not have.
    pub(super) fn note_lacking(&mut self, spans: Vec<Span>) {
        self.unrecorded(spans).into_iter().for_each(|span| self.state.missing.add(span));
    }

    pub(super) fn note_loss(&mut self, spans: Vec<Span>, hold_changes: u64, is_of_this_epoch: bool) {
        if !self.state.later.is_converted && self.stand_in_for(hold_changes) {
            self.state.has_gone_back |= is_of_this_epoch;
        }
        if is_of_this_epoch && !self.unrecorded(spans.clone()).is_empty() {
            tracing::error!(
                "this shard has gone back together with its witnesses, and lacks receipts that it had saved"
            );
            self.fork(false);
            self.state.has_gone_back = true;
        }
        self.note_lacking(spans);
    }

    fn unrecorded(&self, mut spans: Vec<Span>) -> Vec<Span> {
        let own = std::cell::LazyCell::new(|| self.state.filed_so_far().0);
        spans.retain(|span| !self.state.missing.has(span) && own.iter().all(|own| own.tree != span.tree));
        spans
    }

    /// A log with the head's tree may still have lost the record of its last spans, which were `missing`.
    pub fn lacking(&self, head: &Head, missing: usize, has_tree: bool) -> Vec<Span> {
        // Each may have joined other old days than the other has, but a span stands for all that were filed before it.
        // So does one that is on record as lost, since those were compared with it.
        let shared = || {
            let (own, lost) = (self.state.filed_so_far().0, &self.state.missing.0);
            let is_settled = |span: &Span| own.iter().any(|own| own.tree == span.tree) || lost.contains(span);
            head.filed().iter().rposition(is_settled).map_or(0, |last| last + 1)
        };
        let had = if has_tree { head.spans.len().saturating_sub(missing) } else { shared() };
        self.unrecorded(head.spans[had..].into())
    }

    /// The record of the `spans` that it lacks of a head, and of any change to the holds that it has lost.
    pub fn record_of_loss(&self, head: &Head, spans: Vec<Span>, is_of_this_epoch: bool) -> Option<Command> {
        let is_lacking = !spans.is_empty() || !self.has_holds_of(head);
        is_lacking.then_some(Command::Lacking { spans, hold_changes: head.hold_changes, is_of_this_epoch })
    }

    /// The record that it may lack receipts which it saved a moment after the last that it has.
    pub(super) fn record_of_doubt(&self) -> Command {
        let today = Day::of(SystemTime::UNIX_EPOCH + alibi_net::clock::wall());
        let Day(date) = self.state.date.unwrap_or(today);
        // Midnight may have passed on either side of the last date that it noted.
        let first = self.state.segments.last().map_or(date, |it| it.day.0).clamp(date.saturating_sub(1), date);
        let span = Span { first: Day(first), last: Day(today.0.clamp(date, date.saturating_add(1))), tree: None };
        Command::Lacking { spans: vec![span], hold_changes: 0, is_of_this_epoch: false }
    }

    /// A restored shard gives none until it has resumed, since its head has spans that are neither filed nor lost.
    pub fn bookmark(&self, epoch: Epoch) -> Option<Bookmark> {
        let missing = self.state.missing.0.len();
        self.resuming().is_none().then(|| Bookmark { signature: None, epoch, head: self.own_head(), missing })
    }

    /// Whether it has lost receipts since its last restore.
    pub fn has_gone_back(&self) -> bool {
        self.state.has_gone_back
    }

    /// Its [losses](Self::losses) in two parts: the days of restores, and the spans that it lacks.
    pub fn recorded_losses(&self) -> (Vec<Loss>, Vec<Span>) {
        (self.state.losses.clone(), self.state.missing.0.clone())
    }

    /// All the days of which it lacks records, or may.
    pub fn losses(&self) -> impl Iterator<Item = Loss> {
        self.state.losses.iter().copied().chain(self.state.missing.0.iter().map(Span::days))
    }
}
