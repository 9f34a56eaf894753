//! Getting past a command that this replica cannot apply.
//!
//! The command may need a damaged block of a file that the others dropped when they applied it. No repair can come
//! then, so the replica takes another's save from after the command. It keeps its vote and its log, and forgets nothing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::Call;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Epoch;
use crate::blocking;
use crate::epoch::Within;
use crate::member::Member;
use crate::state::Receiving;
use crate::store::manifest::{MAX_MANIFEST, Manifest};
use crate::transfer::Copy;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ASK_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks for a replica's last save.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastSave;

impl Call for LastSave {
    const NAME: &'static str = "replica.last-save";
    const MAX_REPLY: usize = MAX_MANIFEST;
    type Reply = Arc<Manifest>;
}

impl Member {
    /// Waits until the machine is stuck, and another replica has saved a later state.
    pub async fn way_past(&self, epoch: Epoch) -> (Peer, Arc<Manifest>) {
        loop {
            sleep(LOOK_EVERY).await;
            if self.state.is_stuck() {
                let saves = self.saves_of_others(epoch).await.into_iter();
                let is_past =
                    |(_, save): &(_, Arc<Manifest>)| save.applied > self.state.position() && !save.is_of_other_rules();
                if let Some(found) = saves.filter(is_past).max_by_key(|(_, save)| save.applied)
                    && self.state.is_stuck()
                {
                    return found;
                }
            }
        }
    }

    pub async fn saves_of_others(&self, epoch: Epoch) -> Vec<(Peer, Arc<Manifest>)> {
        let ask = async |peer| Some((peer, self.node.call(peer, &Within(epoch, LastSave), ASK_TIMEOUT).await.ok()?));
        join_all(self.roll.others().into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Raft must have stopped.
    pub async fn skip_to(&self, from: Peer, save: Arc<Manifest>) -> io::Result<()> {
        let receiving = self.state.receiving().await;
        if save.applied < self.state.position() || save.is_of_other_rules() {
            return Ok(());
        }
        tracing::info!(from = %from.address, "copying another replica's save");
        Copy { node: &self.node, from, disk: &self.disk, save: &save }.files(&self.state.saved()).await?;
        self.adopt(save, receiving).await
    }

    /// Goes on from a save whose files are all here.
    pub async fn adopt(&self, save: Arc<Manifest>, receiving: Receiving) -> io::Result<()> {
        let (state, wal) = (self.state.clone(), self.wal.clone());
        blocking(move || {
            state.adopt(save.clone())?;
            wal.rebase(save.applied);
            state.sweep(&receiving);
            state.open()
        })
        .await
    }
}
