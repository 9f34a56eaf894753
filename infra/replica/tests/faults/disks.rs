//! Damaged and full disks, and files that the machine drops.

use std::time::{Duration, Instant};

use alibi_replica::{MAX_COMMAND, Unavailable, create, examine};

use crate::cluster::{Cluster, PATIENCE, corrupt};
use crate::history::{History, read_file};
use crate::restarts::A_WHILE;
use crate::table::{Count, ROWS_PER_FILE, WitnessedCount, Write, file_name};

/// A group of three that has saved a file and a half.
pub async fn filled() -> (Cluster, History) {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    history.fill(&cluster.group(), 30, ROWS_PER_FILE / 20).await;
    let applied = cluster.wait_for(cluster.settle(0..3).await, "up", |_| true).await.applied;
    for host in 0..3 {
        cluster.wait_for(host, "saved", |status| status.saved >= applied).await;
    }
    (cluster, history)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_scrubber_repairs_what_nobody_reads() {
    let (cluster, _) = filled().await;
    let files = cluster.list(0, "files");
    let contents =
        |host| cluster.list(host, "files").iter().map(|file| std::fs::read(file).unwrap()).collect::<Vec<_>>();
    corrupt(&files[0], 0.3);
    std::fs::remove_file(&files[1]).unwrap();
    let start = Instant::now();
    while contents(0) != contents(1) {
        assert!(start.elapsed() < PATIENCE);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    cluster.wait_for(0, "counting its repairs", |status| status.repaired_reads >= 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_that_every_replica_has_damaged_is_never_served() {
    let (cluster, history) = filled().await;
    let flip = |host| corrupt(&cluster.list(host, "files")[0], 0.3);
    (0..3).for_each(|host| cluster.signal(host, rustix::process::Signal::STOP));
    (0..3).for_each(flip);
    (0..3).for_each(|host| cluster.signal(host, rustix::process::Signal::CONT));
    assert!(read_file(&cluster, 0, 0).await.unwrap_err().contains("damaged"));
    let damage = async || cluster.node.call(cluster.peers[0], &alibi_replica::GetDamage, PATIENCE).await.unwrap();
    assert_eq!(damage().await, Some(file_name(0)));
    flip(2);
    assert_eq!(damage().await, None);
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_replica_is_refilled_from_two_that_have_neighbouring_blocks_damaged() {
    let (mut cluster, history) = filled().await;
    (0..3).for_each(|host| cluster.kill(host));
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    for host in 0..2 {
        corrupt(&cluster.list(host, "files")[0], 0.3 + 0.001 * host as f64);
    }
    (0..3).for_each(|host| cluster.start(host));
    history.check(&cluster, [2, 1, 0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_starts_with_a_damaged_manifest_or_last_block() {
    let (mut cluster, history) = filled().await;
    for (host, file) in [(0, "manifest"), (1, "files/rows-1")] {
        cluster.kill(host);
        corrupt(&cluster.data(host).join(file), 0.999_999);
        cluster.start(host);
        cluster.settle(0..3).await;
    }
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_all_cannot_open_keep_their_disks_until_one_is_mended() {
    let (mut cluster, history) = filled().await;
    let flip = |cluster: &Cluster, host| corrupt(&cluster.data(host).join("files/rows-1"), 0.999_999);
    (0..3).for_each(|host| cluster.kill(host));
    (0..3).for_each(|host| flip(&cluster, host));
    (0..3).for_each(|host| cluster.start(host));
    tokio::time::sleep(A_WHILE).await;
    flip(&cluster, 0);
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_needs_a_damaged_file_which_the_others_dropped_starts_afresh() {
    let (mut cluster, history) = filled().await;
    cluster.kill(0);
    corrupt(&cluster.data(0).join("files/rows-1"), 0.999_999);
    history.fill(&cluster.group(), 11, ROWS_PER_FILE / 20).await;
    cluster.group().call(&Write::DropFile(1), PATIENCE).await.unwrap();
    cluster.start(0);
    for file in [0, 2] {
        assert!(read_file(&cluster, 0, file).await.unwrap() == read_file(&cluster, 1, file).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_whose_disks_are_all_slow_commits_and_elects() {
    let (mut cluster, history) = (Cluster::plain(3, None).await, History::default());
    let (group, leader) = (cluster.group(), cluster.settle(0..3).await);
    (0..3).for_each(|host| cluster.disk_fault(host, "slow 800"));
    history.fill(&group, 4, 1).await;
    cluster.kill(leader);
    history.fill(&group, 1, 1).await;
    history.check(&cluster, (0..3).filter(|&host| host != leader)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_leader_hands_over_and_a_full_group_refuses_until_there_is_room() {
    let (cluster, history) = filled().await;
    let (group, leader) = (cluster.group(), cluster.settle(0..3).await);
    for full in [vec![leader], vec![0, 1, 2]] {
        history.fill(&group, 3, 1).await;
        for &host in &full {
            cluster.disk_fault(host, "full");
            cluster.wait_for(host, "full", |status| !status.takes_commands).await;
        }
        if full.len() == 1 {
            history.fill(&group, 3, 1).await;
        }
    }
    assert_eq!(history.write(&group, 1, Duration::from_secs(2)).await, Err(Unavailable::DiskFull.into()));
    assert!(group.call_any(&Count { confirmed: true }, PATIENCE).await.unwrap() >= history.seen());
    (0..3).for_each(|host| cluster.disk_fault(host, ""));
    history.fill(&group, 3, 1).await;
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_with_room_leaves_its_followers_reserve_for_freeing_room() {
    let (cluster, history) = filled().await;
    let (group, leader) = (cluster.group(), cluster.settle(0..3).await);
    (0..3).filter(|&host| host != leader).for_each(|host| cluster.disk_fault(host, "nearly-full"));
    let start = Instant::now();
    while history.write(&group, 1, Duration::from_secs(2)).await.err() != Some(Unavailable::DiskFull.into()) {
        assert!(start.elapsed() < PATIENCE, "it goes on filling them");
    }
    group.call(&Write::DropFile(0), PATIENCE).await.unwrap();
    cluster.disk_fault((leader + 1) % 3, "");
    history.fill(&group, 3, 1).await;
}

/// A group of three whose disks take no write, and its leader.
async fn full() -> (Cluster, History, usize) {
    let (cluster, history) = (Cluster::new(3).await, History::witnessed());
    history.fill(&cluster.group(), 2, 1).await;
    history.check(&cluster, 0..3).await;
    let leader = cluster.settle(0..3).await;
    (0..3).for_each(|host| cluster.disk_fault(host, "full"));
    for host in 0..3 {
        cluster.wait_for(host, "full", |status| !status.takes_commands).await;
    }
    (cluster, history, leader)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_whose_disks_take_no_write_is_read_after_its_leader_dies_until_a_restore_fences_it() {
    let (mut cluster, history, leader) = full().await;
    cluster.kill(leader);
    assert_eq!(cluster.group().call_any(&WitnessedCount, PATIENCE).await, Ok(history.seen()));
    cluster.move_on(&cluster.peers[3..]).await;
    assert!(cluster.group().call_any(&WitnessedCount, A_WHILE).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_read_on_full_disks_misses_what_only_one_of_those_has() {
    let (mut cluster, history) = (Cluster::new(3).await, History::default());
    let behind = (cluster.settle(0..3).await + 1) % 3;
    cluster.cut(behind, false);
    history.fill(&cluster.group(), 2, 1).await;
    (0..3).for_each(|host| cluster.disk_fault(host, "full"));
    for host in (0..3).filter(|&host| host != behind) {
        cluster.wait_for(host, "full", |status| !status.takes_commands).await;
    }
    cluster.kill((behind + 2) % 3);
    cluster.heal(behind);
    cluster.wait_for(behind, "full", |status| !status.takes_commands).await;
    for _ in 0..3 {
        let read = cluster.node.call(cluster.peers[behind], &Count { confirmed: true }, PATIENCE).await.unwrap();
        assert!(read.is_err() || read == Ok(history.seen()), "{read:?}");
    }
}

/// Its disk may be old, and it can neither spend its vote nor catch up.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_group_that_starts_on_disks_which_take_no_write_is_read() {
    let (mut cluster, ..) = full().await;
    (0..3).for_each(|host| cluster.kill(host));
    (0..3).for_each(|host| cluster.start(host));
    assert!(cluster.group().call_any(&Count { confirmed: true }, 2 * A_WHILE).await.is_ok(), "a known issue");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dropped_file_leaves_every_disk_even_one_that_was_down() {
    let (mut cluster, history) = filled().await;
    let group = cluster.group();
    cluster.kill(2);
    group.call(&Write::DropFile(0), PATIENCE).await.unwrap();
    history.fill(&group, 9, ROWS_PER_FILE / 20).await;
    cluster.start(2);
    for host in 0..3 {
        let dropped = cluster.data(host).join("files").join(file_name(0));
        cluster.wait_for(host, "rid of the file", |_| !dropped.exists()).await;
        assert!(read_file(&cluster, host, 1).await.unwrap() == read_file(&cluster, 0, 1).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_largest_command_commits_and_a_larger_one_is_refused() {
    let group = &Cluster::plain(3, None).await;
    let write = async |len| group.group().call(&Write::Append(vec![0; len].into()), PATIENCE).await;
    assert_eq!(write(MAX_COMMAND).await, Err(Unavailable::TooLarge.into()));
    assert!(write(MAX_COMMAND - 16).await.is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_groups_disk_is_refused_and_left_as_it_is() {
    let mut cluster = Cluster::new(3).await;
    cluster.kill(0);
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    create(&cluster.data(0), &cluster.peers[3..]).unwrap();
    cluster.start(0);
    let start = Instant::now();
    while !std::fs::read_to_string(cluster.path("log-0")).unwrap().contains("is another group's") {
        assert!(start.elapsed() < PATIENCE && cluster.status(0).await.is_none(), "it runs on that disk");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(examine(&cluster.data(0)).unwrap().members.iter().all(|peer| cluster.peers[3..].contains(peer)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_one_follower_keeps_its_reserve_while_the_others_have_room() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let follower = (cluster.settle(0..3).await + 1) % 3;
    cluster.disk_fault(follower, "nearly-full");
    let before = cluster.wait_for(follower, "nearly full", |status| !status.takes_commands).await.stored_bytes;
    let start = Instant::now();
    while start.elapsed() < PATIENCE {
        history.fill(&cluster.group(), 1, 1).await;
        assert!(cluster.status(follower).await.is_none_or(|now| now.stored_bytes == before), "a known issue");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_nearly_full_follower_keeps_up() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let follower = (cluster.settle(0..3).await + 1) % 3;
    cluster.disk_fault(follower, "nearly-full");
    cluster.wait_for(follower, "nearly full", |status| !status.takes_commands).await;
    history.fill(&cluster.group(), 3, 1).await;
    history.check(&cluster, [follower]).await;
}

/// A group that has gone on, and dropped a file, while this follower's disk was full.
async fn past_a_full_follower(file: u64) -> (Cluster, usize) {
    let (cluster, history) = filled().await;
    let (group, follower) = (cluster.group(), (cluster.settle(0..3).await + 1) % 3);
    cluster.disk_fault(follower, "full");
    cluster.wait_for(follower, "full", |status| !status.takes_commands).await;
    history.fill(&group, 11, ROWS_PER_FILE / 20).await;
    group.call(&Write::DropFile(file), PATIENCE).await.unwrap();
    tokio::time::sleep(2 * A_WHILE).await;
    (cluster, follower)
}

async fn a_full_follower_keeps_the_dropped_file(file: u64) -> bool {
    let (cluster, follower) = past_a_full_follower(file).await;
    cluster.data(follower).join("files").join(file_name(file)).exists()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_follower_catches_up_once_it_has_room() {
    for restarts in [false, true] {
        let (mut cluster, follower) = past_a_full_follower(1).await;
        if restarts {
            cluster.kill(follower);
            cluster.start(follower);
        }
        cluster.disk_fault(follower, "");
        for file in [0, 2] {
            let sound = read_file(&cluster, (follower + 1) % 3, file).await.unwrap();
            assert!(read_file(&cluster, follower, file).await.unwrap() == sound);
        }
        let dropped = cluster.data(follower).join("files").join(file_name(1));
        cluster.wait_for(follower, "rid of the file", |status| status.takes_commands && !dropped.exists()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_disk_that_could_not_catch_up_keeps_every_file_of_its_save() {
    assert!(a_full_follower_keeps_the_dropped_file(0).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_dropped_file_leaves_a_disk_that_is_full_to_its_last_byte() {
    // It was still appending to that one.
    assert!(!a_full_follower_keeps_the_dropped_file(1).await, "a known issue");
}
