//! The one check that admits a snapshot's signed head, whether it comes with a lease, a plan, contacts or a sign.

use std::collections::VecDeque;

use alibi_base::planted::{Fault, planted};
use alibi_records::DirectoryKeys;
use alibi_records::snapshot::{SignedHead, VerifiedHead};
use alibi_records::succession::Succession;

const REMEMBERED: usize = 8;

/// Thousands of clients are handed the same head, and one check of its signature serves them all.
pub struct Heads {
    keys: DirectoryKeys,
    checked: VecDeque<VerifiedHead>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BadHead {
    UnknownSigner,
    Rewound { used: u64, offered: u64 },
}

impl Heads {
    pub fn new(keys: DirectoryKeys) -> Self {
        Self { keys, checked: VecDeque::new() }
    }

    pub fn keys(&self) -> &DirectoryKeys {
        &self.keys
    }

    /// Admits a head that a key in force has signed, unless it is older than the newest that her home has `used` (P4).
    pub fn admit(&mut self, head: &SignedHead, used: u64) -> Result<VerifiedHead, BadHead> {
        let head = self.verify(head).ok_or(BadHead::UnknownSigner)?;
        match head.number < used && !planted(Fault::OlderSnapshot) {
            true => Err(BadHead::Rewound { used, offered: head.number }),
            false => Ok(head),
        }
    }

    fn verify(&mut self, head: &SignedHead) -> Option<VerifiedHead> {
        if let Some(known) = self.checked.iter().find(|known| known.signed() == head) {
            return Some(*known);
        }
        let verified = self.keys.verify(head)?;
        self.checked.truncate(REMEMBERED - 1);
        self.checked.push_front(verified);
        Some(verified)
    }

    /// Takes the keys that these [lead to](DirectoryKeys::follow), if those have signed the head.
    pub fn follow(&mut self, successions: &[Succession], head: &SignedHead) -> &mut Self {
        if self.keys.follow(successions, head) {
            self.checked.clear();
        }
        self
    }
}
