//! Checking the directory's signature on a snapshot's head.

use std::collections::VecDeque;

use alibi_records::DirectoryKeys;
use alibi_records::snapshot::{SignedHead, VerifiedHead};
use alibi_records::succession::Succession;

const REMEMBERED: usize = 8;

/// Thousands of clients are handed the same head, and one check of its signature serves them all.
pub struct Heads {
    keys: DirectoryKeys,
    checked: VecDeque<VerifiedHead>,
}

impl Heads {
    pub fn new(keys: DirectoryKeys) -> Self {
        Self { keys, checked: VecDeque::new() }
    }

    pub fn keys(&self) -> &DirectoryKeys {
        &self.keys
    }

    pub fn verify(&mut self, head: &SignedHead) -> Option<VerifiedHead> {
        if let Some(known) = self.checked.iter().find(|known| known.signed() == head) {
            return Some(*known);
        }
        let verified = self.keys.verify(head)?;
        self.checked.truncate(REMEMBERED - 1);
        self.checked.push_front(verified);
        Some(verified)
    }

    /// The same for a head whose key these may [lead to](DirectoryKeys::follow).
    pub fn verify_after(&mut self, successions: &[Succession], head: &SignedHead) -> Option<VerifiedHead> {
        if self.keys.follow(successions, head) {
            self.checked.clear();
        }
        self.verify(head)
    }
}
