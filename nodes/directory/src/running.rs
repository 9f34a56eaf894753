//! Asking the anchors and planners [what they run](Running). They may take calls only from those whom they have called.

use std::time::Duration;

use alibi_base::PublicKey;
use alibi_replica::Unavailable;
use alibi_rpc::{Call, Error, Node};
use alibi_witness::{GetRunning, Running};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

/// From the operator to a replica, and on to each of these nodes that it can reach. An earlier release gives `None`.
#[derive(Serialize, Deserialize)]
pub struct AskNodes(pub Vec<PublicKey>);

impl Call for AskNodes {
    const NAME: &'static str = "directory.running";
    const MAX_REPLY: usize = 64 << 20;
    type Reply = Result<Vec<(PublicKey, Option<Running>)>, Unavailable>;
}

impl AskNodes {
    pub const MOST: usize = 1000;
    /// For each node.
    pub const TIME: Duration = Duration::from_secs(3);

    pub(crate) async fn pass_on(self, node: Node) -> <Self as Call>::Reply {
        let ask = async |key| match node.call(node.connected(key)?, &GetRunning, Self::TIME).await {
            Ok(running) => Some((key, Some(running))),
            Err(why) => (why == Error::UnknownCall).then_some((key, None)),
        };
        Ok(join_all(self.0.into_iter().map(ask)).await.into_iter().flatten().collect())
    }
}
