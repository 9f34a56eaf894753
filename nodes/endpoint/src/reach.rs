//! Which of the cooperative's nodes this endpoint reaches.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Peer;
use alibi_records::receipts::NotSaved;
use alibi_records::witness::{GroupName, WitnessSet};
use alibi_rpc::{Error, GetRelease};
use futures_util::future::join_all;

use crate::backend::Backend;

const PING_TIMEOUT: Duration = Duration::from_millis(1500);
/// As many as take an endpoint's runs.
const SHARDS_TRIED: usize = 3;

impl Backend {
    pub async fn unreached(&self, peers: Vec<Peer>) -> Vec<SocketAddr> {
        let unreached = async |peer: Peer| {
            let answer = self.node.call(peer, &GetRelease, PING_TIMEOUT).await;
            matches!(answer, Err(Error::TimedOut | Error::Unreachable(_))).then_some(peer.address)
        };
        join_all(Vec::from_iter(peers.into_iter().map(unreached))).await.into_iter().flatten().collect()
    }

    /// Of the set in force. An idle endpoint has not heard of a change, and a new witness may have an old one's address.
    pub async fn unreached_witnesses(&self) -> (WitnessSet, Vec<SocketAddr>) {
        let known = self.witnesses.set();
        let read = self.witnesses.read(GroupName::Directory, PING_TIMEOUT);
        let (unreached, _) = tokio::join!(self.unreached(known.members.clone()), read);
        match self.witnesses.set() {
            set if set.members == known.members => (set, unreached),
            set => (set.clone(), self.unreached(set.members).await),
        }
    }

    /// Without a quorum of them, no file gets a verdict.
    pub async fn lacks_witnesses(&self) -> bool {
        let (set, unreached) = self.unreached_witnesses().await;
        set.members.len() - unreached.len() < set.quorum()
    }

    /// A log that is only slow or electing a leader does not count, since all its replicas answer.
    pub async fn lacks_log(&self) -> bool {
        let roster = self.directory.view().roster.clone();
        let is_lacking = async |shard| {
            let (saved, unreached) =
                tokio::join!(self.log.try_saving(shard, PING_TIMEOUT), self.unreached(roster.log_replicas(shard)));
            saved == Err(NotSaved::Unreachable) && !unreached.is_empty()
        };
        let shards = roster.open_shards().into_iter().take(SHARDS_TRIED);
        join_all(Vec::from_iter(shards.map(is_lacking))).await.into_iter().min() == Some(true)
    }
}
