//! Raft's messages between replicas, both ends.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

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
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::backing::Backing;
use crate::barring::Reaches;
use crate::epoch::Within;
use crate::fitness::Fitness;
use crate::leadership::Watch;
use crate::member::Member;
use crate::raft::{self, LogId, Types, Vote};
use crate::recovery::Ask;
use crate::rejoining::Rejoin;
use crate::roll::Roll;
use crate::skipping::LastSave;
use crate::store::manifest::{MAX_MANIFEST, Manifest};
use crate::store::wal::BATCH_BYTES;
use crate::transfer::{Copy, Fetch};
use crate::{MAX_COMMAND, Unavailable, state};

/// For heartbeats and pre-votes. When one of these meets silence, the connection is dialled afresh.
const SHORT_TIMEOUT: Duration = Duration::from_millis(600);
/// For calls that wait for the disk.
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const SLOWEST_LINK_BYTES_PER_S: u64 = 256 << 10;
/// A dead peer fails a call long before this. A live one may have terabytes to copy.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(Serialize, Deserialize)]
struct Append(AppendEntriesRequest<Types>);

impl Call for Append {
    const NAME: &'static str = "replica.append.3";
    const MAX_REQUEST: usize = MAX_COMMAND + 2 * BATCH_BYTES as usize;
    type Reply = Result<StreamAppendResult<Types>, Unavailable>;
}

#[derive(Serialize, Deserialize)]
struct Canvass {
    request: VoteRequest<Types>,
    pre_vote: bool,
    /// Whether the candidate could do a leader's work.
    is_fit: bool,
}

impl Call for Canvass {
    const NAME: &'static str = "replica.canvass.3";
    type Reply = Result<VoteResponse<Types>, Unavailable>;
}

/// Has a follower copy the files of a save from the caller, then adopt it.
#[derive(Serialize, Deserialize)]
struct Install(Vote, Arc<Manifest>);

impl Call for Install {
    const NAME: &'static str = "replica.install.3";
    const MAX_REQUEST: usize = MAX_MANIFEST;
    type Reply = Result<SnapshotResponse<Types>, Unavailable>;
}

#[derive(Serialize, Deserialize)]
struct HandOver(TransferLeaderRequest<Types>);

impl Call for HandOver {
    const NAME: &'static str = "replica.hand-over.3";
    type Reply = Result<TransferLeaderResponse<Types>, Unavailable>;
}

/// Asks the leader how many entries a read that begins now must see.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadIndex;

impl Call for ReadIndex {
    const NAME: &'static str = "replica.read-index.2";
    type Reply = Result<u64, Unavailable>;
}

impl Member {
    /// Serves a call to the keys that `allow` accepts.
    pub fn serve<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
        self: &Arc<Self>,
        allow: fn(&Self, &PublicKey) -> bool,
        handler: impl Fn(Arc<Self>, PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        let (gate, member) = (self.clone(), self.clone());
        self.node.serve(move |key| allow(&gate, key), move |caller, call| handler(member.clone(), caller, call));
    }

    pub fn serve_peers(self: &Arc<Self>) {
        let members = |member: &Self, key: &PublicKey| member.roll.member(key).is_some();
        let named = |member: &Self, key: &PublicKey| member.roll.may_ask(key);
        self.serve(named, async |member, _, Ask| member.report());
        self.serve(named, async |member, _, Reaches(peer)| member.reaches(peer).await);
        self.serve_within(members, async |member, _, Append(request)| member.append(request).await);
        self.serve_within(members, async |member, _, canvass| member.vote(canvass).await);
        self.serve_within(members, async |member, caller, install| member.install(caller, install).await);
        self.serve_within(members, async |member, _, HandOver(request)| member.take_over(request).await);
        self.serve(members, async |member, _, Rejoin| member.let_rejoin().await);
        self.serve_within(members, async |member, _, ReadIndex| member.read_index().await);
        self.serve_within(members, async |member, _, cover| member.cover(cover).await);
        self.serve_within(members, async |member, _, LastSave| member.state.saved());
        self.serve_within(
            |member, key| member.roll.member(key).is_some() || *key == member.operator,
            async |member, _, fetch: Fetch| {
                let answer = member.disk.unless_reads_hang(fetch.answer(member.files.clone())).await;
                answer.map_err(|why| why.to_string())?
            },
        );
        let (roll, leadership) = (self.roll.clone(), self.leadership.subscribe());
        self.node.pass_on_among(move |key| roll.member(key));
        self.node.serve_admitted(move |_, watch: Watch| watch.answer(leadership.clone()));
    }

