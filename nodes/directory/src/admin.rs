//! Calls that people make: the operator's changes, and a reader's way to the log.

use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_records::Network;
use alibi_records::registration::Standing;
use alibi_records::roster::Member;
use alibi_replica::Group;
use alibi_rpc::Node;

use crate::Error;
use crate::calls::{ChangeRoster, GetLogShards, GetStandings};

const TIMEOUT: Duration = Duration::from_secs(20);
const MEMBERS_A_CALL: usize = 10_000;

/// The replicas of each log shard, for a client, an editor or the operator.
pub async fn log_shards(node: &Node, network: &Network) -> Result<Vec<Vec<Peer>>, Error> {
    Group::new(node, &network.directory_peers()).call_any(&GetLogShards, TIMEOUT).await
}

/// Changes the roster. Its node must hold an operator key.
#[derive(Clone)]
pub struct Admin(Group);

impl Admin {
    pub fn new(node: &Node, network: &Network) -> Self {
        Self(Group::new(node, &network.directory_peers()))
    }

    /// Adds members, or replaces those with the same keys. For an anchor this also lifts a suspension.
    pub async fn enrol(&self, members: Vec<Member>) -> Result<(), Error> {
        for some in members.chunks(MEMBERS_A_CALL) {
            self.0.call(&ChangeRoster { enrolled: some.to_vec(), removed: Vec::new() }, TIMEOUT).await?;
        }
        Ok(())
    }

    pub async fn remove(&self, keys: Vec<PublicKey>) -> Result<(), Error> {
        self.0.call(&ChangeRoster { enrolled: Vec::new(), removed: keys }, TIMEOUT).await
    }

    /// Every node that has registered, listed or not.
    pub async fn standings(&self) -> Result<Vec<(PublicKey, Standing)>, Error> {
        self.0.call_any(&GetStandings, TIMEOUT).await
    }
}
