//! The caller's side: finding the leader, and trying again.
//!
//! A dead leader sends no refusal, so a caller would only learn of it from a timeout. Instead it keeps a long poll
//! open at every replica, hears of a new leader as soon as they do, and abandons its calls to the old one.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::{Call, Error, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Unavailable;

const LONG_POLL: Duration = Duration::from_secs(20);
const WATCH_AGAIN: Duration = Duration::from_millis(250);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// A replica that has never answered the watch is passed over once another has had this long a lead on it.
const HEAD_START: Duration = Duration::from_millis(200);
/// How long a small read waits for one replica before it asks them all.
const HEDGE: Duration = Duration::from_millis(100);
/// A replica that has just started may not know a caller's key yet. This many denials in a row, a second's worth, are final.
const DENIALS: u32 = 10;

/// Who leads, and who votes, as one replica sees it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leadership {
    pub term: u64,
    pub leader: Option<Peer>,
    /// Where in the log `members` was set.
    pub members_index: Option<u64>,
    pub members: Vec<Peer>,
}

/// Waits until a replica's view differs from this one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Watch(Leadership);

impl Call for Watch {
    const NAME: &'static str = "replica.watch";
    type Reply = Leadership;
}

impl Watch {
    pub async fn answer(self, mut leadership: watch::Receiver<Leadership>) -> Leadership {
        let _ = timeout(LONG_POLL, leadership.wait_for(|now| *now != self.0)).await;
        leadership.borrow().clone()
    }
}

/// The last thing that went wrong before a call was given up. The call may still have been carried out.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GroupError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error(transparent)]
    Rpc(#[from] Error),
}

/// A caller's handle on a group. Clones share it. Calls are repeated, so they must be idempotent.
#[derive(Clone)]
pub struct Group(Arc<Shared>);

struct Shared {
    node: Node,
    view: watch::Receiver<Leadership>,
    /// The replicas that have ever answered the watch.
    heard: watch::Receiver<BTreeSet<Peer>>,
    /// Picks the replica to try when any will do. It moves on when that one fails.
    turn: AtomicUsize,
    watcher: AbortHandle,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.watcher.abort();
    }
}

impl Group {
    /// Starts from some of the group's replicas, inside a tokio runtime, and follows its changes of members.
    pub fn new(node: &Node, members: &[Peer]) -> Self {
        let (merged, view) = watch::channel(Leadership { members: members.into(), ..Leadership::default() });
        let (hearing, heard) = watch::channel(BTreeSet::new());
        let watcher = tokio::spawn(watch_all(node.clone(), members.into(), merged, hearing)).abort_handle();
        Self(Arc::new(Shared {
            node: node.clone(),
            view,
            heard,
            turn: usize::from(rand::random::<u16>()).into(),
            watcher,
        }))
    }

    /// The voters, as last heard.
    pub fn members(&self) -> Vec<Peer> {
        self.0.view.borrow().members.clone()
    }

    /// Calls the leader, retrying until the timeout.
    pub async fn call<T, C: Call<Reply = Result<T, Unavailable>>>(
        &self,
        call: &C,
        timeout: Duration,
    ) -> Result<T, GroupError> {
        self.retry(call, timeout, true).await
    }

    /// Calls any replica that answers, retrying until the timeout. It stays with one replica until that one fails.
    pub async fn call_any<T, C: Call<Reply = Result<T, Unavailable>>>(
        &self,
        call: &C,
        timeout: Duration,
    ) -> Result<T, GroupError> {
        self.retry(call, timeout, false).await
    }

    /// The same for a small read that must not wait on a replica that has just died: it soon asks all the others too.
    pub async fn call_soonest<T, C: Call<Reply = Result<T, Unavailable>>>(
        &self,
        call: &C,
        timeout: Duration,
    ) -> Result<T, GroupError> {
        let any_other = async {
            sleep(HEDGE).await;
            let ask = |member| self.0.node.call(member, call, timeout);
            let replies: FuturesUnordered<_> = self.members().into_iter().map(ask).collect();
            replies.filter_map(|reply| ready(reply.ok().and_then(Result::ok))).next().await
        };
        tokio::select! {
            reply = self.call_any(call, timeout) => reply,
            Some(value) = any_other => Ok(value),
        }
    }

