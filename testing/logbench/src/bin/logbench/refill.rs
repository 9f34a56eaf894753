//! How long a new replica takes to copy a shard and get its vote.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use alibi_base::Peer;
use alibi_log::calls::GetStatus;
use alibi_logbench::{Signed, eventually};
use alibi_replica::Admin;
use anyhow::ensure;

use crate::FULL_RATE;
use crate::drive::{Load, drive};
use crate::shard::Shard;

const PATIENCE: Duration = Duration::from_secs(3600);
const POLL: Duration = Duration::from_secs(1);

/// Fills the replica each time that it is started on an empty folder, with a load and without in turn, until Ctrl-C.
pub async fn measure<'a>(
    shard: &Shard,
    address: SocketAddr,
    mut runs: impl Iterator<Item = &'a (usize, Signed)>,
) -> anyhow::Result<()> {
    let member = shard.rig.write_log_home(0, 1, address)?;
    let (new, admin) = (Peer { key: member.key, address }, Admin::new(&shard.rig.node, &[shard.rig.log_peer(0, 0)?]));
    shard.rig.admin().enrol(vec![member]).await?;
    println!("\nRun `alibi log` on a fresh copy of {} for each row.\n", shard.rig.log_home(0, 1).path().display());
    println!("| Load | GB | Seconds to its vote | MB/s | Saving: p99 and worst ms |\n|---|---|---|---|---|");
    let status = async || alibi_replica::status(&shard.rig.node, new, POLL).await;
    // With what the shard has dropped.
    let size_at = async |peer| anyhow::Ok(shard.rig.node.call(peer, &GetStatus, PATIENCE).await??.stored_bytes);
    for rate in [FULL_RATE, 0.0].into_iter().cycle() {
        while !status().await.is_ok_and(|status| status.stored_bytes == 0) {
            tokio::time::sleep(POLL).await;
        }
        let (start, least_bytes, filled) =
            (Instant::now(), size_at(shard.rig.log_peer(0, 0)?).await?, Cell::new(false));
        let fill = async {
            let added = admin.add(new, PATIENCE).await;
            filled.set(true);
            added.map(|()| start.elapsed().as_secs_f64())
        };
        let load = async {
            if rate == 0.0 {
                return anyhow::Ok(String::new());
            }
            let writes = runs.by_ref().take_while(|_| !filled.get()).map(|run| shard.write(run.clone()));
            let measured = drive(&[], Load::Rate(rate), writes).await?;
            Ok(format!("{:.0}, {:.0}", measured.p99_ms, measured.worst_ms))
        };
        let (seconds, saving) = tokio::join!(fill, load);
        let (seconds, bytes) = (seconds?, status().await?.stored_bytes);
        let size = eventually("its size", async || size_at(new).await.ok()).await?;
        ensure!(size >= least_bytes, "it got its vote with {size} bytes of {least_bytes}");
        let megabytes = bytes as f64 / 1e6;
        println!(
            "| {rate} a second | {:.1} | {seconds:.1} | {:.0} | {} |",
            megabytes / 1e3,
            megabytes / seconds,
            saving?
        );
        admin.remove(new.key).await?;
    }
    Ok(())
}
