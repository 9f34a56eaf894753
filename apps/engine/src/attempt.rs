//! An offer on its way: waiting, leaving, and perhaps leaving again by another circuit.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::CHUNK_BYTES;
use alibi_protocol::service::{RETRY_WITHIN, Request};
use alibi_prover::InFlight;
use alibi_records::snapshot::CircuitKey;

use crate::Offer;
use crate::congestion::pacer::Ticket;

/// How long an offer waits for a circuit, a lease or room before it is refused.
pub const PATIENCE: Duration = Duration::from_secs(10);
const MOST_ATTEMPTS: u8 = 3;

/// An offer, or a later attempt at one.
pub struct Attempt {
    pub offer: Offer,
    pub offered: Stamp,
    /// When this attempt began to wait.
    pub since: Stamp,
    /// The same for every attempt at one offer.
    pub number: u64,
    pub earlier: Option<Earlier>,
}

/// The attempts that got no reply.
#[derive(Clone, Copy)]
pub struct Earlier {
    count: u8,
    first_left: Stamp,
    /// Only this knows whether they arrived.
    memory: Memory,
}

/// What an endpoint remembers of her messages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Memory {
    /// The circuit key of its process, which is new at each start.
    pub process: CircuitKey,
    /// From the circuit's welcome.
    pub record: u64,
}

/// An attempt that a circuit has taken. Until a cell has left, it can still go by another.
pub struct Flight {
    pub attempt: Attempt,
    /// Its request's, and its reply's once that has come.
    pub cells: u32,
    pub left: Option<Left>,
    pub ticket: Ticket,
}

pub struct Left {
    pub owed: InFlight,
    pub first_payload: Stamp,
    pub last_payload: Stamp,
}

impl Attempt {
    /// A stream's steps have numbers of their own, and whoever runs the stream sends them again.
    pub fn is_message(&self) -> bool {
        matches!(self.offer.request, Request::Message { .. })
    }

    /// Whether it is a stream's step that sends much, or only fetches. All else goes before those.
    pub fn is_bulk(&self) -> bool {
        let request = &self.offer.request;
        !self.is_message()
            && (request.cargo().len() > CHUNK_BYTES / 2 || request.cargo().is_empty() && request.room() > 0)
    }

    /// Whether it may leave for this `memory` now. She may have slept or been paused for any time since the last.
    pub fn may_leave(&self, memory: Memory, now: Stamp) -> bool {
        self.earlier.is_none_or(|it| it.memory == memory && now.at_most_since(it.first_left) < RETRY_WITHIN)
    }

    /// The next attempt, if there may be one, after this one left for `memory` and got no reply.
    pub fn again(mut self, left: Stamp, memory: Memory, now: Stamp) -> Option<Self> {
        let earlier = self.earlier.get_or_insert(Earlier { count: 0, first_left: left, memory });
        earlier.count += 1;
        let in_time = now.at_most_since(earlier.first_left) + PATIENCE < RETRY_WITHIN;
        let allowed = earlier.count < MOST_ATTEMPTS && in_time && self.is_message();
        (self.offer.tag, self.since) = (self.offer.tag + Offer::TAGS, now);
        allowed.then_some(self)
    }
}
