//! The caller's side: finding the leader, and trying again.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::{Call, Error, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Unavailable;
use crate::leadership::{Leadership, watch_all};
use crate::way::{Detour, Way};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// How long a small read waits for one replica before it asks them all.
const HEDGE: Duration = Duration::from_millis(100);
/// A replica that has just started may not know a caller's key yet. This many denials in a row, a second's worth, are final.
const DENIALS: u32 = 10;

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
pub struct Group(Arc<Caller>);

struct Caller {
    node: Node,
    view: watch::Receiver<Leadership>,
    detour: Arc<Detour>,
    /// Picks the replica to try when any will do. It moves on when that one fails.
    turn: AtomicUsize,
    watcher: AbortHandle,
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.watcher.abort();
    }
}

impl Group {
    /// Starts from some of the group's replicas, inside a tokio runtime, and follows its changes of members.
    pub fn new(node: &Node, members: &[Peer]) -> Self {
        let (merged, view) = watch::channel(Leadership { members: members.into(), ..Leadership::default() });
        let detour = Arc::<Detour>::default();
        let watcher = tokio::spawn(watch_all(node.clone(), members.into(), merged, detour.clone())).abort_handle();
        Self(Arc::new(Caller {
            node: node.clone(),
            view,
            detour,
            turn: usize::from(rand::random::<u16>()).into(),
            watcher,
        }))
    }

    /// The voters, as last heard.
    pub fn members(&self) -> Vec<Peer> {
        self.0.view.borrow().members.clone()
    }

    /// Calls the leader, through another replica if it is out of reach, retrying until the timeout.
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
        let (mut last_error, mut unarchived) = (GroupError::Rpc(Error::TimedOut), 0);
        while Instant::now() < deadline {
            let turn = self.0.turn.load(Relaxed);
            let (leader, next) = {
                let view = view.borrow_and_update();
                (view.leader, view.members.get(turn % view.members.len().max(1)).copied())
            };
            let target = hint.take().or(leader).filter(|_| to_leader).or(next).ok_or(Unavailable::NoQuorum)?;
            let way = if to_leader { self.0.detour.way_to(target) } else { Way::straight(target) };
            let replaced = |now: &Leadership| now.leader != leader && now.leader != Some(target);
            let pass_turn = || _ = self.0.turn.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
            let error: GroupError = tokio::select! {
                biased;
                reply = way.call(&self.0.node, call, deadline - Instant::now()) => match reply {
                    Ok(Ok(value)) => return Ok(value),
                    Ok(Err(why)) => why.into(),
                    Err(why) => why.into(),
                },
                // A leader that is replaced has most likely died, so even a call that any replica could take moves on.
                true = async { view.wait_for(replaced).await.is_ok() }, if to_leader || leader == Some(target) => {
                    pass_turn();
                    continue;
                }
                () = self.find_better(way, to_leader, call.held_for()) => continue,
            };
            pass_turn();
            if way.helper.is_some() && matches!(error, GroupError::Rpc(_)) {
                self.0.detour.end(target);
            }
            denials = if error == Error::Denied.into() { denials + 1 } else { 0 };
            match error {
                GroupError::Rpc(Error::TimedOut) => break,
                GroupError::Rpc(Error::TooLarge | Error::Malformed)
                | GroupError::Unavailable(Unavailable::TooLarge) => {
                    return Err(error);
                }
                _ if denials == DENIALS => return Err(error),
                GroupError::Unavailable(Unavailable::Archived(_)) if unarchived >= self.members().len() => {
                    return Err(error);
                }
                GroupError::Unavailable(Unavailable::Archived(_)) => unarchived += 1,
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

    /// Ends once a call that went this way should go by another, which it has noted for all calls.
    async fn find_better(&self, way: Way, to_leader: bool, held_for: Duration) {
        sleep(held_for).await;
        let by = |member| if to_leader { Way::through(member, way.to) } else { Way::straight(member) };
        let better = way.give_up(&self.0.node, || self.members().into_iter().map(by).collect()).await;
        if to_leader {
            self.0.detour.take(better);
        } else {
            self.0.turn.store(self.members().iter().position(|member| *member == better.to).unwrap_or(0), Relaxed);
        }
    }
}
