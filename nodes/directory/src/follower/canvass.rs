//! A log replica's way to ask the endpoints how far they have seen its shard come.
//!
//! An endpoint has no port for calls, so each replica of the directory asks those that are connected to it.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::roster::Role;
use alibi_replica::Unavailable;
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Follower, RETRY, TIMEOUT};
use crate::bureaus::GetFormer;
use crate::{Deposit, Error, Former};

/// An endpoint that runs finds a directory that has just started well within this time.
const LISTED_TIME: Duration = Duration::from_secs(5);
const UNLISTED_TIME: Duration = Duration::from_millis(500);
const CALL_TIME: Duration = Duration::from_secs(1);

/// The reply has the bookmarks of those that answered.
#[derive(Serialize, Deserialize)]
pub(crate) struct Canvass {
    shard: u16,
    endpoints: Vec<PublicKey>,
}

impl Call for Canvass {
    const NAME: &'static str = "directory.canvass";
    const MAX_REQUEST: usize = 1 << 20;
    const MAX_REPLY: usize = 64 << 20;
    type Reply = Result<Vec<(PublicKey, Vec<u8>)>, Unavailable>;
}

#[derive(Serialize, Deserialize)]
struct GetBookmarks(u16);

impl Call for GetBookmarks {
    const NAME: &'static str = "endpoint.bookmarks";
    const MAX_REPLY: usize = 4 << 20;
    type Reply = Vec<u8>;
}

impl Canvass {
    pub(crate) async fn pass_on(self, node: Node) -> <Self as Call>::Reply {
        let ask = |key: PublicKey| {
            let (node, call) = (node.clone(), GetBookmarks(self.shard));
            async move { Some((key, node.call(node.connected(key)?, &call, CALL_TIME).await.ok()?)) }
        };
        Ok(JoinSet::from_iter(self.endpoints.into_iter().map(ask)).join_all().await.into_iter().flatten().collect())
    }
}

impl Follower {
    /// For endpoints.
    pub fn answer_canvasses(&self, bookmarks_of: impl Fn(u16) -> Vec<u8> + Send + Sync + 'static) {
        let follower = self.clone();
        let is_replica = move |key: &PublicKey| follower.replicas().iter().any(|replica| replica.key == *key);
        self.0.node.serve(is_replica, move |_, GetBookmarks(shard)| ready(bookmarks_of(shard)));
    }

    /// For endpoints: what to leave with a directory that has forgotten or revoked this one.
    pub fn deposit_if_forgotten(&self, deposits: impl Fn() -> Vec<Deposit> + Send + Sync + 'static) {
        self.0.deposits.get_or_init(|| Box::new(deposits));
    }

    /// For log replicas, even from a closed directory.
    pub async fn former_endpoints(&self, shard: u16) -> Result<Former, Error> {
        self.group().call_any(&GetFormer(shard), TIMEOUT).await
    }

    /// For log replicas: the answers of the endpoints, and the names of those that gave none.
    pub async fn canvass(&self, shard: u16) -> (Vec<Vec<u8>>, BTreeSet<String>) {
        let (began, roster, mut heard) = (Instant::now(), self.view().roster.clone(), BTreeMap::new());
        let endpoints = roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. }));
        let mut unheard = Vec::from_iter(endpoints.map(|endpoint| endpoint.key));
        let ask = |replica, endpoints, pause| {
            let node = self.0.node.clone();
            async move {
                sleep(pause).await;
                (replica, node.call(replica, &Canvass { shard, endpoints }, LISTED_TIME).await)
            }
        };
        let mut calls =
            JoinSet::from_iter(self.replicas().into_iter().map(|it| ask(it, unheard.clone(), Duration::ZERO)));
        while !unheard.is_empty() {
            let is_listed = unheard.iter().any(|key| self.view().anchors.get(key).is_some());
            let deadline = began + if is_listed { LISTED_TIME } else { UNLISTED_TIME };
            let Ok(Some(Ok((replica, answers)))) = timeout_at(deadline, calls.join_next()).await else { break };
            heard.extend(answers.into_iter().flatten().flatten());
            unheard.retain(|key| !heard.contains_key(key));
            calls.spawn(ask(replica, unheard.clone(), RETRY));
        }
        // This replica may have started on an old disk beside the directory. An endpoint that both have forgotten closes that.
        sleep_until(self.0.first_read.get().map_or(began, |read| *read + LISTED_TIME)).await;
        (heard.into_values().collect(), unheard.iter().filter_map(|key| Some(roster.get(key)?.name.clone())).collect())
    }
}
