//! Which snapshot is known to list each relay that she is about to use.
//!
//! A plan may be days old, and its relays banned since. So payload takes no relay unless a snapshot as new as the
//! lease's lists it, by the word of the plan or of an answer about a lease.

use alibi_base::PublicKey;
use alibi_protocol::{Lease, LeaseRequest};
use alibi_records::snapshot::SnapshotId;

/// More than those of the circuit in use, the standby and one on trial.
const RELAYS_REMEMBERED: usize = 32;
const ASKS_REMEMBERED: usize = 4;

#[derive(Default)]
pub struct Listed {
    /// The snapshot of the plan in hand, or zero if that was kept from earlier.
    pub plan: u64,
    /// The latest first.
    known: Vec<(PublicKey, u64)>,
    asks: Vec<(u32, Vec<PublicKey>)>,
}

impl Listed {
    pub fn prefetch(&self) {
        alibi_base::prefetch(&self.known[..self.known.len().min(8)]);
    }

    fn note(&mut self, relay: PublicKey, snapshot: u64) {
        let earlier = self.known.extract_if(.., |(key, _)| *key == relay).next();
        self.known.truncate(RELAYS_REMEMBERED - 1);
        self.known.insert(0, (relay, earlier.map_or(snapshot, |(_, earlier)| earlier.max(snapshot))));
    }

    /// Takes relays that were drawn from the plan in hand.
    pub fn drawn(&mut self, relays: impl Iterator<Item = PublicKey>) {
        relays.for_each(|relay| self.note(relay, self.plan));
    }

    pub fn asked(&mut self, request: &LeaseRequest) {
        self.asks.truncate(ASKS_REMEMBERED - 1);
        self.asks.insert(0, (request.nonce, request.relays.clone()));
    }

    /// Takes what a good lease says of the relays that she asked after.
    pub fn answered(&mut self, lease: &Lease) {
        let asked = std::mem::take(&mut self.asks).into_iter().find(|(nonce, _)| *nonce == lease.nonce);
        for relay in asked.into_iter().flat_map(|(_, relays)| relays).filter(|it| !lease.unlisted.contains(it)) {
            self.note(relay, lease.head.head.number);
        }
    }

    /// Whether a snapshot as new as the one in use lists all of these.
    pub fn has_all(&self, mut relays: impl Iterator<Item = PublicKey>, in_use: Option<SnapshotId>) -> bool {
        let least = in_use.map_or(0, |snapshot| snapshot.number);
        relays.all(|relay| self.known.iter().any(|&(key, snapshot)| key == relay && snapshot >= least))
    }
}
