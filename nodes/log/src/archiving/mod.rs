//! The leader's care of the archive.
//!
//! **The rule.** The replicas drop a segment only after the leader has read all of it back from two stores, and has then
//! seen that those are [two](grounds), and that a majority of the replicas reach both. The witnesses must hold all of it too,
//! and both copies must be [known to be `settle_s` old](settling). Unless the operator has
//! given that time, one of them must also be in a store that syncs.
//!
//! Saving never waits for any of this, and no command reads the archive.

mod backup;
mod condition;
#[cfg(feature = "fuzzing")]
pub mod fuzz;
mod grounds;
mod listed;
mod looking;
mod moving;
mod owning;
pub(crate) mod refilling;
mod settings;
pub(crate) mod settling;
mod tending;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::system::drive_of;
use alibi_base::{Home, PublicKey};
use alibi_replica::{Unavailable, Witnesses};
use alibi_rpc::Node;
use alibi_stores::Ground;
pub use backup::{Incomplete, back_up};
use condition::Found;
pub use condition::{Condition, GetCondition, StoreCondition};
pub use listed::Listed;
use parking_lot::Mutex;
pub use settings::Settings;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use self::settling::Settling;
use crate::keeping::{Lead, Strays};
use crate::machine::{Archival, Command, Log};
use crate::reading::Reading;
use crate::store::{Archive, Catalogue};
pub use crate::store::{Key, Keyed, Object, SEALED_BYTES};

const PAUSE: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// A replica's `archive.toml`, with its stores opened.
pub(crate) struct Configured {
    settings: Settings,
    pub(crate) archive: Arc<Archive>,
    own_ground: Ground,
    ages: PathBuf,
}

impl Configured {
    pub(crate) fn of(home: &Home) -> anyhow::Result<Option<Self>> {
        let Some(settings) = Settings::of(home)? else { return Ok(None) };
        // A replica that lost its disk has yet to make that folder.
        let own_ground = Ground::FileSystem(drive_of(&home.data()).or_else(|_| drive_of(home.path()))?);
        Ok(Some(Self {
            archive: Archive::new(settings.open()?).into(),
            settings,
            own_ground,
            ages: home.data().join("ages"),
        }))
    }
}

pub(crate) struct Keeper {
    log: Arc<Reading>,
    node: Node,
    witnesses: Witnesses,
    settings: Settings,
    archive: Arc<Archive>,
    /// By store, since this replica took the lead.
    found: Arc<Mutex<Vec<Found>>>,
    /// What this replica's own data lies on.
    own_ground: Ground,
    settling: Arc<Settling>,
    /// The file in which `settling` is kept.
    ages: PathBuf,
    strays: Arc<Strays>,
    /// Held while marks are written and read.
    looking: tokio::sync::Mutex<()>,
}

/// Serves the calls about the archive, which a replica that has none answers too.
pub(crate) fn serve(
    node: &Node,
    log: &Arc<Reading>,
    witnesses: &Witnesses,
    configured: Option<Configured>,
    is_replica: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
) -> Option<Arc<Keeper>> {
    let keeper = configured.map(|Configured { settings, archive, own_ground, ages }| {
        let found = Mutex::new(archive.stores.iter().map(|_| Found::default()).collect::<Vec<_>>()).into();
        let settling = Arc::new(Settling::new(settings.settle_time()));
        settling.recall(&archive, &ages);
        Arc::new(Keeper {
            log: log.clone(),
            node: node.clone(),
            witnesses: witnesses.clone(),
            settings,
            archive,
            found,
            own_ground,
            settling,
            ages,
            strays: Arc::default(),
            looking: ().into(),
        })
    });
    refilling::serve(node, (log, &keeper), log.may_salvage());
    let is_operator = log.is_operator();
    let archive = log.archive.clone();
    let (is_replica, own) = (Arc::new(is_replica), keeper.clone());
    let gate = is_replica.clone();
    node.serve(move |key| gate(key), move |_, call: grounds::IsBeside| call.answer(own.clone()));
    node.serve(move |key| is_replica(key), move |_, call: looking::ReadMarks| call.answer(archive.clone()));
    let it = log.clone();
    node.serve(is_operator.clone(), move |_, call: backup::GetChunk| call.answer(it.clone()));
    let (it, own) = (log.clone(), keeper.clone());
    node.serve(is_operator, move |_, GetCondition| {
        let (log, keeper) = (it.clone(), own.clone());
        async move {
            if let Some(keeper) = &keeper {
                keeper.check_echoes().await;
            }
            Condition::of(&log, keeper.as_deref())
        }
    });
    keeper
}

impl Keeper {
    pub async fn keep(self: Arc<Self>) {
        tokio::join!(repeat(|| self.date_new_copies()), repeat(|| self.keep_ages()), self.work_as_leader());
    }

    /// Works whenever this replica leads, even on a full disk, which dropping would relieve.
    async fn work_as_leader(&self) {
        loop {
            sleep(PAUSE).await;
            // A restored shard first looks in the stores, and a mark would make an empty one pass for its own.
            let Some(lead) = self.log.lead().filter(|_| self.log.in_service().is_ok()) else { continue };
            let work = async {
                tokio::join!(
                    repeat(|| self.watch_stores()),
                    repeat(|| self.remove_old_marks()),
                    repeat(|| self.cut_segment()),
                    repeat(|| self.copy_and_drop()),
                    repeat(|| self.repair()),
                    repeat(|| self.take_stock()),
                    repeat(|| self.read_through()),
                )
            };
            let deposed = async {
                while self.log.lead() == Some(lead) {
                    sleep(PAUSE).await;
                }
            };
            tokio::select! {
                _ = work => {}
                () = deposed => {}
            }
            self.found.lock().fill_with(Found::default);
            self.strays.forget();
            Condition::default().publish();
        }
    }

    async fn catalogue(&self) -> Result<Arc<Catalogue>, Unavailable> {
        loop {
            if let Some(catalogue) = self.log.replica.local(|log| log.catalogue().cloned())? {
                return Ok(catalogue);
            }
            self.order(Archival::begin(self.log.key())).await?;
        }
    }

    async fn order(&self, archival: Archival) -> Result<(), Unavailable> {
        self.log.replica.propose_to_free(&Command::Archive(archival)).await.map(drop)
    }

    fn local<T>(&self, view: impl FnOnce(&Log) -> T) -> Result<T, Unavailable> {
        self.log.replica.local(view)
    }

    /// Works off the async threads.
    async fn with_archive<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Arc<Archive>) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let archive = self.archive.clone();
        Ok(spawn_blocking(move || work(&archive)).await?)
    }
}

async fn repeat<F: Future<Output = anyhow::Result<()>>>(work: impl Fn() -> F) {
    loop {
        match work().await {
            Err(why) if !why.is::<Unavailable>() => {
                tracing::warn!(%why, "some work on the archive must wait");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
            _ => sleep(PAUSE).await,
        }
    }
}
