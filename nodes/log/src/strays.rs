//! Shards that have started, and that the directory no longer lists.
//!
//! No order takes out a shard that has started. But a directory that is restored from a backup and an operator's folder
//! that are both older than a shard knows nothing of it. A replica knows from its earlier view, or, if it has restarted,
//! from the endpoints' marks, which reach it with the [roll](crate::roll).

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_base::Peer;
use alibi_directory::Update;
use alibi_replica::Unavailable;

use crate::calls::{Refusal, Reply};
use crate::reading::Reading;

/// The replicas of shards that have started, by their numbers.
pub type Started = BTreeMap<u16, Vec<Peer>>;

impl Reading {
    pub async fn keep_started(self: Arc<Self>) {
        let mut updates = self.directory.subscribe();
        loop {
            let roster = self.directory.view().roster.clone();
            let started = (0..roster.log_shards()).filter(|shard| roster.has_started(*shard));
            self.started.lock().extend(started.map(|shard| (shard, roster.log_replicas(shard))));
            while let Ok(Update::Snapshot(_)) = updates.recv().await {}
        }
    }

    /// What this replica has seen for itself stands.
    pub fn hear_of_started(&self, told: Started) {
        let mut started = self.started.lock();
        told.into_iter().for_each(|(shard, replicas)| _ = started.entry(shard).or_insert(replicas));
    }

    pub async fn strays(self: Arc<Self>) -> Result<Started, Unavailable> {
        let listed = || self.directory.view().roster.log_shards();
        let mut strays = self.started.lock().clone().split_off(&listed());
        if !strays.is_empty() {
            // Another node's view may only be a moment newer.
            self.directory.refresh().await.or(Err(Unavailable::CatchingUp))?;
        }
        Ok(strays.split_off(&listed()))
    }

    pub async fn need_no_stray(self: Arc<Self>) -> Reply<()> {
        Ok(self.strays().await?.into_keys().next().map_or(Ok(()), |shard| Err(Refusal::ShardForgotten(shard))))
    }
}
