//! Raft's messages between replicas, and sending them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Node};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::backing::Backing;
use crate::epoch::Within;
use crate::fitness::Fitness;
use crate::raft::{self, Types, Vote};
use crate::roll::Roll;
use crate::store::manifest::{MAX_MANIFEST, Manifest};
use crate::store::wal::BATCH_BYTES;
use crate::{MAX_COMMAND, Unavailable};

/// For heartbeats and pre-votes. When one of these meets silence, the connection is dialled afresh.
const SHORT_TIMEOUT: Duration = Duration::from_millis(600);
/// For calls that wait for the disk.
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const SLOWEST_LINK_BYTES_PER_S: u64 = 256 << 10;
/// A dead peer fails a call long before this. A live one may have terabytes to copy.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(Serialize, Deserialize)]
pub(crate) struct Append(pub AppendEntriesRequest<Types>);

impl Call for Append {
    const NAME: &'static str = "replica.append.4";
    const MAX_REQUEST: usize = MAX_COMMAND + 2 * BATCH_BYTES as usize;
    type Reply = Result<StreamAppendResult<Types>, Unavailable>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Canvass {
    pub request: VoteRequest<Types>,
    pub pre_vote: bool,
    /// Whether the candidate could do a leader's work.
    pub is_fit: bool,
}

impl Call for Canvass {
    const NAME: &'static str = "replica.canvass.4";
    type Reply = Result<VoteResponse<Types>, Unavailable>;
}

/// Has a follower copy the files of a save from the caller, then adopt it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Install(pub Vote, pub Arc<Manifest>);

impl Call for Install {
    const NAME: &'static str = "replica.install.4";
    const MAX_REQUEST: usize = MAX_MANIFEST;
    type Reply = Result<SnapshotResponse<Types>, Unavailable>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HandOver(pub TransferLeaderRequest<Types>);

impl Call for HandOver {
    const NAME: &'static str = "replica.hand-over.4";
    type Reply = Result<TransferLeaderResponse<Types>, Unavailable>;
}

/// Asks the leader how many entries a read that begins now must see.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadIndex;

impl Call for ReadIndex {
    const NAME: &'static str = "replica.read-index.2";
    type Reply = Result<u64, Unavailable>;
}

#[derive(Clone)]
pub(crate) struct Network {
    pub node: Node,
    pub epoch: Epoch,
    pub roll: Arc<Roll>,
    pub backing: Arc<Backing>,
    pub fitness: Arc<Fitness>,
}

pub(crate) struct Link {
    network: Network,
    peer: Peer,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, key: PublicKey, address: &SocketAddr) -> Link {
        Link { network: self.clone(), peer: Peer { key, address: *address } }
    }
}

impl Link {
    async fn call<T>(
        &self,
        call: impl Call<Reply = Result<T, Unavailable>>,
        timeout: Duration,
    ) -> Result<T, Unreachable<Types>> {
        let Network { node, epoch, roll, .. } = &self.network;
        let unless_barred = || match roll.is_barred(*epoch, &self.peer.key) {
            true => Err(Unreachable::new(&alibi_rpc::Error::Denied)),
            false => Ok(()),
        };
        unless_barred()?;
        let reply = node.call(self.peer, &Within(*epoch, call), timeout).await.map_err(|why| Unreachable::new(&why))?;
        unless_barred()?;
        reply.map_err(|why| Unreachable::new(&why))
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Arc<Manifest>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        if planted(Fault::SavedEarly) && !request.entries.is_empty() {
            // The follower counts as holding whatever was sent to it, whether or not it says so.
            let sent = request.last_log_id();
            let answer = self.call(Append(request), Duration::from_millis(50)).await;
            return Ok(answer.unwrap_or(Ok(sent)).map_err(Into::into));
        }
        let timeout = match request.entries.iter().map(raft::weight).sum::<u64>() {
            0 => SHORT_TIMEOUT,
            bytes => SYNC_TIMEOUT + Duration::from_secs(bytes / SLOWEST_LINK_BYTES_PER_S),
        };
        Ok(self.call(Append(request), timeout).await?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(Canvass { request, pre_vote: false, is_fit: true }, SYNC_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.network.backing.backs(&request);
        let is_fit = self.network.fitness.is_fit();
        Ok(self.call(Canvass { request, pre_vote: true, is_fit }, SHORT_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Arc<Manifest>>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.call(Install(vote, snapshot.snapshot), INSTALL_TIMEOUT) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(HandOver(request), SHORT_TIMEOUT).await?)
    }
}
