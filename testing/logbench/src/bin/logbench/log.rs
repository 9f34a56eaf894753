//! One load on a new shard, then an audit of all that it saved.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::Identity;
use alibi_logbench::{Rig, Signed, cpu_seconds_of_ended_children};
use alibi_records::roster::{Member, Role};
use alibi_world::Options;
use anyhow::{Context, ensure};

use crate::Settings;
use crate::drive::{Load, Measured, drive};
use crate::workload::{self, Listed, Mix, point};

/// Runs under way in a flat-out load.
pub const WRITERS: usize = 24_000;
const LEADERS_LIFE: Duration = Duration::from_secs(4);
const SNAPSHOTS: usize = 8;

pub struct Kept {
    /// Records, contexts, tree and checksums on one replica.
    pub bytes_a_receipt: f64,
    /// Receipts for each second of the `alibi audit` process's CPU time, start-up and network included.
    pub audited_per_cpu_second: f64,
}

pub async fn measure(
    settings: &Settings,
    seed: u64,
    mix: Mix,
    load: Load,
    receipts: usize,
) -> anyhow::Result<(Measured, Kept)> {
    let world = alibi_world::generate("fenwater", &Options { seed, ..Options::default() })?;
    let mut rig =
        Rig::start(&settings.alibi.canonicalize().context("--alibi")?, &settings.folder.canonicalize()?, 1).await?;
    let named = world.endpoints.iter().map(|endpoint| (Some(endpoint.name.as_str()), point(endpoint.place)));
    let places: Vec<_> = named.chain(world.landmarks().map(|landmark| (None, point(landmark.place)))).collect();
    let (keys, anchors): (Vec<_>, Vec<_>) = rig.add_anchors(&places).await?.into_iter().unzip();
    let (endpoints, landmarks) = anchors.split_at(world.endpoints.len());
    let mut snapshots = Vec::new();
    while snapshots.len() < SNAPSHOTS {
        snapshots.extend(rig.directory.view().snapshot());
        snapshots.dedup();
        rig.register(&Identity::generate(), places[0].1).await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let listed = Listed { endpoints, landmarks, snapshots: &snapshots };
    let runs = tokio::task::block_in_place(|| workload::runs(&world, &listed, mix, receipts));
    let clients: BTreeSet<_> = runs.iter().map(|(_, signed)| signed.context.session.client).collect();
    let members = clients.into_iter().map(|key| Member { key, name: String::new(), role: Role::Client });
    rig.admin().enrol(members.collect()).await?;
    rig.home("editor", &rig.enrol("editor", Role::Editor { stories: None }).await?)?;
    let mut submitters = Vec::new();
    for key in &keys[..endpoints.len()] {
        submitters.push(rig.submitter(key).await?);
    }
    // The log's replicas hear of the roster a moment after it changes.
    tokio::time::sleep(Duration::from_secs(1)).await;

    let verdicts = || runs.iter().flat_map(|(_, signed)| &signed.verdicts);
    let (all, proved) = (verdicts().count() as u64, verdicts().filter(|verdict| verdict.is_proved()).count() as u64);
    let urgent = matches!(load, Load::Writers(1));
    let write = |(endpoint, Signed { context, run, verdicts }): (usize, Signed)| {
        let submitter = submitters[endpoint].clone();
        (verdicts.len(), async move {
            let saved = submitter.submit(context, run, urgent).await?;
            ensure!(saved.verdicts() == verdicts, "expected {verdicts:?}, and the log said {:?}", saved.verdicts());
            Ok(())
        })
    };
    if let Load::LosingLeader(_) = load {
        let leader = rig.leader(0).await?;
        let leader = rig.logs.remove(&(0, leader));
        tokio::spawn(async move {
            tokio::time::sleep(LEADERS_LIFE).await;
            drop(leader);
        });
    }
    let measured = drive(&Vec::from_iter(rig.logs.values()), load, runs.into_iter().map(write)).await?;

    let stored = rig.status(0, rig.leader(0).await?).await.context("the leader gave no status")?.stored_bytes;
    let audit_seconds = audit(&rig, all, proved)?;
    Ok((
        measured,
        Kept { bytes_a_receipt: stored as f64 / all as f64, audited_per_cpu_second: all as f64 / audit_seconds },
    ))
}

/// Returns the CPU time of an audit that found exactly these receipts, and no gap.
fn audit(rig: &Rig, all: u64, proved: u64) -> anyhow::Result<f64> {
    let before = cpu_seconds_of_ended_children()?;
    let output = rig.command().args(["audit", "--home", "editor", "--json"]).output()?;
    let seconds = cpu_seconds_of_ended_children()? - before;
    let answer: serde_json::Value =
        serde_json::from_slice(&output.stdout).with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?;
    let (report, faults) = (&answer["report"], &answer["report"]["faults"]);
    let unproved = faults["unproved"]["count"].as_u64().unwrap_or(0);
    ensure!(
        report["proved"] == proved && unproved == all - proved && faults["gap"].is_null(),
        "the audit says {report}"
    );
    Ok(seconds)
}