    async fn retry<T, C: Call<Reply = Result<T, Unavailable>>>(
        &self,
        call: &C,
        timeout: Duration,
        to_leader: bool,
    ) -> Result<T, GroupError> {
        let deadline = Instant::now() + timeout;
        let (mut view, mut hint, mut pause, mut denials) = (self.0.view.clone(), None, FIRST_PAUSE, 0);
        let mut last_error = GroupError::Rpc(Error::TimedOut);
        while Instant::now() < deadline {
            let turn = self.0.turn.load(Relaxed);
            let (leader, next) = {
                let view = view.borrow_and_update();
                (view.leader, view.members.get(turn % view.members.len().max(1)).copied())
            };
            let target = hint.take().or(leader).filter(|_| to_leader).or(next).ok_or(Unavailable::NoQuorum)?;
            let replaced = |now: &Leadership| now.leader != leader && now.leader != Some(target);
            let pass_turn = || _ = self.0.turn.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
            let error: GroupError = tokio::select! {
                biased;
                reply = self.0.node.call(target, call, deadline - Instant::now()) => match reply {
                    Ok(Ok(value)) => return Ok(value),
                    Ok(Err(why)) => why.into(),
                    Err(why) => why.into(),
                },
                // A leader that is replaced has most likely died, so even a call that any replica could take moves on.
                true = async { view.wait_for(replaced).await.is_ok() }, if to_leader || leader == Some(target) => {
                    pass_turn();
                    continue;
                }
                () = self.falls_behind(target), if !to_leader => {
                    pass_turn();
                    continue;
                }
            };
            pass_turn();
            denials = if error == Error::Denied.into() { denials + 1 } else { 0 };
            match error {
                GroupError::Rpc(Error::TimedOut) => break,
                GroupError::Rpc(Error::TooLarge | Error::Malformed)
                | GroupError::Unavailable(Unavailable::TooLarge) => {
                    return Err(error);
                }
                _ if denials == DENIALS => return Err(error),
                GroupError::Unavailable(Unavailable::NotLeader(leader)) => hint = leader,
                _ => {}
            }
            last_error = error;
            if timeout_at(deadline.min(Instant::now() + pause), view.changed()).await.is_ok() {
                hint = None;
            }
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        Err(last_error)
    }

    /// Ends if this replica seems to have been down all along, which a connection would take seconds to show.
    async fn falls_behind(&self, replica: Peer) {
        let mut heard = self.0.heard.clone();
        let another_answered = heard.wait_for(|heard| !heard.is_empty()).await.is_ok();
        let answered = async { heard.wait_for(|heard| heard.contains(&replica)).await.is_ok() };
        if !another_answered || timeout(HEAD_START, answered).await.is_ok() {
            std::future::pending().await
        }
    }
}

/// Keeps one watcher for each current member, and for each replica that the caller started from.
async fn watch_all(
    node: Node,
    first: Vec<Peer>,
    merged: watch::Sender<Leadership>,
    hearing: watch::Sender<BTreeSet<Peer>>,
) {
    let (mut tasks, mut watchers, mut view) =
        (JoinSet::new(), BTreeMap::<Peer, AbortHandle>::new(), merged.subscribe());
    loop {
        let wanted = [&first[..], &view.borrow_and_update().members].concat();
        watchers.extract_if(.., |peer, _| !wanted.contains(peer)).for_each(|(_, watcher)| watcher.abort());
        for peer in wanted {
            watchers
                .entry(peer)
                .or_insert_with(|| tasks.spawn(watch_one(node.clone(), peer, merged.clone(), hearing.clone())));
        }
        let _ = view.changed().await;
    }
}

async fn watch_one(node: Node, peer: Peer, merged: watch::Sender<Leadership>, hearing: watch::Sender<BTreeSet<Peer>>) {
    let mut last = Watch(Leadership::default());
    loop {
        match node.call(peer, &last, 2 * LONG_POLL).await {
            Ok(heard) => {
                merged.send_if_modified(|view| view.merge(&heard));
                hearing.send_if_modified(|peers| peers.insert(peer));
                last = Watch(heard);
            }
            Err(_) => sleep(WATCH_AGAIN).await,
        }
    }
}

impl Leadership {
    /// Keeps the newest leader and the newest members. Returns whether either changed.
    fn merge(&mut self, heard: &Self) -> bool {
        let new_leader = heard.leader.is_some() && heard.term > self.term;
        if new_leader {
            (self.term, self.leader) = (heard.term, heard.leader);
        }
        let new_members = heard.members_index > self.members_index;
        if new_members {
            (self.members_index, self.members) = (heard.members_index, heard.members.clone());
        }
        new_leader || new_members
    }
}
