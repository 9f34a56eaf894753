//! What a leader does by itself: it resumes after a restore, copies the ledger, and deletes what that has pruned.

use std::sync::Arc;
use std::time::Duration;

use alibi_directory::retention::Ledger;
use alibi_replica::Unavailable;
use alibi_rpc::next_beat;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::resume;
use crate::machine::{Command, Log};
use crate::reading::Reading;

const PAUSE: Duration = Duration::from_millis(100);
const GIVE_BACK_EVERY: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);

pub async fn keep_to_ledger(log: Arc<Reading>) {
    let mut last_failure = String::new();
    loop {
        next_beat(PAUSE).await;
        if log.lead().is_some()
            && let Err(why) = log.clone().catch_up().await
        {
            if !why.is::<Unavailable>() && why.to_string() != last_failure {
                last_failure = why.to_string();
                tracing::warn!(%why, "the shard must wait");
            }
            sleep(if why.is::<Unavailable>() { PAUSE } else { PAUSE_AFTER_FAILURE }).await;
        }
    }
}

impl Reading {
    async fn catch_up(self: Arc<Self>) -> anyhow::Result<()> {
        self.learn(&self.directory.known_ledger()).await?;
        if self.replica.local(|log| log.resuming().is_some())? {
            // Early in a term, only a confirmed read shows what the last leader had adopted.
            self.replica.read(|_| ()).await?;
            let log = self.clone();
            spawn_blocking(move || resume(&*log)).await??;
        }
        if self.deleting.is_due(&self)? {
            self.delete_pruned().await?;
        }
        Ok(())
    }

    /// As leader, gives the shard the entries that it lacks.
    pub async fn learn(&self, ledger: &Ledger) -> Result<(), Unavailable> {
        for entries in ledger.batches_beyond(&self.replica.local(|log: &Log| log.ledger().clone())?) {
            self.replica.propose_to_free(&Command::Learn { shard: self.shard, entries }).await?;
        }
        Ok(())
    }

    /// As leader, works for some seconds at most. Returns whether that was enough.
    pub async fn delete_pruned(self: Arc<Self>) -> Result<bool, Unavailable> {
        let work = move || self.deleting.delete(&*self, self.replica.fillings());
        spawn_blocking(work).await.or(Err(Unavailable::CatchingUp))?
    }

    /// As leader, gives the directory the entries that it has lost. From there they reach any other shard that has.
    pub async fn give_back_ledger(self: Arc<Self>) {
        loop {
            next_beat(GIVE_BACK_EVERY).await;
            if let (Some(_), Some(operator)) = (self.lead(), self.operator())
                && let Ok(own) = self.replica.local(|log| log.ledger().clone())
                && let Err(why) = self.directory.give_back(&own, operator).await
            {
                tracing::debug!(%why, "cannot compare the ledger with the directory's");
            }
        }
    }

    /// Whether or not this replica leads, keeps its copy of the directory's ledger up to date.
    pub async fn follow_ledger(self: Arc<Self>) {
        loop {
            next_beat(PAUSE).await;
            drop(self.directory.ledger().await);
        }
    }
}
