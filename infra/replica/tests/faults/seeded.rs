//! Faults drawn from a seed, under load. `FAULT_SEED` and `FAULT_ROUNDS` give other and longer runs.

use std::time::Duration;

use alibi_replica::Phase;
use rand::prelude::*;
use rustix::process::Signal;

use crate::cluster::{Cluster, PATIENCE, corrupt};
use crate::history::History;

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    Cut {
        one_way: bool,
    },
    Wipe,
    RollBack,
    Disk(&'static str),
    /// Killed while writes are waiting for a slow disk, or have failed.
    KillOnDisk(&'static str),
    /// The end of the log is gone, as if the disk had lied about a sync.
    LoseTail,
    Corrupt(&'static str),
    /// Every replica dies at once with writes unsynced, and the victims lose their disks too.
    PowerLoss,
}

const FAULTS: [Fault; 16] = [
    Fault::Kill,
    Fault::Pause,
    Fault::Cut { one_way: false },
    Fault::Cut { one_way: true },
    Fault::Wipe,
    Fault::RollBack,
    Fault::Disk("full"),
    Fault::Disk("slow 300"),
    Fault::Disk("fail-after"),
    Fault::KillOnDisk("slow 300"),
    Fault::KillOnDisk("fail-before"),
    Fault::KillOnDisk("fail-after"),
    Fault::LoseTail,
    Fault::Corrupt("wal"),
    Fault::Corrupt("files"),
    Fault::PowerLoss,
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_replicas_lose_nothing() {
    run(3, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_replicas_lose_nothing() {
    run(5, 0).await;
}

/// The fifth is cut off and alive, and is another replica each round.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_replicas_lose_nothing_while_one_is_away() {
    run(5, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_replicas_on_any_old_disks_lose_nothing_silently() {
    run_on_old_disks(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_replicas_on_any_old_disks_lose_nothing_silently() {
    run_on_old_disks(5).await;
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// In each round any number of replicas go back to any of their earlier disks, and so does one witness, while another
/// may have missed the last writes. The group must then keep all that was witnessed, or stay down and say why.
async fn run_on_old_disks(size: usize) {
    let mut rng = StdRng::seed_from_u64(setting("FAULT_SEED", 1) * 10 + size as u64);
    let (mut cluster, history) = (Cluster::new(size).await, History::witnessed());
    let (load, mut images, mut stayed_down) = (history.load(&cluster), Vec::new(), 0);
    for round in 0..setting("FAULT_ROUNDS", 10) as usize {
        cluster.settle(0..size).await;
        (0..size).for_each(|host| cluster.back_up_as(host, &format!("image-{round}")));
        images.push(cluster.witness_image(0));
        let [misses, is_power_cut] = rng.random();
        if misses {
            cluster.stop_witness(3);
        }
        history.fill(&cluster.group(), 1, 1).await;
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..500))).await;

        let count = if round % 2 == 0 { size } else { rng.random_range(1..size) };
        let old = (0..size).choose_multiple(&mut rng, count);
        let restarted = Vec::from_iter((0..size).filter(|host| is_power_cut || old.contains(host)));
        println!("round {round}: {old:?} go back, of {restarted:?} that restart");
        restarted.iter().for_each(|&host| cluster.kill_and_keep(host, "whole"));
        cluster.roll_back_witness(0, images.choose(&mut rng).unwrap()).await;
        // The quorum that is left has the old witness, and the one that missed the writes.
        cluster.stop_witness(1);
        cluster.start_witness(3).await;
        for &host in &restarted {
            match old.contains(&host) {
                true => cluster.start_on(host, &format!("image-{}", rng.random_range(0..=round))),
                false => cluster.start(host),
            }
        }
        let is_down = |phase: &Phase| matches!(phase, Phase::Behind | Phase::Divided);
        let group = cluster.group();
        let goes_on = tokio::select! {
            written = history.write(&group, 1, PATIENCE) => written.map(|()| true).unwrap(),
            _ = cluster.wait_for(old[0], "down", |status| is_down(&status.phase)) => false,
        };
        cluster.start_witness(1).await;
        if !goes_on {
            assert!(2 * count > size, "a minority of old disks stopped the group");
            stayed_down += 1;
            old.iter().for_each(|&host| cluster.kill(host));
            old.iter().for_each(|&host| cluster.start_on(host, "whole"));
        }
        history.fill(&group, 1, 1).await;
    }
    cluster.settle(0..size).await;
    drop(load);
    history.check(&cluster, 0..size).await;
    println!("the group stayed down {stayed_down} times");
    assert!(stayed_down > 0);
}

/// In each round, `away` replicas are cut off from before the fault until the others have got over it.
async fn run(size: usize, away: usize) {
    let mut rng = StdRng::seed_from_u64(setting("FAULT_SEED", 1) * 10 + (size + away) as u64);
    let (mut cluster, history) = (Cluster::new(size).await, History::default());
    (0..size).for_each(|host| cluster.back_up(host));
    let load = history.load(&cluster);
    let mut deck = FAULTS;
    for round in 0..setting("FAULT_ROUNDS", FAULTS.len() as u64) as usize {
        if round % deck.len() == 0 {
            deck.shuffle(&mut rng);
        }
        // Only a minority of disks may be lost at a time, so each round waits for the last one's victims.
        let (leader, fault) = (cluster.settle(0..size).await, deck[round % deck.len()]);
        history.fill(&cluster.group(), 1, 1).await;
        cluster.back_up(rng.random_range(0..size));
        let first = if rng.random() { 0 } else { rng.random_range(1..size) };
        let mut victims: Vec<_> = (0..size / 2).map(|next| (leader + first + next) % size).collect();
        // After a power loss, all must be there.
        let absent: Vec<_> = if let Fault::PowerLoss = fault { Vec::new() } else { victims.drain(..away).collect() };
        absent.iter().for_each(|&host| cluster.cut(host, false));
        println!("round {round}: {fault:?} on {victims:?}, with {leader} leading and {absent:?} away");
        for &host in &victims {
            begin(&mut cluster, host, fault, rng.random());
        }
        if let Fault::PowerLoss = fault {
            (0..size).for_each(|host| cluster.disk_fault(host, "slow 100"));
        }
        tokio::time::sleep(Duration::from_millis(rng.random_range(150..2000))).await;
        if let Fault::PowerLoss = fault {
            (0..size).for_each(|host| cluster.signal(host, Signal::STOP));
            (0..size).filter(|host| !victims.contains(host)).for_each(|host| restart(&mut cluster, host));
        }
        victims.iter().for_each(|&host| end(&mut cluster, host, fault));
        if !absent.is_empty() {
            cluster.settle((0..size).filter(|host| !absent.contains(host))).await;
            absent.iter().for_each(|&host| cluster.heal(host));
        }
    }
    cluster.settle(0..size).await;
    drop(load);
    history.check(&cluster, 0..size).await;
}

fn begin(cluster: &mut Cluster, host: usize, fault: Fault, share: f64) {
    match fault {
        Fault::Kill => cluster.kill(host),
        Fault::Pause => cluster.signal(host, Signal::STOP),
        Fault::Cut { one_way } => cluster.cut(host, one_way),
        Fault::Wipe => cluster.wipe(host),
        Fault::RollBack => cluster.roll_back(host),
        Fault::Disk(kind) | Fault::KillOnDisk(kind) => cluster.disk_fault(host, kind),
        Fault::LoseTail => {
            cluster.kill(host);
            let newest = std::fs::File::options().write(true).open(cluster.list(host, "wal").pop().unwrap()).unwrap();
            newest.set_len((newest.metadata().unwrap().len() as f64 * share) as u64).unwrap();
        }
        Fault::Corrupt(folder) => {
            cluster.kill(host);
            cluster.list(host, folder).iter().for_each(|file| corrupt(file, share));
        }
        Fault::PowerLoss => {}
    }
}

fn end(cluster: &mut Cluster, host: usize, fault: Fault) {
    match fault {
        Fault::Kill | Fault::LoseTail | Fault::Corrupt(_) => cluster.start(host),
        Fault::Pause => cluster.signal(host, Signal::CONT),
        Fault::Cut { .. } => cluster.heal(host),
        Fault::Wipe | Fault::RollBack | Fault::Disk(_) => {}
        Fault::KillOnDisk(_) => restart(cluster, host),
        Fault::PowerLoss => cluster.roll_back(host),
    }
    cluster.disk_fault(host, "");
}

fn restart(cluster: &mut Cluster, host: usize) {
    cluster.kill(host);
    cluster.disk_fault(host, "");
    cluster.start(host);
}
