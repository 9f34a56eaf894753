//! Figures for a group of three on loopback, with every write checked:
//! `cargo test --release -p alibi-replica --test faults measure -- --ignored --nocapture`
//!
//! `LINK_DELAY_MS` delays every packet, each way.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::{Cluster, PATIENCE};
use crate::history::History;
use crate::table::ROW_BYTES;

/// 200 batches a second of 100 kB each.
const BATCH_ROWS: u64 = 500;
const BATCH_GAP: Duration = Duration::from_millis(5);

/// When each write was offered, and when it was confirmed.
type Times = Arc<Mutex<Vec<(Instant, Instant)>>>;

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a benchmark"]
async fn idle_lone_loaded_failover_and_refill() {
    let (mut cluster, history, times) = (Cluster::plain(3, link_delay()).await, History::default(), Times::default());
    let group = cluster.group();
    println!("idle: {:.3} cores for the group", cores(&cluster, Duration::from_secs(5)).await);
    for _ in 0..500 {
        let offered = Instant::now();
        history.fill(&group, 1, 1).await;
        times.lock().push((offered, Instant::now()));
        sleep(BATCH_GAP).await;
    }
    println!("a lone command: {}", latencies(&times));

    let (writer, writes) = (history.clone(), times.clone());
    let load = tokio::spawn(async move {
        let (mut ticks, mut tasks) = (tokio::time::interval(BATCH_GAP), JoinSet::new());
        loop {
            let (offered, history, group, times) = (ticks.tick().await, writer.clone(), group.clone(), writes.clone());
            tasks.spawn(async move {
                history.write(&group, BATCH_ROWS, PATIENCE).await.unwrap();
                times.lock().push((offered.into(), Instant::now()));
            });
            tasks.try_join_next().transpose().unwrap();
        }
    });
    let used = cores(&cluster, Duration::from_secs(15)).await;
    let term = cluster.status(0).await.unwrap().term;
    println!("at 20 MB/s: {}; {used:.2} cores for the group; term {term}", latencies(&times));

    for _ in 0..6 {
        let leader = cluster.settle(0..3).await;
        times.lock().clear();
        sleep(Duration::from_secs(1)).await;
        cluster.kill(leader);
        sleep(Duration::from_secs(3)).await;
        let gap = times.lock().windows(2).map(|pair| pair[1].1 - pair[0].1).max().unwrap();
        cluster.start(leader);
        println!("leader killed: no write confirmed for {gap:.2?}; {}", latencies(&times));
    }
    let (emptied, start) = ((cluster.settle(0..3).await + 1) % 3, Instant::now());
    cluster.wipe(emptied);
    cluster.settle(0..3).await;
    let megabytes = history.seen() * ROW_BYTES as u64 / 1_000_000;
    println!(
        "an empty replica caught up with {megabytes} MB in {:.1?}; meanwhile {}",
        start.elapsed(),
        latencies(&times)
    );
    assert!(!load.is_finished());
    load.abort();
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn what_the_witnesses_add() {
    let cluster = Cluster::plain(3, link_delay()).await;
    let (group, times) = (cluster.group(), Times::default());
    for callers in [1, 32] {
        for (name, history) in [("plain", History::default()), ("witnessed", History::witnessed())] {
            let call = async |_| {
                for _ in 0..100 {
                    let offered = Instant::now();
                    history.fill(&group, 1, 1).await;
                    times.lock().push((offered, Instant::now()));
                    sleep(BATCH_GAP.mul_f64(4.0 * rand::random::<f64>())).await;
                }
            };
            join_all((0..callers).map(call)).await;
            println!("{callers} callers, {name}: {}", latencies(&times));
        }
    }
}

/// `SYNC_MS` slows every disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn failover_alone() {
    let (mut cluster, history, mut gaps) = (Cluster::plain(5, link_delay()).await, History::default(), Vec::new());
    if let Ok(ms) = std::env::var("SYNC_MS") {
        (0..5).for_each(|host| cluster.disk_fault(host, &format!("slow {ms}")));
    }
    let (group, first) = (cluster.group(), cluster.status(0).await.unwrap().term);
    for _ in 0..10 {
        let leader = cluster.settle(0..5).await;
        sleep(Duration::from_secs(2)).await;
        history.fill(&group, 1, 1).await;
        cluster.kill(leader);
        let killed = Instant::now();
        history.fill(&group, 1, 1).await;
        gaps.push(killed.elapsed());
        cluster.start(leader);
    }
    gaps.sort();
    let terms = cluster.status(cluster.settle(0..5).await).await.unwrap().term - first;
    println!("from a leader's death to the next write: {gaps:.1?}, in {terms} terms");
}

fn link_delay() -> Option<Duration> {
    std::env::var("LINK_DELAY_MS").ok().map(|ms| Duration::from_millis(ms.parse().unwrap()))
}

fn latencies(times: &Times) -> String {
    let mut all: Vec<_> = times.lock().drain(..).map(|(offered, confirmed)| confirmed - offered).collect();
    all.sort();
    format!("{} writes, p50 {:.1?}, p99 {:.1?}", all.len(), all[all.len() / 2], all[all.len() * 99 / 100])
}

/// The CPU that the three replicas use over some time, from Linux's count of hundredths of a second.
async fn cores(cluster: &Cluster, time: Duration) -> f64 {
    let ticks = |host| -> u64 {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.pid(host).as_raw_nonzero())).unwrap();
        stat.rsplit_once(')')
            .unwrap()
            .1
            .split_whitespace()
            .skip(11)
            .take(2)
            .map(|field| field.parse::<u64>().unwrap())
            .sum()
    };
    let before: u64 = (0..3).map(ticks).sum();
    sleep(time).await;
    ((0..3).map(ticks).sum::<u64>() - before) as f64 / 100.0 / time.as_secs_f64()
}
