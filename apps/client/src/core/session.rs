//! A session's numbering, and its count of Unproved round trips on each circuit (P6).

use std::sync::Arc;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Identity, PublicKey, codec};
use alibi_proof::Reason;
use alibi_protocol::advice::RelayId;
use alibi_records::receipts::{ClaimId, Run, SessionId, UNKNOWN_COUNT};
use foldhash::HashMap;

use super::circuit::Lane;
use super::outbox::Sealed;
use super::turn::{Action, Turn};
use crate::store::Slot;

pub struct Session {
    pub record: alibi_records::receipts::Session,
    pub id: SessionId,
    max_unproved: u32,
    sent: u64,
    /// The context of the latest round trip, under which the closing count is signed.
    last_context: Option<Arc<Sealed>>,
    /// By [`circuit_name`].
    unproved: HashMap<[RelayId; 3], u32>,
    /// Why the latest Unproved round trip was.
    pub last_reason: Reason,
    will: Option<Will>,
}

/// A closing with no count, which the next start finds on disk and sends if this one never closes the session.
///
/// Without it, a client that died before its first claim was written would leave no trace of payload that had left,
/// and the story's audit would pass. It states no number, so it is true even when it comes from an old disk.
struct Will {
    slot: Slot,
    durable: bool,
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
            will: None,
        }
    }

    /// Names the round trip whose payload is leaving.
    pub fn number(&mut self, context: &Arc<Sealed>) -> ClaimId {
        self.last_context = Some(context.clone());
        self.sent += 1;
        ClaimId { session: self.id, seq: self.sent - 1 }
    }

    /// Has the will written, once.
    pub fn make_will(&mut self, identity: &Identity, context: &Sealed, turn: &mut Turn) {
        if self.will.is_none() {
            let run = Run::close(identity, context.hash, UNKNOWN_COUNT);
            let slot = Slot::Run(run.id());
            turn.act(Action::StoreWill(slot, codec::encode(&(&context.context, &run))));
            self.will = Some(Will { slot, durable: false });
        }
    }

    pub fn will_stored(&mut self) {
        self.will.iter_mut().for_each(|will| will.durable = true);
    }

    pub fn awaits_will(&self) -> bool {
        self.will.as_ref().is_some_and(|will| !will.durable)
    }

    /// Call it only after the true count, if there is one, has been handed to the store.
    pub fn withdraw_will(&mut self, turn: &mut Turn) {
        self.will.take().into_iter().for_each(|will| turn.act(Action::Write(will.slot, None)));
    }

    /// The count to sign, and its context. It is given once, and not at all if nothing was sent.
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
