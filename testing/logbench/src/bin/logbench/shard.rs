//! A new shard, in a network with `fenwater`'s anchors and an editor.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::Identity;
use alibi_directory::calls::LookUp;
use alibi_log::archiving::GetCondition;
use alibi_log::calls::GetStatus;
use alibi_log::{Submission, Submitter};
use alibi_logbench::{Process, Rig, Signed};
use alibi_records::receipts::NotSaved;
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::{Entry, SnapshotId};
use alibi_world::{Options, World};
use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::Settings;
use crate::workload::{Listed, point};

const STORES: [&str; 2] = ["first", "second"];
const SNAPSHOTS: usize = 8;
/// So many anchors are added side by side.
const AT_ONCE: usize = 16;

pub struct Shard {
    _s3: Option<Process>,
    pub rig: Rig,
    pub world: World,
    /// The endpoints, and then the landmarks.
    pub keys: Vec<Identity>,
    anchors: Vec<Entry>,
    snapshots: Vec<SnapshotId>,
    /// One for each endpoint.
    submitters: Vec<Submitter>,
    shards: Vec<u16>,
}

/// The network to start.
pub struct Plan {
    pub world: &'static str,
    pub seed: u64,
    pub directories: usize,
    pub shards: u16,
    /// Of each shard.
    pub replicas: usize,
}

/// Asks again, as an outbox does, while the directory has yet to give a credential or a snapshot.
async fn past_lag<T, F: Future<Output = Result<T, NotSaved>>>(ask: impl Fn() -> F) -> Result<T, NotSaved> {
    loop {
        match ask().await {
            Err(NotSaved::Lagging) => tokio::time::sleep(Duration::from_millis(100)).await,
            answer => return answer,
        }
    }
}

impl Shard {
    pub async fn start(settings: &Settings, seed: u64, replicas: usize) -> anyhow::Result<Self> {
        Self::of(settings, Plan { world: "fenwater", seed, directories: 1, shards: 1, replicas }).await
    }

    pub async fn of(
        settings: &Settings,
        Plan { world, seed, directories, shards, replicas }: Plan,
    ) -> anyhow::Result<Self> {
        let world = alibi_world::generate(world, &Options { seed, ..Options::default() })?;
        let (program, folder) = (settings.alibi.canonicalize().context("--alibi")?, settings.folder.canonicalize()?);
        let mut rig = Rig::with_replicas(&program, &folder, directories, replicas, settings.listen).await?;
        for shard in 1..shards {
            rig.add_shard(shard).await?;
        }
        let (s3, bucket) = settings.weed.as_deref().map(|weed| rig.start_s3(weed)).transpose()?.unzip();
        if let Some(disk_gb) = settings.disk_gb {
            let folders = format!("folders = {:?}", STORES.map(|name| rig.path().join(name)));
            let stores = bucket.map_or(folders, |bucket| STORES.map(bucket).concat());
            rig.set_archive(0, &format!("disk_gb = {disk_gb:?}\n{stores}")).await?;
        }
        let named = world.endpoints.iter().map(|endpoint| (Some(endpoint.name.as_str()), point(endpoint.place)));
        let places: Vec<_> = named.chain(world.landmarks().map(|landmark| (None, point(landmark.place)))).collect();
        let added =
            try_join_all(places.chunks(places.len().div_ceil(AT_ONCE)).map(|some| rig.add_anchors(some))).await?;
        let (keys, anchors): (Vec<_>, Vec<_>) = added.into_iter().flatten().unzip();
        let mut snapshots = Vec::new();
        while snapshots.len() < SNAPSHOTS {
            snapshots.extend(rig.directory.view().snapshot());
            snapshots.dedup();
            rig.register(&Identity::generate(), places[0].1).await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        rig.home("editor", &rig.enrol("editor", Role::auditor(None)).await?)?;
        let mut submitters = Vec::new();
        for key in &keys[..world.endpoints.len()] {
            submitters.push(rig.submitter(key).await?);
        }
        Ok(Self { _s3: s3, rig, world, keys, anchors, snapshots, submitters, shards: (0..shards).collect() })
    }

    pub fn listed(&self) -> Listed<'_> {
        let (endpoints, landmarks) = self.anchors.split_at(self.submitters.len());
        Listed { endpoints, landmarks, snapshots: &self.snapshots, shards: &self.shards }
    }

