//! What a client is offered, and what it tells of each offer.

use alibi_base::{PublicKey, Stamp};
use alibi_proof::Verdict;
use alibi_protocol::service::{Reply, Request};
use alibi_receipts::ClaimId;

use crate::Refusal;

/// A round trip to make.
#[derive(Debug, Clone)]
pub struct Offer {
    /// Names it in events. In the lab it also marks the payload cells.
    pub tag: u64,
    pub request: Request,
}

impl Offer {
    pub fn message(tag: u64, service: &str, body: Vec<u8>) -> Self {
        Self { tag, request: Request::Message { service: service.to_owned(), body } }
    }
}

/// An offer ends in `Refused`, or goes through `Sent`, `Ended` and `Saved`.
#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    /// No payload left, and none will.
    Refused { tag: u64, cause: Refusal },
    /// The first payload cell is leaving.
    Sent { tag: u64, id: ClaimId, relays: [PublicKey; 3], snapshot: u64 },
    /// The reply came, or the wait for it is over. An Unproved `verdict` has now been counted against the circuit;
    /// a Proved one is only the client's own view until the log gives its own.
    Ended { tag: u64, id: ClaimId, reply: Option<Reply>, verdict: Verdict, last_payload: Stamp },
    /// The log has the receipt on a majority's disks. `tag` is `None` for a claim from before a restart.
    Saved { tag: Option<u64>, id: ClaimId, verdict: Verdict },
    /// Payload can leave now.
    Ready,
    /// Offers are refused until `Ready`.
    Blocked(Refusal),
    /// The session's claims and its closing count are saved, and its circuits are gone.
    Closed,
}
