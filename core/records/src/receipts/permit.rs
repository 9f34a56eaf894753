//! The log's word that a key is an editor's, and on what it let her read.

use alibi_base::{Identity, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::receipts::{Checkpoint, Day, Filter};
use crate::vouched::Mark;

const PURPOSE: &str = "alibi permit 1";

/// On `day`, the roster gave `editor` every receipt of some scope. It names the checkpoints at which she read, so
/// it is of no use for later receipts, which she may have had no right to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permit {
    pub editor: PublicKey,
    pub day: Day,
    pub checkpoints: Vec<Checkpoint>,
    signature: Signature,
}

impl Permit {
    pub fn sign(editor: PublicKey, scope: &Filter, day: Day, checkpoints: Vec<Checkpoint>, log_key: &Identity) -> Self {
        let signature = log_key.sign(PURPOSE, &codec::encode(&(editor, scope, day, &checkpoints)));
        Self { editor, day, checkpoints, signature }
    }

    /// Whether this network's log gave it, for exactly this scope.
    #[must_use]
    pub fn is_for(&self, scope: &Filter, network: &Network) -> bool {
        self.mark(scope, network).is_some()
    }

    pub fn mark(&self, scope: &Filter, network: &Network) -> Option<Mark> {
        network.mark_of(PURPOSE, &codec::encode(&(self.editor, scope, self.day, &self.checkpoints)), &self.signature)
    }
}
