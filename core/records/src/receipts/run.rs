//! What a client signs: the opening of a session, a run of claims, a word on a circuit, or the count that closes the session.

use std::time::Duration;

use alibi_base::{Hash, Identity, PublicKey, Signature};
use alibi_proof::Reason;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::receipts::{AllClear, SessionId, Shift, Times, with_encoding};
use crate::snapshot::SnapshotId;

/// The most claims under one signature.
pub const MAX_CLAIMS: usize = 64;
/// A closing count that closes nothing. Before sessions had openings, it was the trace of a client that had died.
pub const UNKNOWN_COUNT: u64 = u64::MAX;
/// Payload leaves only this long after a saved opening was signed. So a session that sent anything on some day has a
/// record of that day or the one before, whatever became of its client.
pub const OPENING_LASTS: Duration = Duration::from_secs(24 * 3600);
/// How long a reporter's app of release 0.7.0 keeps a session open for her next command.
pub const LENT_FOR: Duration = Duration::from_secs(10);
/// Such a session numbers its openings from here, so an audit knows that its count is worth waiting for.
pub const FIRST_LENT_OPENING: u32 = 1 << 31;
const PURPOSE: &str = "alibi run 1";

/// Most runs have one claim, which then needs no allocation on any replica.
pub type Claims = SmallVec<[Claim; 1]>;

/// A signed statement under one context. Once signed it is resent unchanged: a retry is known by its bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The hash of its [`Context`](crate::receipts::Context).
    pub context: Hash,
    pub body: Body,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// From 1 to [`MAX_CLAIMS`], by rising `seq`. They need not be consecutive.
    Claims(Claims),
    /// The session is over, and its claims are those numbered `0..count`, unless that is [`UNKNOWN_COUNT`].
    Close {
        count: u64,
    },
    /// The session may send payload. A long one opens again, under the next number, lest that be taken for a retry.
    Open {
        number: u32,
    },
    Shift(Shift),
    AllClear(AllClear),
    /// The circuit held up this round trip, or one under way, and gave no answer in time for [`AllClear::AWAITED_FOR`].
    Outage {
        seq: u64,
    },
}

/// What the client measured of one round trip. The verdict is the log's to give.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub seq: u64,
    /// The snapshot in use when the payload left.
    pub snapshot: SnapshotId,
    /// The age of the lease on that snapshot when the round trip ended.
    pub lease_age_ms: u32,
    /// The times, or why the client has none that it can vouch for.
    #[serde(with = "super::stored::Measured")]
    pub measured: Result<Times, Reason>,
}

/// A claim's name, which is also its receipt's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimId {
    pub session: SessionId,
    pub seq: u64,
}

alibi_base::byte_string!(
    /// A hash of a whole run, by which the log's answer names it.
    RunId,
    16
);

impl std::fmt::Display for ClaimId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.session, self.seq)
    }
}

impl Run {
    /// Signs claims, in any order, of the context with this hash. There must be from 1 to [`MAX_CLAIMS`].
    pub fn sign(client: &Identity, context: Hash, mut claims: Vec<Claim>) -> Self {
        claims.sort_unstable_by_key(|claim| claim.seq);
        let run = Self::with_body(client, context, Body::Claims(claims.as_slice().into()));
        assert!(run.is_well_formed(), "a run holds 1 to {MAX_CLAIMS} distinct claims");
        run
    }

    /// Signs a session's opening, under any of its contexts.
    pub fn open(client: &Identity, context: Hash, number: u32) -> Self {
        Self::with_body(client, context, Body::Open { number })
    }

    /// Signs [`Body::DELIVERY`], under a context of that bureau's.
    pub fn delivery(client: &Identity, context: Hash) -> Self {
        Self::with_body(client, context, Body::DELIVERY)
    }

    /// Signs [`Body::HANDOVER`], likewise.
    pub fn handover(client: &Identity, context: Hash) -> Self {
        Self::with_body(client, context, Body::HANDOVER)
    }

    /// Signs a shift, under its circuit's context.
    pub fn shift(client: &Identity, context: Hash, shift: Shift) -> Self {
        Self::with_body(client, context, Body::Shift(shift))
    }

    pub fn outage(client: &Identity, context: Hash, seq: u64) -> Self {
        Self::with_body(client, context, Body::Outage { seq })
    }

    /// Signs an all-clear, under its circuit's context.
    pub fn all_clear(client: &Identity, context: Hash, all_clear: AllClear) -> Self {
        Self::with_body(client, context, Body::AllClear(all_clear))
    }

    /// Signs a session's closing count, under any of its contexts.
    pub fn close(client: &Identity, context: Hash, count: u64) -> Self {
        Self::with_body(client, context, Body::Close { count })
    }

    fn with_body(client: &Identity, context: Hash, body: Body) -> Self {
        let signature = client.sign_bare(&message(&context, &body));
        Self { context, body, signature }
    }

    pub fn is_signed_by(&self, client: &PublicKey) -> bool {
        client.verifies_bare(&message(&self.context, &self.body), &self.signature)
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.body, Body::Open { .. })
    }

    pub fn id(&self) -> RunId {
        RunId(crate::receipts::short_hash(PURPOSE, self))
    }

    pub fn claims(&self) -> &[Claim] {
        self.body.claims()
    }

    pub fn is_well_formed(&self) -> bool {
        match &self.body {
            Body::Claims(claims) => {
                (1..=MAX_CLAIMS).contains(&claims.len()) && claims.is_sorted_by(|a, b| a.seq < b.seq)
            }
            Body::AllClear(all_clear) => all_clear.is_well_formed(),
            Body::Close { .. } | Body::Open { .. } | Body::Shift(_) | Body::Outage { .. } => true,
        }
    }
}

/// The bytes that a client signs.
pub(crate) fn message(context: &Hash, body: &Body) -> Vec<u8> {
    with_encoding(&(context, body), |bytes| Signature::message(PURPOSE, bytes))
}

impl Body {
    /// The sender's word that a bureau has stored the session's sealed item. It is an opening, so the witnesses keep it.
    pub const DELIVERY: Self = Self::Open { number: u32::MAX };
    /// Her word that a bureau has taken every piece of it from the sessions of its tag. It is saved before she has the bureau
    /// store them, and so before any editor can have the item.
    pub const HANDOVER: Self = Self::Open { number: u32::MAX - 1 };

    /// Whether it is one of those two.
    pub fn says_all_has_gone(&self) -> bool {
        [Self::DELIVERY, Self::HANDOVER].contains(self)
    }

    pub fn opens_a_lent_session(&self) -> bool {
        matches!(self, Self::Open { number: FIRST_LENT_OPENING.. }) && !self.says_all_has_gone()
    }

    /// Empty for an opening or a closing count.
    pub fn claims(&self) -> &[Claim] {
        match self {
            Self::Claims(claims) => claims,
            _ => &[],
        }
    }

    pub fn claims_mut(&mut self) -> &mut [Claim] {
        match self {
            Self::Claims(claims) => claims,
            _ => &mut [],
        }
    }
}
