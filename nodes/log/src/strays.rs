//! Shards that have started, and that the directory no longer lists.
//!
//! No order takes out a shard that has started. But a directory that is restored from a backup and an operator's folder
//! that are both older than a shard knows nothing of it. A replica notes on its disk those that its views have shown. One
//! that has no note hears from the other replicas, and from the endpoints' marks, with the [roll](crate::roll).
//!
//! What it has only heard stays in memory, so that an endpoint's lie does not outlast a restart.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alibi_base::{Peer, files};
use alibi_directory::Update;
use alibi_replica::Unavailable;
use tokio::sync::watch;

use crate::calls::{Refusal, Reply};
use crate::notes;
use crate::reading::Reading;

/// The replicas of shards that have started, by their numbers.
pub type Started = BTreeMap<u16, Vec<Peer>>;

/// In a replica's data folder.
const NOTE: &str = "shards";

/// Gives a restored replica the note of the one that it was copied from.
pub fn copy_note(source: &Path, data: &Path) -> io::Result<()> {
    let noted = notes::read::<Started>(&source.join(NOTE));
    noted.map_or(Ok(()), |noted| files::write_durably(&data.join(NOTE), &notes::checked(&noted)))
}

impl Reading {
    /// Reads the note at once, and returns the task that keeps it.
    pub fn recall_started(self: Arc<Self>, data: PathBuf) -> impl Future<Output = ()> {
        let (path, (note, wanted)) = (data.join(NOTE), watch::channel(Vec::new()));
        let noted: Started = notes::read(&path).unwrap_or_default();
        if noted.is_empty() && path.exists() {
            tracing::warn!(?path, "cannot read the note of the log's shards, so relies on the other nodes");
        }
        self.started.lock().extend(noted.clone());
        async move { _ = tokio::join!(self.keep_started(noted, note), notes::keep_synced(path, wanted)) }
    }

    async fn keep_started(&self, mut noted: Started, note: watch::Sender<Vec<u8>>) {
        let mut updates = self.directory.subscribe();
        loop {
            let (roster, mut seen) = (self.directory.view().roster.clone(), noted.clone());
            // Every roster has shard 0.
            let started = (1..roster.log_shards()).filter(|shard| roster.has_started(*shard));
            seen.extend(started.map(|shard| (shard, roster.log_replicas(shard))));
            if seen != noted {
                self.started.lock().extend(seen.clone());
                note.send_replace(notes::checked(&seen));
                noted = seen;
            }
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
