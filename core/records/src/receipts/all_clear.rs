//! A client's word that a circuit was in time again, just after some of its round trips went Unproved.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::receipts::{ClaimId, MAX_CLAIMS, Session, SessionId};

/// How the nonce of a session ends whose client signs all-clears.
const MARK: [u8; 4] = *b"clr1";

/// It keeps those round trips from raising an alert. They stay Unproved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllClear {
    /// From 1 to [`MAX_CLAIMS`].
    pub seqs: Vec<u64>,
}

impl AllClear {
    /// Only an answer that comes this soon after a round trip has ended clears it.
    pub const SHOWN_WITHIN: Duration = Duration::from_secs(3);
    /// How long a desk waits for one, once it has the receipt.
    pub const AWAITED_FOR: Duration = Duration::from_secs(5);

    pub(crate) fn is_well_formed(&self) -> bool {
        (1..=MAX_CLAIMS).contains(&self.seqs.len())
    }

    pub fn ids(&self, session: SessionId) -> impl Iterator<Item = ClaimId> {
        self.seqs.iter().map(move |&seq| ClaimId { session, seq })
    }
}

impl Session {
    /// Makes it say that its client signs all-clears. Every record of the session signs its nonce.
    #[must_use]
    pub fn with_all_clears(mut self) -> Self {
        *self.nonce.last_chunk_mut().expect("a nonce is longer") = MARK;
        self
    }

    /// No client up to release 0.8.0 did, so the lack of one says nothing of its round trips.
    pub fn signs_all_clears(&self) -> bool {
        self.nonce.ends_with(&MARK)
    }
}