    async fn append(&self, request: AppendEntriesRequest<Types>) -> <Append as Call>::Reply {
        let raft = self.raft()?;
        if self.forks_from(&request) {
            self.abandon_fork();
            return Err(Unavailable::CatchingUp);
        }
        let result = raft.append_entries(request).await.map_err(stopping)?;
        *self.heard.lock() = Instant::now();
        Ok(result.map_err(Into::into))
    }

    /// Raft takes what a replica has applied to be in the log of every present leader.
    fn forks_from(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let Some(applied) = self.state.position() else { return false };
        let (suffix, ids) = (self.wal.suffix(), request.entries.iter().map(|entry| entry.log_id));
        let differs = |id: LogId| id > applied || suffix.range(id.index..=id.index).any(|own| own.log_id != id);
        request.vote.leader_id.term >= suffix.term()
            && request.prev_log_id.into_iter().chain(ids).take_while(|id| id.index <= applied.index).any(differs)
    }

    fn abandon_fork(&self) {
        tracing::error!("this replica has applied what the leader has not, so its disk is of an abandoned fork");
        self.roll.set_forked();
        self.recall();
    }

    async fn vote(&self, Canvass { request, pre_vote, is_fit }: Canvass) -> <Canvass as Call>::Reply {
        let raft = self.raft()?;
        if !self.may_vote_for(request.last_log_id) {
            return Err(Unavailable::CatchingUp);
        }
        if !pre_vote {
            return raft.vote(request).await.map_err(stopping);
        }
        let mut response = raft.pre_vote(request.clone()).await.map_err(stopping)?;
        // Only a replica that could win in its place refuses an unfit one, so some replica can always be elected.
        let is_better =
            !is_fit && self.fitness.is_fit() && self.may_stand() && self.report().last >= request.last_log_id;
        response.vote_granted = response.vote_granted && !is_better && self.backing.backs(&request);
        Ok(response)
    }

    async fn take_over(&self, request: TransferLeaderRequest<Types>) -> <HandOver as Call>::Reply {
        let raft = self.raft()?;
        if !self.may_stand() {
            return Err(Unavailable::CatchingUp);
        }
        raft.handle_transfer_leader(request).await.map_err(stopping)
    }

    /// A save holds only committed state, so its files are right even if the sender has been deposed.
    async fn install(self: Arc<Self>, caller: PublicKey, Install(vote, save): Install) -> <Install as Call>::Reply {
        let (receiving, raft) = (self.state.receiving().await, self.raft()?);
        let from = self.roll.member(&caller).filter(|_| self.roll.epoch() == save.epoch());
        let from = from.ok_or(Unavailable::CatchingUp)?;
        if save.applied.next_index() > *self.state.applied().borrow() {
            tracing::info!(entries = save.applied.next_index(), "copying the leader's save");
            let copy = Copy { node: &self.node, from, disk: &self.disk, save: &save };
            let held = self.state.saved();
            let copied = async {
                if copy.forks_from(&held).await? {
                    self.abandon_fork();
                    return Err(std::io::Error::other("this disk's files are not the beginnings of the leader's"));
                }
                copy.files(&held).await
            };
            if let Err(error) = copied.await {
                tracing::warn!(%error, "the copy failed, and will be resumed");
                return Err(Unavailable::CatchingUp);
            }
        }
        // Raft goes on with an installation whose caller has given up, so its files stay protected until it is done.
        let installing = tokio::spawn(async move {
            let response = raft.install_full_snapshot(vote, state::snapshot(save)).await;
            tokio::task::spawn_blocking(move || self.state.sweep(&receiving));
            response
        });
        installing.await.map_err(stopping)?.map_err(stopping)
    }
}

fn stopping<E>(_: E) -> Unavailable {
    Unavailable::CatchingUp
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
