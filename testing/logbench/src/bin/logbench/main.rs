//! Measures one shard of the receipt log, and etcd beside it: three replicas each, on loopback, with fsync.

mod crowd;
mod drive;
mod etcd;
mod large;
mod log;
mod refill;
mod shard;
mod workload;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use clap::Parser;

use crate::drive::{Load, Measured};
use crate::workload::Mix;

/// Every answer is checked, and after each load the whole log is audited and counted.
#[derive(Parser)]
struct Settings {
    /// The program to measure
    #[arg(long, default_value = "target/release/alibi")]
    alibi: PathBuf,
    /// The etcd server to measure too
    #[arg(long)]
    etcd: Option<PathBuf>,
    /// Where the replicas keep their data; it should be a real disk
    #[arg(long, default_value = "target")]
    folder: PathBuf,
    /// Claims to a run: `fenwater` for the mix that its clients send, or a number
    #[arg(long, value_delimiter = ',', default_value = "fenwater,1,2,4,64")]
    mixes: Vec<Mix>,
    /// How many receipts each flat-out load saves
    #[arg(long, default_value_t = 2_000_000)]
    receipts: usize,
    /// How long each load at a set rate lasts
    #[arg(long, default_value_t = 10.0)]
    paced_s: f64,
    /// Leave out the loads at a set rate, and the lone writer
    #[arg(long)]
    only_flat_out: bool,
    /// How many times to measure everything, with a new seed each time
    #[arg(long, default_value_t = 3)]
    repeats: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Instead, measure two shards, the directory and the witnesses among `peak`'s hundred endpoints
    #[arg(long)]
    crowd: bool,
    /// Instead, grow one replica to each of these numbers of receipts, and time the audit of one story there
    #[arg(long, value_delimiter = ',', value_name = "RECEIPTS")]
    grow_to: Option<Vec<usize>>,
    /// Leave that log on the disk
    #[arg(long, requires = "grow_to")]
    keep: bool,
    /// Then time the filling of a new replica, which you start at this address, beside `fenwater`'s load and without
    #[arg(long, value_name = "IP:PORT", requires = "grow_to")]
    refill: Option<SocketAddr>,
    /// An address of this machine that the new replica can reach, if it is on another
    #[arg(long, value_name = "IP")]
    listen: Option<Ipv4Addr>,
    /// Give the shard an archive of two folders, and have its replicas keep this much
    #[arg(long, value_name = "GB")]
    disk_gb: Option<f64>,
    /// Make those two buckets of this SeaweedFS program
    #[arg(long, requires = "disk_gb")]
    weed: Option<PathBuf>,
    /// The receipts a second of the loads at a set rate [default: `fenwater`'s]
    #[arg(long, default_value_t = FULL_RATE, hide_default_value = true)]
    rate: f64,
}

/// `fenwater` at full size.
const FULL_RATE: f64 = 33_334.0;
const LONE_WRITES: usize = 1000;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let settings = Settings::parse();
    if settings.crowd {
        return crowd::measure(&settings).await;
    }
    if let Some(sizes) = &settings.grow_to {
        return large::measure(&settings, sizes).await;
    }
    println!(
        "| System | Load | Claims a run | Saved/s | In the slowest tenth | Per CPU-s | p50 ms | p99 ms | Worst ms | MB a replica | Bytes each | Audited per CPU-s |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|---|");
    for seed in settings.seed..settings.seed + settings.repeats {
        let flat_out = settings.mixes.iter().map(|&mix| (mix, Load::Writers(log::WRITERS), settings.receipts));
        let paced = [Load::Rate(settings.rate), Load::LosingLeader(settings.rate)];
        let paced = paced.map(|load| (Mix::Fenwater, load, (settings.rate * settings.paced_s) as usize));
        let others = paced.into_iter().chain([(Mix::Fixed(1), Load::Writers(1), LONE_WRITES)]);
        for (mix, load, receipts) in flat_out.chain(others.filter(|_| !settings.only_flat_out)) {
            let (measured, kept) = log::measure(&settings, seed, mix, load, receipts).await?;
            let rest = format!("{:.1} | {:.0}", kept.bytes_a_receipt, kept.audited_per_cpu_second);
            print_row(&format!("alibi, {mix}"), load, &measured, &rest);
        }
        let Some(program) = &settings.etcd else { continue };
        for (puts, load, records) in etcd::LOADS {
            print_row(
                &format!("etcd, {puts}"),
                load,
                &etcd::measure(program, &settings.folder, puts, load, records).await?,
                " | ",
            );
        }
    }
    Ok(())
}

fn print_row(system: &str, load: Load, measured: &Measured, rest: &str) {
    let Measured { records, writes, seconds, slowest_rate, cpu_seconds, p50_ms, p99_ms, worst_ms, resident_mb } =
        measured;
    let (each, rate, per_cpu) = (records / writes, records / seconds, records / cpu_seconds);
    println!(
        "| {system} | {load} | {each:.2} | {rate:.0} | {slowest_rate:.0} | {per_cpu:.0} | {p50_ms:.1} | {p99_ms:.1} | {worst_ms:.0} | {resident_mb} | {rest} |"
    );
}
