//! A session's numbering, and its count of Unproved round trips on each circuit (P6).

use std::sync::Arc;
use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{PublicKey, Stamp};
use alibi_proof::Reason;
use alibi_receipts::{ClaimId, SessionId};
use foldhash::HashMap;

use super::outbox::Sealed;
use super::turn::Turn;

/// Circuits in a row that may be stopped, having proved little, before the session pauses.
const FAILURES_BEFORE_PAUSE: u32 = 3;
/// A stopped circuit did well enough if it proved this many round trips for each Unproved one.
const FAIR_RATIO: u32 = 2;
const FIRST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

pub struct Session {
    pub record: alibi_receipts::Session,
    pub id: SessionId,
    max_unproved: u32,
    sent: u64,
    /// The context of the latest round trip, under which the closing count is signed.
    last_context: Option<Arc<Sealed>>,
    /// By the relays in key order, so that neither a rebuild nor another order of them starts a new count.
    unproved: HashMap<[PublicKey; 3], u32>,
    failures: u32,
    pause: Option<(Stamp, Reason)>,
}

impl Session {
    pub fn new(record: alibi_receipts::Session, max_unproved: u32) -> Self {
        let (id, unproved) = (record.id(), HashMap::default());
        Self { record, id, max_unproved, sent: 0, last_context: None, unproved, failures: 0, pause: None }
    }

    /// Names the round trip whose payload is leaving.
    pub fn number(&mut self, context: &Arc<Sealed>) -> ClaimId {
        self.last_context = Some(context.clone());
        self.sent += 1;
        ClaimId { session: self.id, seq: self.sent - 1 }
    }

    /// The count to sign, and its context. It is given once, and not at all if nothing was sent.
    pub fn close(&mut self) -> Option<(Arc<Sealed>, u64)> {
        self.last_context.take().map(|context| (context, self.sent))
    }

    pub fn count_unproved(&mut self, mut relays: [PublicKey; 3]) {
        relays.sort_unstable();
        *self.unproved.entry(relays).or_default() += 1;
    }

    pub fn has_stopped(&self, mut relays: [PublicKey; 3]) -> bool {
        relays.sort_unstable();
        self.unproved.get(&relays).is_some_and(|&count| count > self.max_unproved) && !planted(Fault::PayloadAfterCount)
    }

    /// Takes the stop of a circuit. Whoever lets probes pass and diverts payload would otherwise get a few round
    /// trips from every new circuit, for ever.
    pub fn circuit_stopped(&mut self, proved: u32, reason: Reason, turn: &mut Turn) {
        let fair = proved >= self.max_unproved.saturating_add(1).saturating_mul(FAIR_RATIO);
        self.failures = if fair { 0 } else { self.failures + 1 };
        if let Some(doublings) = self.failures.checked_sub(FAILURES_BEFORE_PAUSE) {
            self.pause = Some((turn.back_off(FIRST_PAUSE, doublings, LONGEST_PAUSE), reason));
        }
    }

    pub fn paused(&mut self, turn: &mut Turn) -> Option<Reason> {
        self.pause.take_if(|(until, _)| turn.reached(*until));
        self.pause.map(|(_, reason)| reason)
    }
}
