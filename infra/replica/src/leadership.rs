//! Who leads, and how callers hear of it.
//!
//! A dead leader sends no refusal, so a caller would only learn of it from a timeout. Instead it keeps a long poll
//! open at every replica, hears of a new leader as soon as they do, and abandons its calls to the old one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::way::Detour;

const LONG_POLL: Duration = Duration::from_secs(20);
const WATCH_AGAIN: Duration = Duration::from_millis(250);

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

/// Keeps one watcher for each current member, and for each replica that the caller started from.
pub(crate) async fn watch_all(node: Node, first: Vec<Peer>, merged: watch::Sender<Leadership>, detour: Arc<Detour>) {
    let (mut tasks, mut watchers, mut view) =
        (JoinSet::new(), BTreeMap::<Peer, AbortHandle>::new(), merged.subscribe());
    loop {
        let wanted = [&first[..], &view.borrow_and_update().members].concat();
        watchers.extract_if(.., |peer, _| !wanted.contains(peer)).for_each(|(_, watcher)| watcher.abort());
        for peer in wanted {
            watchers
                .entry(peer)
                .or_insert_with(|| tasks.spawn(watch_one(node.clone(), peer, merged.clone(), detour.clone())));
        }
        let _ = view.changed().await;
    }
}

async fn watch_one(node: Node, peer: Peer, merged: watch::Sender<Leadership>, detour: Arc<Detour>) {
    let mut last = Leadership::default();
    loop {
        // After a failure it claims to know nothing, so that a replica that is back answers at once.
        match node.call(peer, &Watch(std::mem::take(&mut last)), 2 * LONG_POLL).await {
            Ok(heard) => {
                merged.send_if_modified(|view| view.merge(&heard));
                detour.end(peer);
                last = heard;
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
