//! Answering the other replicas.

use std::sync::Arc;
use std::time::Instant;

use alibi_base::PublicKey;
use alibi_rpc::{Call, Error};
use openraft::LogIdOptionExt;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest};

use crate::epoch::Within;
use crate::leaderless::LastSynced;
use crate::leadership::Watch;
use crate::member::Member;
use crate::network::{Append, Canvass, HandOver, Install, ReadIndex};
use crate::raft::{LogId, Types};
use crate::rejoining::Rejoin;
use crate::report::{Ask, HasQuorum, Reaches};
use crate::skipping::LastSave;
use crate::slowness::GetLag;
use crate::transfer::{Copy, Fetch};
use crate::{Unavailable, state};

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

    /// Serves a call to the keys that `allow` accepts, within this replica's epoch.
    pub fn serve_within<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
        self: &Arc<Self>,
        allow: fn(&Self, &PublicKey) -> bool,
        handler: impl Fn(Arc<Self>, PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        let (gate, member) = (self.clone(), self.clone());
        let answer = move |caller, Within(epoch, call)| {
            let answer = (member.roll.epoch() == Some(epoch)).then(|| handler(member.clone(), caller, call));
            async move { Ok(answer.ok_or(Error::NotReady)?.await) }
        };
        self.node.serve_or_refuse(move |key| allow(&gate, key), answer);
    }

    pub fn serve_peers(self: &Arc<Self>) {
        let members = |member: &Self, key: &PublicKey| member.roll.member(key).is_some();
        let named = |member: &Self, key: &PublicKey| member.roll.may_ask(key);
        self.serve(named, async |member, _, Ask| member.report());
        self.serve(named, async |member, _, HasQuorum| member.status().has_quorum);
        self.serve(named, async |member, _, Reaches(peer)| member.reaches(peer).await);
        self.serve_within(members, async |member, _, Append(request)| member.append(request).await);
        self.serve_within(members, async |member, _, canvass| member.vote(canvass).await);
        self.serve_within(members, async |member, caller, install| member.install(caller, install).await);
        self.serve_within(members, async |member, _, HandOver(request)| member.take_over(request).await);
        self.serve_within(members, async |member, _, GetLag| member.lag_as_heir());
        self.serve(members, async |member, _, Rejoin| member.let_rejoin().await);
        self.serve_within(members, async |member, _, ReadIndex| member.read_index().await);
        self.serve_within(members, async |member, _, LastSynced| member.last_synced());
        self.serve_within(members, async |member, _, cover| member.cover(cover).await);
        self.serve_within(members, async |member, _, LastSave| member.state.saved());
        self.serve_within(
            |member, key| member.roll.member(key).is_some() || *key == *member.operator.lock(),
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
