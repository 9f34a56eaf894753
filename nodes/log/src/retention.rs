//! The signed record that pruning leaves.

use std::ops::Range;

use alibi_base::{Identity, PublicKey, Signature, codec};
use alibi_records::Network;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi pruning 1";

/// A segment's records were pruned. Its hashes stay in the tree, so every proof that was given still holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pruned {
    pub shard: u16,
    pub leaves: Range<u64>,
    /// The day of its receipts.
    pub day: Day,
    /// It is 0 if it is not known, as while the segment is kept for some that are held.
    pub receipts: u64,
    pub ordered_by: PublicKey,
    pub ordered_on: Day,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedPruned {
    pub pruned: Pruned,
    pub signature: Signature,
}

impl Pruned {
    /// One for this and a later segment, if they are of one day and one order.
    pub(crate) fn joined(&self, next: &Self) -> Option<Self> {
        let receipts = if self.receipts.min(next.receipts) > 0 { self.receipts + next.receipts } else { 0 };
        let is_alike = (self.day, self.ordered_by, self.ordered_on) == (next.day, next.ordered_by, next.ordered_on);
        is_alike.then(|| Self { leaves: self.leaves.start..next.leaves.end, receipts, ..self.clone() })
    }

    pub(crate) fn sign(self, log_key: &Identity) -> SignedPruned {
        SignedPruned { signature: log_key.sign(PURPOSE, &codec::encode(&self)), pruned: self }
    }
}

impl SignedPruned {
    #[must_use]
    pub fn is_signed(&self, network: &Network) -> bool {
        network.log_keys.iter().any(|key| key.verifies(PURPOSE, &codec::encode(&self.pruned), &self.signature))
    }
}

impl std::fmt::Display for Pruned {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { shard, day, receipts, ordered_by, ordered_on, .. } = self;
        let count = if *receipts > 0 { format!("{receipts} ") } else { String::new() };
        write!(f, "shard {shard}: {count}receipts of {day} were pruned on {ordered_on}, by operator {ordered_by:.12}")
    }
}
