//! A session's opening and numbering, and its count of Unproved round trips on each circuit (P6).

use std::sync::Arc;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Identity, PublicKey, Stamp};
use alibi_proof::Reason;
use alibi_protocol::advice::RelayId;
use alibi_records::receipts::{ClaimId, OPENING_LASTS, Run, RunId, SessionId};
use foldhash::HashMap;

use super::circuit::Lane;
use super::outbox::Sealed;

pub struct Session {
    pub record: alibi_records::receipts::Session,
    pub id: SessionId,
    max_unproved: u32,
    sent: u64,
    /// The context of the latest opening or round trip, under which the closing count is signed.
    last_context: Option<Arc<Sealed>>,
    /// By [`circuit_name`].
    unproved: HashMap<[RelayId; 3], u32>,
    /// Why the latest Unproved round trip was.
    pub last_reason: Reason,
    openings: u32,
    /// The opening that the log has yet to save, and when it was signed.
    opening: Option<(RunId, Stamp)>,
    /// When the latest opening that the log has saved was signed.
    opened: Option<Stamp>,
}

/// The relays in order, so that neither a rebuild nor another order of them starts a new count. A session keeps every
/// count, so names are short: two circuits that shared one would only stop sooner.
fn circuit_name(relays: [PublicKey; 3]) -> [RelayId; 3] {
    let mut name = relays.each_ref().map(RelayId::from);
    name.sort_unstable();
    name
}

impl Session {
    pub fn new(record: alibi_records::receipts::Session, max_unproved: u32) -> Self {
        let (id, unproved) = (record.id(), HashMap::default());
        Self {
            record,
            id,
            max_unproved,
            sent: 0,
            last_context: None,
            unproved,
            last_reason: Reason::TimedOut,
            openings: 0,
            opening: None,
            opened: None,
        }
    }

    /// Names the round trip whose payload is leaving.
    pub fn number(&mut self, context: &Arc<Sealed>) -> ClaimId {
        self.last_context = Some(context.clone());
        self.sent += 1;
        ClaimId { session: self.id, seq: self.sent - 1 }
    }

    /// Signs an opening, if one is due. The next is due long before the last runs out, so payload waits only once.
    pub fn open(&mut self, identity: &Identity, context: &Arc<Sealed>, now: Stamp) -> Option<Run> {
        if self.opening.is_some() || self.opened.is_some_and(|at| now.at_most_since(at) < OPENING_LASTS / 2) {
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
    pub fn is_open(&self, now: Stamp) -> bool {
        self.opened.is_some_and(|at| now.at_most_since(at) < OPENING_LASTS)
    }

    /// The count to sign, and its context. It is given once, and not at all if no opening was signed.
    pub fn close(&mut self) -> Option<(Arc<Sealed>, u64)> {
        self.last_context.take().map(|context| (context, self.sent))
    }

    pub fn count_unproved(&mut self, relays: [PublicKey; 3], reason: Reason) {
        *self.unproved.entry(circuit_name(relays)).or_default() += 1;
        self.last_reason = reason;
    }

    fn count(&self, relays: [PublicKey; 3]) -> u32 {
        self.unproved.get(&circuit_name(relays)).copied().unwrap_or(0)
    }

    pub fn has_stopped(&self, relays: [PublicKey; 3]) -> bool {
        self.count(relays) > self.max_unproved && !planted(Fault::PayloadAfterCount)
    }

    /// The round trips that a circuit has lost. Those in flight count as one, lest a relay swallow them unnoticed.
    pub fn lost_on(&self, lane: &Lane) -> u32 {
        self.count(lane.context.relays()).max(u32::from(!lane.flights.is_empty()))
    }
}
