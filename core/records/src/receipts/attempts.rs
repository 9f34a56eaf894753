//! What the network remembers of the sessions in which a reporter has tried to send one item.

use alibi_base::PublicKey;
use serde::{Deserialize, Serialize};

use crate::receipts::{Day, ItemTag, Session, SessionId, short_hash};

/// The most attempts at one item that can be counted.
pub const MOST_ATTEMPTS: usize = 1_000;

alibi_base::byte_string!(
    /// One sender's item. Another reporter who has seen its tag can add no attempt to it.
    ItemMark,
    16
);

/// Says that a session was an attempt at an item. It tells nothing to whoever lacks the item's tag.
pub type Attempt = (ItemMark, SessionId);

/// The default is that there were none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attempts {
    pub sessions: u64,
    /// Those of which no shard that answered has a closing count, and which may have sent any amount.
    pub unclosed: u64,
    /// Those of the unclosed of which no such shard has any record.
    pub lost: u64,
    /// Round trips. A missing one is within its session's count, and has no receipt.
    pub proved: u64,
    pub unproved: u64,
    pub missing: u64,
    /// Some of their records were pruned, or were too many to count.
    pub is_partial: bool,
    /// A shard that may have more did not answer.
    pub is_unanswered: bool,
    /// The day on which the witnesses were founded anew, and so forgot the attempts until then.
    pub founded: Option<Day>,
}

impl ItemMark {
    pub fn new(client: &PublicKey, item: ItemTag) -> Self {
        Self(short_hash("alibi item mark 1", &(client, item)))
    }
}

impl Session {
    pub fn attempt(&self) -> Option<Attempt> {
        Some((ItemMark::new(&self.client, self.item?), self.id()))
    }
}
