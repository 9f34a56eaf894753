//! One load on a new shard, then an audit of all that it saved.

use std::time::Duration;

use alibi_logbench::{REPLICAS, cpu_seconds_of_ended_children};
use anyhow::ensure;

use crate::Settings;
use crate::drive::{Load, Measured, drive};
use crate::shard::Shard;
use crate::workload::{self, Mix};

/// Runs under way in a flat-out load.
pub const WRITERS: usize = 24_000;
const LEADERS_LIFE: Duration = Duration::from_secs(4);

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
    let mut shard = Shard::start(settings, seed, REPLICAS).await?;
    let runs = tokio::task::block_in_place(|| workload::runs(&shard.world, &shard.listed(), mix, receipts));
    shard.enrol(&runs).await?;
    let verdicts = || runs.iter().flat_map(|(_, signed)| &signed.verdicts);
    let (all, proved) = (verdicts().count() as u64, verdicts().filter(|verdict| verdict.is_proved()).count() as u64);
    if let Load::LosingLeader(_) = load {
        let leader = shard.rig.leader(0).await?;
        let leader = shard.rig.logs.remove(&(0, leader));
        tokio::spawn(async move {
            tokio::time::sleep(LEADERS_LIFE).await;
            drop(leader);
        });
    }
    let writes = runs.into_iter().map(|run| shard.write(run));
    let measured = drive(&Vec::from_iter(shard.rig.logs.values()), load, writes).await?;

    let bytes_a_receipt = (shard.dropped_bytes(settings).await? + shard.stored_bytes().await?) as f64 / all as f64;
    Ok((measured, Kept { bytes_a_receipt, audited_per_cpu_second: all as f64 / audit(&shard, all, proved)? }))
}

/// Returns the CPU time of an audit that found exactly these receipts, and no gap.
fn audit(shard: &Shard, all: u64, proved: u64) -> anyhow::Result<f64> {
    let before = cpu_seconds_of_ended_children()?;
    let report = shard.audit(&[])?;
    let unproved = report["faults"]["unproved"]["count"].as_u64().unwrap_or(0);
    ensure!(
        report["proved"] == proved && unproved == all - proved && report["faults"]["gap"].is_null(),
        "the audit says {report}"
    );
    Ok(cpu_seconds_of_ended_children()? - before)
}
