//! What the log, the directory and the witnesses cost among a hundred endpoints: idle, while all clients start, and after that.

use std::collections::HashSet;
use std::time::Duration;

use alibi_base::Identity;
use alibi_directory::Follower;
use alibi_logbench::{Process, Signed};
use alibi_records::receipts::Run;
use alibi_rpc::Node;
use tokio::time::sleep;

use crate::Settings;
use crate::drive::{Load, drive};
use crate::shard::{Plan, Shard};
use crate::workload::{self, Mix};

/// One run in so many is awaited. An endpoint may keep the others for a while.
const URGENT_ONE_IN: usize = 8;
const PATIENCE: Duration = Duration::from_millis(250);
/// A volunteer joins this often, so that a snapshot follows each second.
const CHURN: Duration = Duration::from_millis(500);

pub async fn measure(settings: &Settings) -> anyhow::Result<()> {
    let shard =
        Shard::of(settings, Plan { world: "peak", seed: settings.seed, directories: 3, shards: 2, replicas: 3 });
    let (shard, receipts) = (shard.await?, (settings.rate * settings.paced_s) as usize);
    let mut followers = Vec::new();
    for anchor in &shard.keys {
        let node = Node::caller(anchor, shard.rig.network.directory[0].address)?;
        followers.push(Follower::start(&node, &shard.rig.network));
    }
    let mut runs =
        tokio::task::block_in_place(|| workload::runs(&shard.world, &shard.listed(), Mix::Fenwater, 2 * receipts));
    shard.enrol(&runs).await?;
    let identities = workload::identities(&shard.world);
    let (later, mut opened) = (runs.split_off(runs.len() / 2), HashSet::new());

    println!("| Load | Saved/s | Cores of the log | Directory | Witnesses | p50 ms | p99 ms | Worst ms |");
    println!("{}|", "|---".repeat(8));
    let cpu_seconds = || {
        let of = |all: Vec<&Process>| all.into_iter().map(Process::cpu_seconds).sum::<Result<f64, _>>().unwrap_or(0.0);
        let rig = &shard.rig;
        [rig.logs.values().collect(), rig.directories.values().collect(), rig.witnesses.values().collect()].map(of)
    };
    let cores = |before: [f64; 3], seconds: f64| {
        let after = cpu_seconds();
        [0, 1, 2].map(|role| format!("{:.3}", (after[role] - before[role]) / seconds)).join(" | ")
    };
    for (name, runs) in [("Starting", runs), ("Steady", later)] {
        let write = |(number, (endpoint, signed)): (usize, (usize, Signed))| {
            let session = opened.insert(signed.context.session.client).then(|| {
                let run = Run::open(&identities[&signed.context.session.client], signed.run.context, 0);
                let opening = Signed { context: signed.context.clone(), run, verdicts: Vec::new() };
                (followers[endpoint].clone(), shard.write((endpoint, opening)).1)
            });
            let patience = if number % URGENT_ONE_IN == 0 { Duration::ZERO } else { PATIENCE };
            let (count, claims) = shard.write_with(patience, (endpoint, signed));
            (count, async move {
                if let Some((directory, opening)) = session {
                    // Her first lease needs a read of its own.
                    directory.refresh().await?;
                    opening.await?;
                }
                claims.await
            })
        };
        let before = cpu_seconds();
        let load = drive(&[], Load::Rate(settings.rate), runs.into_iter().enumerate().map(write));
        let it = tokio::select! { measured = load => measured?, Err(why) = churn(&shard) => return Err(why) };
        let (rate, cores) = (it.records / it.seconds, cores(before, it.seconds));
        println!("| {name} | {rate:.0} | {cores} | {:.0} | {:.0} | {:.0} |", it.p50_ms, it.p99_ms, it.worst_ms);
    }
    let before = cpu_seconds();
    sleep(Duration::from_secs_f64(settings.paced_s)).await;
    println!("| None | | {} | | | |", cores(before, settings.paced_s));
    Ok(())
}

async fn churn(shard: &Shard) -> anyhow::Result<()> {
    loop {
        shard.rig.register(&Identity::generate(), workload::point(shard.world.endpoints[0].place)).await?;
        sleep(CHURN).await;
    }
}