    /// Enrols the clients that signed these runs.
    pub async fn enrol(&self, runs: impl IntoIterator<Item = &(usize, Signed)>) -> anyhow::Result<()> {
        let circuits = BTreeSet::from_iter(runs.into_iter().map(|(at, signed)| (*at, signed.context.session.client)));
        let clients = BTreeSet::from_iter(circuits.iter().map(|(_, client)| *client));
        let members = clients.iter().map(|&key| Member { key, name: String::new(), role: Role::Client });
        self.rig.admin().enrol(members.collect()).await?;
        // An endpoint has a client's credential from her hello, before any of her runs.
        for some in Vec::from_iter(circuits).chunks(LookUp::MOST) {
            let fetch = |&(endpoint, client): &(usize, _)| {
                let submitter = self.submitters[endpoint].clone();
                async move { past_lag(|| submitter.credential(client)).await.map(drop) }
            };
            JoinSet::from_iter(some.iter().map(fetch)).join_all().await.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(())
    }

    /// A run's number of receipts, and the write that saves it through its endpoint and checks its verdicts.
    pub fn write(&self, run: (usize, Signed)) -> (usize, impl Future<Output = anyhow::Result<()>> + use<>) {
        self.write_with(Duration::ZERO, run)
    }

    pub fn write_with(
        &self,
        patience: Duration,
        (endpoint, signed): (usize, Signed),
    ) -> (usize, impl Future<Output = anyhow::Result<()>> + use<>) {
        let (Signed { context, run, verdicts }, submitter) = (signed, self.submitters[endpoint].clone());
        (verdicts.len(), async move {
            let submit = || async {
                let (back, mut outcomes) = mpsc::unbounded_channel();
                submitter
                    .hand_in(Submission { id: run.id(), context: context.clone(), run: run.clone(), back }, patience)?;
                outcomes.recv().await.and_then(|mut one| one.pop()).map_or(Err(NotSaved::Unreachable), |(_, it)| it)
            };
            let saved = past_lag(submit).await?;
            ensure!(saved.verdicts() == verdicts, "expected {verdicts:?}, and the log said {:?}", saved.verdicts());
            Ok(())
        })
    }

    /// Runs `alibi audit` with these options, and returns its report.
    pub fn audit(&self, options: &[&str]) -> anyhow::Result<serde_json::Value> {
        let output = self.rig.command().args(["audit", "--home", "editor", "--json"]).args(options).output()?;
        let answer = serde_json::from_slice::<serde_json::Value>(&output.stdout);
        Ok(answer.with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?["report"].take())
    }

    pub async fn receipts(&self) -> anyhow::Result<u64> {
        let leader = self.rig.log_peer(0, self.rig.leader(0).await?)?;
        Ok(self.rig.node.call(leader, &GetStatus, Duration::from_secs(3)).await??.totals.receipts())
    }

    /// Waits until the replicas are within their bound, and returns how much they have dropped.
    pub async fn dropped_bytes(&self, settings: &Settings) -> anyhow::Result<u64> {
        while self.stored_bytes().await? as f64 > settings.disk_gb.unwrap_or(f64::INFINITY) * 1e9 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let leader = self.rig.log_peer(0, self.rig.leader(0).await?)?;
        Ok(self.rig.node.call(leader, &GetCondition, Duration::from_secs(3)).await??.unwrap_or_default().dropped_bytes)
    }

    pub async fn stored_bytes(&self) -> anyhow::Result<u64> {
        Ok(self.rig.status(0, self.rig.leader(0).await?).await.context("the leader gave no status")?.stored_bytes)
    }
}
