//! Checking the directory's signature on a snapshot's head.

use std::collections::VecDeque;

use alibi_base::PublicKey;
use alibi_records::snapshot::{SignedHead, VerifiedHead};

const REMEMBERED: usize = 8;

/// Thousands of clients are handed the same head, and one check of its signature serves them all.
pub struct Heads {
    snapshot_keys: Vec<PublicKey>,
    checked: VecDeque<VerifiedHead>,
}

impl Heads {
    pub fn new(snapshot_keys: Vec<PublicKey>) -> Self {
        Self { snapshot_keys, checked: VecDeque::new() }
    }

    pub fn verify(&mut self, head: &SignedHead) -> Option<VerifiedHead> {
        if let Some(known) = self.checked.iter().find(|known| known.signed() == head) {
            return Some(*known);
        }
        let verified = head.verify(&self.snapshot_keys).ok()?;
        self.checked.truncate(REMEMBERED - 1);
        self.checked.push_front(verified);
        Some(verified)
    }
}
