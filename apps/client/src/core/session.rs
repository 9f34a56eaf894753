//! A session's opening and numbering.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, Stamp};
use alibi_records::receipts::{ClaimId, OPENING_LASTS, Run, RunId, SessionId};

use super::outbox::Sealed;

pub struct Session {
    pub record: alibi_records::receipts::Session,
    pub id: SessionId,
    sent: u64,
    /// The context of the latest opening or round trip, under which the closing count is signed.
    last_context: Option<Arc<Sealed>>,
    openings: u32,
    /// The opening that the log has yet to save, and when it was signed.
    opening: Option<(RunId, Moment)>,
    /// When the latest opening that the log has saved was signed.
    opened: Option<Moment>,
}

/// A moment by her clocks, which a host can stop, and by an endpoint's date.
#[derive(Clone, Copy)]
pub struct Moment {
    pub own: Stamp,
    pub date: Duration,
}

impl Moment {
    /// A date that has gone back leaves the time unknown, and so counts too.
    fn since(self, earlier: Self) -> Duration {
        self.own.at_most_since(earlier.own).max(self.date.abs_diff(earlier.date))
    }
}

impl Session {
    pub fn new(record: alibi_records::receipts::Session) -> Self {
        let id = record.id();
        Self { record, id, sent: 0, last_context: None, openings: 0, opening: None, opened: None }
    }

    /// Names the round trip whose payload is leaving.
    pub fn number(&mut self, context: &Arc<Sealed>) -> ClaimId {
        self.last_context = Some(context.clone());
        self.sent += 1;
        ClaimId { session: self.id, seq: self.sent - 1 }
    }

    /// Signs an opening, if one is due. The next is due long before the last runs out, so payload waits only once.
    pub fn open(&mut self, identity: &Identity, context: &Arc<Sealed>, now: Moment) -> Option<Run> {
        if self.opening.is_some() || self.opened.is_some_and(|at| now.since(at) < OPENING_LASTS / 2) {
            return None;
        }
        let run = Run::open(identity, context.hash, self.openings);
        self.openings += 1;
        (self.opening, self.last_context) = (Some((run.id(), now)), Some(context.clone()));
        Some(run)
    }

    /// Takes word that the log has saved a run.
    pub fn saved(&mut self, run: RunId) {
        self.opened = self.opening.take_if(|(id, _)| *id == run).map(|(_, at)| at).or(self.opened);
    }

    /// Whether the log knows of the session. Only then may payload leave: its client may never be heard from again.
    pub fn is_open(&self, now: Moment) -> bool {
        self.opened.is_some_and(|at| now.since(at) < OPENING_LASTS)
    }

    /// The count to sign, and its context. It is given once, and not at all if no opening was signed.
    pub fn close(&mut self) -> Option<(Arc<Sealed>, u64)> {
        self.last_context.take().map(|context| (context, self.sent))
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }
}
