//! Telling a disk that only lags from one that has parted from the group, although both are [outgrown](crate::outgrowing).
//!
//! The replica cannot tell by itself. But old disks lead only after a [survey](crate::recovery) in which *all* their voters
//! knew of no later members. So none has led if one of those voters has run since before the change, and has come
//! through it with its disk. That voter is a *witness*.
//!
//! What a witness knows ends with its process, since any disk may be put back.

use std::time::Duration;

use alibi_rpc::Call;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::history::{History, Within};
use crate::member::Member;
use crate::outgrowing::outgrows;
use crate::raft::Members;
use crate::recovery::{ASK_AGAIN, ASK_TIMEOUT};

/// How long a voter that does not answer is tried.
const PATIENCE: Duration = Duration::from_secs(5);

/// Asks for the members when a replica's process first recovered on its present disk, and for those that it has now.
#[derive(Serialize, Deserialize)]
pub(crate) struct Testify;

impl Call for Testify {
    const NAME: &'static str = "replica.testify";
    type Reply = Option<(Members, Members)>;
}

impl Member {
    pub fn testify(&self) -> <Testify as Call>::Reply {
        let first = self.first_members.lock();
        Some((first.clone()?, self.state.members()))
    }

    pub fn is_disk_outgrown(&self, history: History) -> bool {
        outgrows(&self.roll.committed(history), &self.report().newest)
    }

    pub async fn has_witness(&self, history: History) -> bool {
        let own = self.report().newest;
        let is_known = |key| own.get_node(&key).is_some() || self.state.has_departed(&key);
        let ask = async |peer| loop {
            match self.node.call(peer, &Within(history, Testify), ASK_TIMEOUT).await {
                Ok(answer) => return answer,
                Err(_) => sleep(ASK_AGAIN).await,
            }
        };
        let others = self.roll.others().into_iter().filter(|peer| own.voter_ids().any(|voter| voter == peer.key));
        let mut answers: FuturesUnordered<_> = others.map(|peer| timeout(PATIENCE, ask(peer))).collect();
        while let Some(answer) = answers.next().await {
            if let Ok(Some((first, now))) = answer
                && first.log_id() <= own.log_id()
                && first.voter_ids().all(is_known)
                && outgrows(&now, &own)
                && !outgrows(&self.roll.committed(history), &now)
            {
                return true;
            }
        }
        false
    }

    /// Returns once this replica, having recovered before, is shown only to lag. It has then forgotten no promise.
    pub async fn prove_lagging(&self) -> History {
        loop {
            let history = self.roll.history().filter(|_| self.first_members.lock().is_some());
            if let Some(history) = history
                && self.is_disk_outgrown(history)
                && !self.roll.awaits_strangers(history)
                && self.has_witness(history).await
            {
                return history;
            }
            sleep(ASK_AGAIN).await;
        }
    }
}
