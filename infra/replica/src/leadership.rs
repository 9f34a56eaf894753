//! Who leads, and how callers hear of it.
//!
//! A dead leader sends no refusal, so a caller would only learn of it from a timeout. Instead it keeps a long poll
//! open at every replica, hears of a new leader as soon as they do, and abandons its calls to the old one.
//!
//! It goes by what the replicas say at present, since a group whose disks all went back has lower terms than it had.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;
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

    fn held_for(&self) -> Duration {
        LONG_POLL
    }
}

impl Watch {
    pub async fn answer(self, mut leadership: watch::Receiver<Leadership>) -> Leadership {
        let _ = timeout(LONG_POLL, leadership.wait_for(|now| *now != self.0)).await;
        leadership.borrow().clone()
    }
}

/// The last word of each replica that still answers.
type Heard = Arc<Mutex<BTreeMap<Peer, Leadership>>>;

/// Keeps one watcher for each current member, and for each replica that the caller started from.
pub(crate) async fn watch_all(node: Node, first: Vec<Peer>, merged: watch::Sender<Leadership>, detour: Arc<Detour>) {
    let (mut tasks, mut watchers, mut view) =
        (JoinSet::new(), BTreeMap::<Peer, AbortHandle>::new(), merged.subscribe());
    // The newest members stay watched while only a replica that lags is in reach.
    let (heard, mut newest) = (Heard::default(), Leadership::default());
    loop {
        let now = view.borrow_and_update().clone();
        if now.members_index >= newest.members_index {
            newest = now.clone();
        }
        let wanted = [&first[..], &newest.members, &now.members].concat();
        watchers.extract_if(.., |peer, _| !wanted.contains(peer)).for_each(|(_, watcher)| watcher.abort());
        heard.lock().retain(|peer, _| wanted.contains(peer));
        for peer in wanted {
            let watch = || watch_one(node.clone(), peer, heard.clone(), merged.clone(), detour.clone());
            watchers.entry(peer).or_insert_with(|| tasks.spawn(watch()));
        }
        let _ = view.changed().await;
    }
}

async fn watch_one(node: Node, peer: Peer, heard: Heard, merged: watch::Sender<Leadership>, detour: Arc<Detour>) {
    let note = |word: Option<Leadership>| {
        let mut heard = heard.lock();
        heard.remove(&peer);
        heard.extend(word.map(|word| (peer, word)));
        merged.send_if_modified(|view| view.merge(heard.values()));
    };
    let mut last = Leadership::default();
    loop {
        // After a failure it claims to know nothing, so that a replica that is back answers at once.
        match node.call(peer, &Watch(std::mem::take(&mut last)), 2 * LONG_POLL).await {
            Ok(word) => {
                note(Some(word.clone()));
                detour.end(peer);
                last = word;
            }
            Err(_) => {
                note(None);
                sleep(WATCH_AGAIN).await;
            }
        }
    }
}

impl Leadership {
    /// Takes the newest leader and members that any names. With no leader, members only move on. Returns whether either changed.
    fn merge<'a>(&mut self, heard: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let before = self.clone();
        let led = heard.clone().filter(|word| word.leader.is_some()).max_by_key(|word| word.term);
        if let Some(led) = led {
            (self.term, self.leader) = (led.term, led.leader);
        }
        let newest = heard.filter(|word| word.members_index.is_some()).max_by_key(|word| word.members_index);
        if let Some(newest) = newest.filter(|word| led.is_some() || word.members_index > self.members_index) {
            (self.members_index, self.members) = (newest.members_index, newest.members.clone());
        }
        *self != before
    }
}
