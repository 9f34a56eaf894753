//! The disks that a replica has set aside. Each has receipts in the clear, and may have the only copy of some.
//!
//! Once any of them is pruned, the replica gives its shard the others, and deletes that disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::files;
use alibi_directory::retention::Ledger;
use alibi_replica::{Group, Source, Unavailable, examine, set_aside_in};
use alibi_rpc::{Call, Node};
use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Remains;
use crate::reading::Reading;

const LOOK_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(600);
/// Two replicas that give their shard a segment at once get in each other's way.
const TRIES: usize = 3;
/// What one is called while it is being deleted.
const SPENT: &str = "spent";

/// From the operator to one replica: has it any?
#[derive(Serialize, Deserialize)]
pub struct HasSetAside;

impl Call for HasSetAside {
    const NAME: &'static str = "log.aside";
    type Reply = bool;
}

/// The same: delete those that have a pruned receipt, now. The reply says of each that stays why it does.
#[derive(Serialize, Deserialize)]
pub struct ClearSetAside;

impl Call for ClearSetAside {
    const NAME: &'static str = "log.aside.clear";
    type Reply = Result<Vec<String>, Unavailable>;
}

pub(crate) struct SetAside {
    node: Node,
    log: Arc<Reading>,
    data: PathBuf,
    turn: Mutex<()>,
}

impl SetAside {
    pub async fn tend(node: Node, log: Arc<Reading>, data: PathBuf) {
        let own = Arc::new(Self { node, log, data, turn: Mutex::default() });
        let it = own.clone();
        own.node.serve(own.log.is_operator(), move |_, HasSetAside| {
            std::future::ready(!set_aside_in(&it.data).is_ok_and(|disks| disks.is_empty()))
        });
        let it = own.clone();
        own.node.serve(own.log.is_operator(), move |_, ClearSetAside| it.clone().clear());
        let mut settled = None;
        loop {
            sleep(LOOK_EVERY).await;
            let mark = own.log.replica.local(|log| log.ledger().mark()).ok();
            let now = mark.map(|mark| (mark, own.log.replica.fillings()));
            if now != settled
                && let Ok(left) = own.clone().clear().await
            {
                left.iter().for_each(|why| tracing::warn!("{why}"));
                if left.is_empty() { settled = now } else { sleep(RETRY_AFTER).await }
            }
        }
    }

    async fn clear(self: Arc<Self>) -> Result<Vec<String>, Unavailable> {
        let (_turn, mut left) = (self.turn.lock().await, Vec::new());
        let disks = match self.delete_spent().await.and_then(|()| Ok(set_aside_in(&self.data)?)) {
            Ok(disks) if disks.is_empty() => return Ok(left),
            Ok(disks) => disks,
            Err(why) => return Ok(vec![format!("{} cannot be cleared: {why}", self.data.display())]),
        };
        self.log.in_service()?;
        let ledger = self.log.replica.read_witnessed(|log| log.ledger().clone()).await?;
        for disk in disks.iter().filter(|_| ledger.prunes().next().is_some()) {
            let mut outcome = self.clear_one(disk, &ledger).await;
            for _ in 1..TRIES {
                outcome = if outcome.is_ok() { outcome } else { self.clear_one(disk, &ledger).await };
            }
            let advice = "give a copy to `alibi admin salvage`, and then delete it";
            left.extend(
                outcome.err().map(|why| format!("{} may have pruned receipts ({why:#}): {advice}", disk.display())),
            );
        }
        Ok(left)
    }

    async fn clear_one(&self, disk: &Path, ledger: &Ledger) -> anyhow::Result<()> {
        let (shard, place) = (self.log.shard, disk.to_owned());
        let read = move || anyhow::Ok((examine(&place)?.is_damaged, Source::read(&place)?));
        let (is_torn, source) = spawn_blocking(read).await??;
        let remains = Remains::read(source, None, shard, Default::default()).await?;
        if !remains.has_pruned(ledger, shard) {
            return Ok(());
        }
        ensure!(remains.ledger().batches_beyond(ledger).is_empty(), "it has holds or prunes that the shard lacks");
        // Only her folder knows all that release 0.8 had deleted.
        ensure!(!remains.has_unstamped(ledger, shard), "release 0.8 wrote some of it");
        let group = Group::new(&self.node, &self.log.replica.status().voters);
        let salvaged = remains.salvage((shard, group), ledger.clone()).await?;
        ensure!(salvaged.is_whole() && !is_torn, "it cannot be read to its end");
        self.log.replica.read_witnessed(|_| ()).await?;
        tracing::info!(?disk, receipts = salvaged.receipts, "salvaged a disk that was set aside, which is now deleted");
        fs::rename(disk, self.data.join(SPENT))?;
        self.delete_spent().await
    }

    async fn delete_spent(&self) -> anyhow::Result<()> {
        let data = self.data.clone();
        Ok(spawn_blocking(move || files::starting_with(&data, SPENT)?.iter().try_for_each(fs::remove_dir_all))
            .await??)
    }
}
