//! The operator's way to ask an endpoint how it fares. An endpoint has no port for calls, so a replica calls it back.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::NotSaved;
use alibi_replica::Unavailable;
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};

/// From the operator to a replica, and on to the endpoint. The reply is `None` if that replica cannot reach it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Examine {
    pub endpoint: PublicKey,
    /// The same through every replica, so that the endpoint does the work once.
    pub nonce: u64,
}

impl Call for Examine {
    const NAME: &'static str = "directory.checkup.2";
    type Reply = Result<Option<Checkup>, Unavailable>;
}

/// What an endpoint has just found by trying.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Checkup {
    /// Whether it can confirm its place, without which it carries no payload.
    pub in_place: bool,
    /// Whether it got the quorum-confirmed read that a lease needs.
    pub reads_directory: bool,
    /// For each shard, whether a write went all the way to a majority's disks.
    pub shards: Vec<Result<(), NotSaved>>,
    /// The planners, the witnesses, and the replicas of the directory and the log, that it cannot reach directly.
    pub unreached: Vec<SocketAddr>,
    /// Whether it lists an inbox that would store no message.
    pub inbox_down: bool,
    /// Why it cannot write its roll, without which it confirms no item.
    pub roll_fault: Option<String>,
    /// `None` while it is still looking. It tells what it finds when it is asked again with the same nonce.
    pub stores: Option<StoresFound>,
    /// Whether it loses packets on its way to several hosts.
    pub is_lossy: bool,
    /// How many set-ups a second come to no circuit, if they make a flood.
    pub flood_per_s: Option<u64>,
}

/// How the stores of an endpoint's inboxes stand against its roll of stored items.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StoresFound {
    /// How many items are in no store that can be read.
    pub missing: u64,
    /// Whether it cannot name all that was stored, and so cannot tell whether others are.
    pub may_be_more: bool,
    /// A sentence for each store that is not known to be whole.
    pub faults: Vec<String>,
}

impl Examine {
    /// What an endpoint may spend on trying, which is enough for an election.
    pub const TRYING: Duration = Duration::from_secs(3);
    pub const TIMEOUT: Duration = Duration::from_secs(5);

    pub(crate) async fn pass_on(self, node: Node) -> <Self as Call>::Reply {
        let Some(endpoint) = node.connected(self.endpoint) else { return Ok(None) };
        node.call(endpoint, &self, Self::TIMEOUT).await.unwrap_or(Ok(None))
    }
}
