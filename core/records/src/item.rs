//! A sender's word on which files an item holds.

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::receipts::ItemTag;

const STATEMENT: &str = "alibi statement of an item 1";

/// One of an item's files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listed {
    /// As the sender gives it. It is text, which may not be safe as a path.
    pub path: String,
    pub size: u64,
    pub sha256: Hash,
}

/// Says that the sessions of hers which name this tag carry these files. Its size does not grow with theirs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    pub sender: PublicKey,
    pub story: String,
    pub item: ItemTag,
    /// How many files there are, and the hash of their list.
    pub files: u64,
    pub listing: Hash,
    signature: Signature,
}

impl Statement {
    pub fn new(sender: &Identity, story: String, item: ItemTag, listed: &[Listed]) -> Self {
        let (files, listing, signature) = (listed.len() as u64, hash_of(listed), Signature([0; 64]));
        let unsigned = Self { sender: sender.public(), story, item, files, listing, signature };
        Self { signature: sender.sign(STATEMENT, &unsigned.message()), ..unsigned }
    }

    pub fn is_signed(&self) -> bool {
        self.sender.verifies(STATEMENT, &self.message(), &self.signature)
    }

    pub fn lists(&self, listed: &[Listed]) -> bool {
        (self.files, self.listing) == (listed.len() as u64, hash_of(listed))
    }

    fn message(&self) -> Vec<u8> {
        codec::encode(&(&self.story, self.item, self.files, self.listing))
    }
}

fn hash_of(listed: &[Listed]) -> Hash {
    Hash::of("alibi files of an item 1", listed)
}
