//! What ties the log's word on an item to a history that outside cosigners have signed.
//!
//! A cosigner signs only checkpoints. So a certificate carries one, and the proof that its tree has a record which the sender
//! signed for that item, story and policy. Everyone who requires that cosigner sees the same tree, and so an audit finds the item.

use alibi_base::{Hash, codec};
use alibi_proof::Policy;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::receipts::{Checkpoint, ClientKey, Context, Record, Session, check_signatures};
use crate::word::Word;

/// A record, and its place in a tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// Without its policy, which can be long, and which the word has.
    context: Context,
    record: Record,
    index: u64,
    path: Vec<Hash>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Footing {
    checkpoint: Checkpoint,
    /// A [`Located`], in Base64.
    record: String,
}

impl Located {
    pub fn new(context: Context, record: Record, index: u64, path: Vec<Hash>) -> Self {
        Self { context: Context { policy: Policy::default(), ..context }, record, index, path }
    }

    pub fn story(&self) -> Option<&str> {
        self.context.session.story.as_deref()
    }
}

impl Footing {
    pub fn new(checkpoint: Checkpoint, located: &Located) -> Self {
        Self { checkpoint, record: BASE64_STANDARD.encode(codec::encode(located)) }
    }

    /// The checkpoint, if the network's log signed it and its tree has the sender's record of this word's item.
    pub fn check(&self, word: &Word, network: &Network) -> Option<&Checkpoint> {
        let Located { mut context, record, index, path } =
            codec::decode(&BASE64_STANDARD.decode(&self.record).ok()?).ok()?;
        let left_out = std::mem::replace(&mut context.policy, word.policy.clone());
        let Session { client, item, story, .. } = &context.session;
        let tree = self.checkpoint.verify(network, self.checkpoint.shard()?).ok()?;
        let holds = (client, *item, story) == (&word.sender, Some(word.item), &word.story)
            && left_out == Policy::default()
            && record.run.context == context.hash()
            && check_signatures([ClientKey::new(*client).signature(&record.run)]) == [true]
            && tree.includes(&[(index, record.leaf())], &path);
        holds.then_some(&self.checkpoint)
    }
}
