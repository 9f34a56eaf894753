//! What the witnesses and the endpoints keep of a shard.

use alibi_base::{Identity, PublicKey, Signature, codec};
use alibi_directory::Deposit;
use alibi_records::receipts::Day;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::witness::Epoch;
use serde::{Deserialize, Serialize};

use crate::TILE_LEAVES;
use crate::days::Span;

/// How far a shard had come. It says nothing of any reporter or story.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// What a checkpoint of that moment says. The log signs one only once the witnesses hold as much.
    pub tree: TreeHead,
    /// The same tree up to its last whole tile. Once the leaves after that are pruned, no more can be proved.
    pub whole_tiles: TreeHead,
    /// By these a restore tells which days its copy lacks.
    pub(crate) spans: Vec<Span>,
    /// The sum of the versions that releases up to 0.8 gave the holds.
    pub(crate) hold_changes: u64,
}

/// What an endpoint keeps. Its disk is apart from the shard's, which the witnesses' may not be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The shard's, if it gave this to an endpoint.
    pub(crate) signature: Option<Signature>,
    pub(crate) epoch: Epoch,
    pub(crate) head: Head,
    /// How many of the head's last spans the shard lacked.
    pub(crate) missing: usize,
}

impl Bookmark {
    pub(crate) fn given_to(self, endpoint: PublicKey, shard: u16, log_key: &Identity) -> Self {
        Self { signature: Some(Deposit::sign(shard, endpoint, &codec::encode(&self), log_key)), ..self }
    }

    pub(crate) fn into_deposit(mut self, shard: u16) -> Option<Deposit> {
        let signature = self.signature.take()?;
        Some(Deposit { shard, bookmark: codec::encode(&self), signature })
    }
}

/// A deposited bookmark, with each later day put back to this one.
pub fn limit_bookmark(bytes: &[u8], last: Day) -> Option<Vec<u8>> {
    let mut bookmark: Bookmark = codec::decode(bytes).ok()?;
    for span in &mut bookmark.head.spans {
        (span.first, span.last) = (span.first.min(last), span.last.min(last));
    }
    Some(codec::encode(&bookmark))
}

impl Head {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes).ok()
    }

    /// The spans of its own tree. Those that the shard lacked follow them.
    pub(crate) fn filed(&self) -> &[Span] {
        let is_last = |span: &Span| span.tree.is_some_and(|it| it.size == self.tree.size.next_multiple_of(TILE_LEAVES));
        &self.spans[..self.spans.iter().position(is_last).map_or(0, |last| last + 1)]
    }
}
