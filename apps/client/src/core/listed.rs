//! Which snapshot is known to list each relay that she is about to use.
//!
//! A plan may be days old, and its relays banned since. So payload takes no relay unless a snapshot as new as the
//! lease's lists it, by the word of the plan or of an answer about a lease.

use alibi_base::PublicKey;
use alibi_protocol::{Lease, LeaseRequest};

use super::Core;
use super::progress::Activity;
use super::turn::Turn;
use crate::chooser::Ending;

/// More than those of the circuit in use, the standby and one on trial.
const RELAYS_REMEMBERED: usize = 16;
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
}

impl Core {
    /// The relays that payload takes, or is about to.
    pub(super) fn relays_in_use(&self) -> impl Iterator<Item = PublicKey> {
        let chosen = self.circuits.iter().filter(|circuit| circuit.is_chosen()).flat_map(|circuit| circuit.relays);
        chosen.chain(self.progress.drawn().iter().map(|relay| relay.key))
    }

    pub(super) fn is_listed(&self, relay: PublicKey) -> bool {
        let current = self.leases.current().map_or(0, |grant| grant.freshness.snapshot.number);
        self.listed.known.iter().any(|&(key, snapshot)| key == relay && snapshot >= current)
    }

    /// Takes what a good lease says of her relays, and leaves those that were dropped.
    pub(super) fn hear_of_relays(&mut self, lease: &Lease, turn: &mut Turn) {
        let asked = std::mem::take(&mut self.listed.asks).into_iter().find(|(nonce, _)| *nonce == lease.nonce);
        for relay in asked.into_iter().flat_map(|(_, relays)| relays).filter(|it| !lease.unlisted.contains(it)) {
            self.listed.note(relay, lease.head.head.number);
        }
        for relay in &lease.unlisted {
            self.progress.chooser().into_iter().for_each(|chooser| chooser.unlisted(turn.now, relay));
            if self.progress.drawn().iter().any(|drawn| drawn.key == *relay) {
                self.progress.enter(Activity::Free);
            }
        }
        // The active one comes last, lest a standby that is about to go take its place.
        let mut circuits = Vec::from_iter(0..self.circuits.len());
        circuits.sort_by_key(|&index| std::cmp::Reverse(self.circuits[index].role));
        for index in circuits {
            if let Some(hop) = self.circuits[index].relays.iter().position(|relay| lease.unlisted.contains(relay)) {
                self.leave(index, Ending::Broken { hop: Some(hop as u8) }, turn);
            }
        }
    }
}
