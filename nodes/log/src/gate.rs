//! Who may read, as the directory has it now.
//!
//! A replica that is cut off from the directory goes on saving receipts, so its own copy of the roster cannot say who
//! may see them. Saving never passes through here.

use std::time::Duration;

use alibi_base::PublicKey;
use alibi_directory::Follower;
use alibi_records::roster::Role;
use alibi_rpc::Error;

/// Enough for an election in the directory. The reader then tries another replica.
const READ_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Gate {
    /// This replica's key.
    pub own: PublicKey,
    pub directory: Follower,
    /// Whether it also lets in the nodes that [count an item's attempts](crate::Census), for what shows no record.
    pub admits_counters: bool,
}

impl Gate {
    /// Whether a key is worth [admitting](Self::admit): an editor's, or a reporter's whose credential is at hand.
    pub fn has_heard_of(&self, key: &PublicKey) -> bool {
        self.directory.view().roster.role(key).is_some_and(|role| self.lets_in(role))
            || self.directory.admit(key, None).is_some()
    }

    /// Fetches a reporter's credential. Returns whether the directory answered.
    pub async fn inquire(self, stranger: PublicKey) -> bool {
        matches!(tokio::time::timeout(READ_PATIENCE, self.directory.credential(stranger)).await, Ok(Ok(_)))
    }

    /// The reader's role, by a quorum-confirmed read that begins after this call does.
    pub async fn admit(&self, reader: &PublicKey) -> Result<Role, Error> {
        match tokio::time::timeout(READ_PATIENCE, self.role_and_ledger(reader)).await {
            // The last news that a removed replica gets has no people in it.
            Ok(Ok(role)) if self.directory.view().roster.is_node(&self.own) => {
                role.filter(|role| self.lets_in(role)).ok_or(Error::Denied)
            }
            _ => {
                metrics::counter!("alibi_log_cut_off_reads_total").increment(1);
                Err(Error::CutOff)
            }
        }
    }

    fn lets_in(&self, role: &Role) -> bool {
        matches!(role, Role::Editor { .. } | Role::Client) || self.admits_counters && is_counter(role)
    }

    /// No read then shows what a prune that was confirmed before it has taken, whatever the shard has heard.
    async fn role_and_ledger(&self, reader: &PublicKey) -> Result<Option<Role>, alibi_directory::Error> {
        let role = self.directory.role_now(reader).await?;
        self.directory.ledger().await.map(|_| role)
    }
}

pub fn is_counter(role: &Role) -> bool {
    matches!(role, Role::Endpoint { .. } | Role::Log { .. })
}
