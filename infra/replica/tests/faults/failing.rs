//! Disks that are slow to sync, hang, or cannot be read.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use alibi_replica::{AdminError, Phase, Unavailable};
use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::process::Signal;

use crate::cluster::{Cluster, PATIENCE, corrupt};
use crate::disks::filled;
use crate::history::{History, read_file};
use crate::table::{ROWS_PER_FILE, ReadFile, Write};

impl Cluster {
    fn hang_reads(&self, host: usize) {
        // Opening a pipe that nobody writes to never ends.
        mknodat(CWD, self.path("pipe"), FileType::Fifo, Mode::RWXU, 0).unwrap();
        fs::rename(self.path("pipe"), self.data(host).join("files/rows-0")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_has_caught_up_only_once_its_disk_has() {
    let (mut cluster, history) = (Cluster::plain(3, Some(Default::default())).await, History::default());
    let leader = cluster.settle(0..3).await;
    let (emptied, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.back_up(emptied);
    cluster.cut_between(leader, lagging);
    history.fill(&cluster.group(), 5, 1).await;
    cluster.disk_fault(emptied, "slow 1000");
    cluster.roll_back(emptied);
    cluster.wait_for(emptied, "caught up", |status| status.phase == Phase::Following).await;

    [emptied, leader, lagging].into_iter().for_each(|host| cluster.kill(host));
    fs::remove_dir_all(cluster.data(leader)).unwrap();
    cluster.disk_fault(emptied, "");
    cluster.heal(lagging);
    (0..3).for_each(|host| cluster.start(host));
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_gets_past_a_command_that_needs_a_damaged_file_which_the_others_dropped() {
    let (cluster, history) = filled().await;
    let (group, behind) = (cluster.group(), (cluster.settle(0..3).await + 1) % 3);
    cluster.signal(behind, Signal::STOP);
    corrupt(&cluster.data(behind).join("files/rows-1"), 0.999_999);
    // Less than the leader keeps for a follower, so that this one is sent the commands.
    history.fill(&group, 1, 1).await;
    group.call(&Write::SkipTo(2 * ROWS_PER_FILE), PATIENCE).await.unwrap();
    group.call(&Write::DropFile(1), PATIENCE).await.unwrap();
    for other in [(behind + 1) % 3, (behind + 2) % 3] {
        assert!(read_file(&cluster, other, 1).await.unwrap().is_empty());
    }
    cluster.signal(behind, Signal::CONT);
    for file in [0, 2] {
        let theirs = read_file(&cluster, (behind + 1) % 3, file).await.unwrap();
        assert!(read_file(&cluster, behind, file).await.unwrap() == theirs);
    }
    cluster.wait_for(behind, "sound again", |status| status.reads).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_writes_hang_says_so_and_hands_over() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let (load, leader) = (history.load(&cluster), cluster.settle(0..3).await);
    cluster.disk_fault(leader, "slow 600000");
    cluster.wait_for(leader, "failing", |status| !status.takes_commands).await;
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    cluster.settle(others).await;
    drop(load);
    history.check(&cluster, others).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_cannot_even_measure_its_disk_says_so_and_hands_over() {
    let cluster = Cluster::new(3).await;
    let leader = cluster.settle(0..3).await;
    // Each measurement opens this file.
    mknodat(CWD, cluster.path("pipe"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    fs::rename(cluster.path("pipe"), cluster.path(&format!("disk-{leader}"))).unwrap();
    cluster.wait_for(leader, "failing", |status| !status.takes_commands).await;
    cluster.settle([(leader + 1) % 3, (leader + 2) % 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_cannot_write_down_its_successor_does_not_say_that_it_leads() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let (_load, leader) = (history.load(&cluster), cluster.settle(0..3).await);
    cluster.disk_fault(leader, "fail-before");
    cluster.wait_for(leader, "failing", |status| !status.takes_commands).await;
    let heir = cluster.settle([(leader + 1) % 3, (leader + 2) % 3]).await;
    let term = cluster.wait_for(heir, "leading", |status| status.phase == Phase::Leading).await.term;
    let status = cluster.wait_for(leader, "in the new term", |status| status.term >= term).await;
    assert!(status.phase != Phase::Leading && status.leader != Some(cluster.peers[leader]), "{status:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_reads_hang_keeps_no_replica_from_being_refilled_and_no_backup_from_ending() {
    let (mut cluster, history) = filled().await;
    let leader = cluster.settle(0..3).await;
    cluster.hang_reads(leader);
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    cluster.wipe(others[0]);
    let backup = async |name: &str| cluster.admin().backup(&cluster.path(name)).await.unwrap();
    futures_util::future::join_all(["a", "b", "c", "d", "e", "f"].map(backup)).await;
    history.check(&cluster, others).await;
    cluster.wait_for(leader, "failing", |status| !status.reads).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_starts_with_a_manifest_or_a_log_that_cannot_be_read() {
    let (mut cluster, history) = filled().await;
    for host in 0..2 {
        cluster.kill(host);
        let file = if host == 0 { cluster.data(host).join("manifest") } else { cluster.list(host, "wal").remove(0) };
        // Nothing is mapped at address 0, so reading this gives the error of a bad sector.
        fs::remove_file(&file).and_then(|()| symlink("/proc/self/mem", &file)).unwrap();
        cluster.start(host);
        cluster.settle(0..3).await;
    }
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_cannot_write_fails_no_backup_and_is_not_left_to_carry_the_group() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let leader = cluster.settle(0..3).await;
    let (full, sound) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.disk_fault(full, "full");
    cluster.wait_for(full, "full", |status| !status.takes_commands).await;
    history.fill(&cluster.group(), 3, 1).await;
    for _ in 0..12 {
        cluster.admin().backup(&cluster.path("backup")).await.unwrap();
    }
    let refused = cluster.admin().remove(cluster.peers[sound].key).await;
    assert!(matches!(refused, Err(AdminError::Refused(_))), "{refused:?}");
    history.fill(&cluster.group(), 1, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_is_sent_on_long_before_a_disk_counts_as_hung_but_only_to_one_that_is_prompt() {
    let (cluster, _) = filled().await;
    let read = async |host: usize, seconds| {
        cluster.node.call(cluster.peers[host], &ReadFile(0), Duration::from_secs(seconds)).await.map(Result::err)
    };
    cluster.hang_reads(0);
    while read(0, 7).await.unwrap() != Some(Unavailable::DiskFull) {}
    assert!(read_file(&cluster, 1, 0).await.is_ok());

    // With all disks as slow, she keeps her place.
    (1..3).for_each(|host| cluster.hang_reads(host));
    let _ = tokio::join!(read(1, 2), read(2, 2));
    assert_ne!(read(1, 2).await, Ok(Some(Unavailable::DiskFull)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_reads_fail_says_so_hands_over_and_keeps_no_replica_from_being_refilled() {
    let (mut cluster, history) = filled().await;
    let leader = cluster.settle(0..3).await;
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    cluster.disk_fault(leader, "fail-reads");
    cluster.wipe(others[0]);
    cluster.wait_for(leader, "failing", |status| !status.reads).await;
    assert!(read_file(&cluster, leader, 0).await.is_err());
    cluster.admin().backup(&cluster.path("backup")).await.unwrap();
    cluster.settle(others).await;
    history.check(&cluster, others).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_whose_writes_are_slow_fails_no_backup() {
    let cluster = Cluster::plain(3, None).await;
    let leader = cluster.settle(0..3).await;
    cluster.disk_fault(leader, "slow 7000");
    tokio::time::sleep(Duration::from_millis(300)).await;
    // A save writes each file in turn.
    for file in 0..6 {
        cluster.group().call(&Write::SkipTo(file * ROWS_PER_FILE), PATIENCE).await.unwrap();
    }
    let backup = async |number| cluster.admin().backup(&cluster.path(&format!("backup-{number}"))).await.unwrap();
    futures_util::future::join_all((0..12).map(backup)).await;
}
