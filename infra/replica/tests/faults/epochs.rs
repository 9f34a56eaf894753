//! No old or restored disk replaces its group's log unasked, and a backup drops nothing that the group has only lost.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use alibi_replica::{AdminError, Epoch, Phase, Source, create, examine, restore};
use rustix::process::Signal;

use crate::cluster::{Cluster, PATIENCE};
use crate::disks::filled;
use crate::history::{History, read_file};
use crate::restarts::A_WHILE;
use crate::table::{ROW_BYTES, ROWS_PER_FILE, Write};

/// Far above any term that a test's group reaches.
const HIGH: u64 = 1 << 40;

impl Cluster {
    /// Restores the group: stops these replicas, and then starts each on a restored disk.
    pub async fn put_on(&mut self, source: &Path, start: u64, hosts: &[usize]) -> Epoch {
        let epoch = self.move_on(&self.hints).await;
        self.put_in(epoch, source, start, hosts).await;
        epoch
    }

    async fn put_in(&mut self, epoch: Epoch, source: &Path, start: u64, hosts: &[usize]) {
        hosts.iter().for_each(|&host| self.kill(host));
        for &host in hosts {
            fs::remove_dir_all(self.data(host)).unwrap();
            restore(&Source::read(source).unwrap(), &self.data(host), &self.hints, epoch, start, &[(); 0])
                .await
                .unwrap();
            self.start(host);
        }
    }

    async fn await_waiting_for(&self, host: usize, peers: usize) {
        let waits = |phase: &Phase| matches!(phase, Phase::Recovering { waiting_for } if waiting_for.len() == peers);
        self.wait_for(host, "waiting for the others", |status| waits(&status.phase)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_takes_effect_only_by_the_operators_move_whatever_its_term() {
    let (mut cluster, history) = (Cluster::new(3).await, History::default());
    let backup = cluster.path("backup");
    history.fill(&cluster.group(), 2, 1).await;
    cluster.admin().backup(&backup).await.unwrap();
    let load = history.load(&cluster);
    history.fill(&cluster.group(), 3, 1).await;

    // One restored disk meets a running group, and then one that starts with it.
    cluster.put_in(Epoch::after(Epoch::default()), &backup, HIGH, &[0]).await;
    cluster.settle(0..3).await;
    (1..3).for_each(|host| cluster.kill(host));
    cluster.put_in(Epoch::after(Epoch::default()), &backup, 2 * HIGH, &[0]).await;
    (1..3).for_each(|host| cluster.start(host));
    cluster.settle(0..3).await;
    drop(load);
    history.check(&cluster, 0..3).await;

    // A majority takes the third along although it runs, even to a lower term. What that held is kept.
    for (start, aside) in [(4 * HIGH, "aside-1"), (3 * HIGH, "aside-2")] {
        let held = cluster.wait_for(2, "up", |_| true).await;
        cluster.put_on(&backup, start, &[0, 1]).await;
        cluster.wait_for(2, "taken along", |status| status.epoch != held.epoch).await;
        assert!(read_file(&cluster, 2, 0).await.unwrap().len() < ROW_BYTES * history.seen() as usize);
        assert!(examine(&cluster.data(2).join(aside)).unwrap().entries >= held.applied);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_disk_among_empty_ones_is_no_group() {
    let mut cluster = Cluster::new(3).await;
    (0..3).for_each(|host| cluster.kill(host));
    (0..2).for_each(|host| fs::remove_dir_all(cluster.data(host)).unwrap());
    (0..3).for_each(|host| cluster.start(host));
    for host in 0..3 {
        cluster.wait_for(host, "waiting for a restore", |status| status.phase == Phase::Divided).await;
    }
}

/// A stopped group that grew from one replica to three, with that one on its first disk again.
async fn grown_with_first_disk() -> (Cluster, History) {
    grown_with_first_disks(1, 3).await
}

async fn grown_with_first_disks(founders: usize, size: usize) -> (Cluster, History) {
    let (mut cluster, history) = (Cluster::new(founders).await, History::default());
    cluster.hints = cluster.peers[..size].into();
    for host in founders..size {
        cluster.start(host);
        cluster.admin().add(cluster.peers[host], PATIENCE).await.unwrap();
    }
    history.fill(&cluster.group(), 3, 1).await;
    (0..size).for_each(|host| cluster.kill(host));
    for host in 0..founders {
        fs::remove_dir_all(cluster.data(host)).unwrap();
        create(&cluster.data(host), &cluster.peers[..founders]).unwrap();
    }
    (cluster, history)
}

/// Founders start on their first disks and with their first hints, while the rest of the group is down.
async fn founders_that_try_to_lead_alone(founders: usize, size: usize) -> (Cluster, History) {
    let (mut cluster, history) = grown_with_first_disks(founders, size).await;
    cluster.hints = cluster.peers[..founders].into();
    (0..founders).for_each(|host| cluster.start(host));
    for host in 0..founders {
        cluster.await_waiting_for(host, size - founders).await;
    }
    assert!(History::default().write(&cluster.group(), 1, A_WHILE).await.is_err());
    cluster.hints = cluster.peers[..size].into();
    (cluster, history)
}

/// Starts the others, and checks that the group goes on whole.
async fn founders_are_joined(founders: usize, size: usize, restarting: &[usize]) {
    let (mut cluster, history) = founders_that_try_to_lead_alone(founders, size).await;
    restarting.iter().for_each(|&host| cluster.kill(host));
    (founders..size).chain(restarting.iter().copied()).for_each(|host| cluster.start(host));
    cluster.wait_for(0, "called back", |status| status.voters.len() == size).await;
    history.fill(&cluster.group(), 3, 1).await;
    history.check(&cluster, 0..size).await;
    assert!((0..founders).all(|host| !cluster.data(host).join("aside-1").exists()), "they have led alone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_founders_of_five_with_their_first_disks_and_hints_do_not_lead_alone() {
    founders_are_joined(2, 5, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_that_restarts_follows_none_that_has_not_heard_of_the_others() {
    founders_are_joined(2, 5, &[0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_founders_that_have_tried_to_lead_alone_restart_with_the_others() {
    founders_are_joined(2, 5, &[0, 1]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_with_its_first_disk_and_its_first_hints_does_not_lead_alone() {
    founders_are_joined(1, 3, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_that_has_tried_to_lead_alone_restarts_with_the_others() {
    founders_are_joined(1, 3, &[0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_with_its_first_disk_and_its_first_hints_is_called_back_before_it_confirms_anything() {
    let (mut cluster, history) = grown_with_first_disk().await;
    (1..3).for_each(|host| cluster.start(host));
    cluster.wait_for(1, "running", |_| true).await;
    cluster.hints = cluster.peers[..1].into();
    cluster.start(0);
    // This caller knows of no other replica either.
    history.fill(&cluster.group(), 3, 1).await;
    history.check(&cluster, 0..3).await;
    assert!(!cluster.data(0).join("aside-1").exists(), "it has led alone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_replica_calls_nobody_back_even_after_a_restore_from_before_it_joined() {
    let (mut cluster, history) = (Cluster::new(1).await, History::default());
    let backup = cluster.path("backup");
    cluster.admin().backup(&backup).await.unwrap();
    cluster.hints = cluster.peers[..2].into();
    cluster.start(1);
    cluster.admin().add(cluster.peers[1], PATIENCE).await.unwrap();
    cluster.back_up(1);
    cluster.admin().remove(cluster.peers[1].key).await.unwrap();
    cluster.roll_back(1);
    cluster.wait_for(1, "running", |_| true).await;
    cluster.hints = cluster.peers[..1].into();
    cluster.kill(0);
    cluster.start(0);
    cluster.settle(0..1).await;
    history.fill(&cluster.group(), 1, 1).await;
    cluster.put_on(&backup, HIGH, &[0]).await;
    cluster.settle(0..1).await;
    cluster.kill(1);
    History::default().fill(&cluster.group(), 1, 1).await;
    let log = fs::read_to_string(cluster.path("log-0")).unwrap();
    let mut recalls = log.lines().filter(|line| line.contains("stops and recovers again"));
    assert!(recalls.all(|line| line.contains("the group has been restored")), "{log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_while_a_second_replica_was_being_filled_waits_for_that_one_only_once_it_has_a_vote() {
    let mut cluster = Cluster::new(1).await;
    assert!(cluster.admin().add(cluster.peers[1], Duration::ZERO).await.is_err());
    cluster.kill(0);
    cluster.start(0);
    cluster.settle(0..1).await;
    cluster.back_up(0);
    cluster.hints = cluster.peers[..2].into();
    cluster.start(1);
    cluster.admin().add(cluster.peers[1], PATIENCE).await.unwrap();
    cluster.kill(1);
    cluster.roll_back(0);
    cluster.await_waiting_for(0, 1).await;
    cluster.start(1);
    cluster.settle(0..2).await;
}

/// Two disks that are as the restore left them may be one that never took part, and one that has gone back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn most_of_a_restored_group_wait_for_the_last_since_it_may_alone_have_what_was_confirmed() {
    let (mut cluster, history) = (restored_but_for_one(3).await, History::default());
    let (backup, last, epoch) = (cluster.path("backup"), cluster.peers[2], cluster.register().await.epoch);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    restore(&Source::read(&backup).unwrap(), &cluster.data(2), &cluster.hints, epoch, HIGH, &[(); 0]).await.unwrap();
    cluster.start(2);
    cluster.settle(0..3).await;
    history.fill(&cluster.group(), 3, 1).await;
    cluster.settle(0..3).await;
    history.check(&cluster, 0..3).await;
    cluster.kill(2);
    cluster.put_in(epoch, &backup, HIGH, &[0, 1]).await;
    cluster.wait_for(0, "waiting", |status| status.phase == Phase::Recovering { waiting_for: vec![last] }).await;
    cluster.start(2);
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn most_of_a_restored_group_are_forced_up_without_the_last() {
    let (cluster, history) = (restored_but_for_one(3).await, History::default());
    cluster.admin().force_without(&[cluster.peers[2].key]).await.unwrap();
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_takes_effect_while_one_of_five_is_down() {
    let (cluster, history) = (restored_but_for_one(5).await, History::witnessed());
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..4).await;
}

/// All but the last run on restored disks, and that one is down.
async fn restored_but_for_one(size: usize) -> Cluster {
    let mut cluster = Cluster::new(size).await;
    let backup = cluster.path("backup");
    cluster.admin().backup(&backup).await.unwrap();
    cluster.kill(size - 1);
    cluster.bar_after = A_WHILE;
    cluster.put_on(&backup, HIGH, &Vec::from_iter(0..size - 1)).await;
    for host in 0..size - 1 {
        cluster.wait_for(host, "running", |_| true).await;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_when_the_group_had_one_replica_leads_no_group_of_its_own() {
    let (mut cluster, history) = grown_with_first_disk().await;
    cluster.start(0);
    cluster.await_waiting_for(0, 2).await;
    (1..3).for_each(|host| cluster.start(host));
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_replica_that_was_moved_does_not_wait_for_the_one_that_it_replaced() {
    let (mut cluster, history) = (Cluster::new(1).await, History::default());
    history.fill(&cluster.group(), 1, 1).await;
    cluster.hints = cluster.peers[..2].into();
    cluster.start(1);
    cluster.admin().add(cluster.peers[1], PATIENCE).await.unwrap();
    cluster.admin().remove(cluster.peers[0].key).await.unwrap();
    cluster.kill(0);
    // A backup has it save.
    cluster.admin().backup(&cluster.path("backup")).await.unwrap();
    cluster.kill(1);
    cluster.start(1);
    history.check(&cluster, 1..2).await;

    // The same after a restore onto a new address.
    cluster.kill(1);
    cluster.hints = cluster.peers[..3].into();
    let epoch = cluster.move_on(&cluster.peers[2..3]).await;
    restore(
        &Source::read(&cluster.path("backup")).unwrap(),
        &cluster.data(2),
        &cluster.peers[2..3],
        epoch,
        HIGH,
        &[(); 0],
    )
    .await
    .unwrap();
    cluster.start(2);
    history.check(&cluster, 2..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_drops_a_file_that_the_machine_removed_and_none_that_a_restore_lost() {
    let (mut cluster, _) = filled().await;
    let (nightly, empty) = (cluster.path("nightly"), cluster.path("empty"));
    cluster.admin().backup(&nightly).await.unwrap();
    cluster.group().call(&Write::DropFile(0), PATIENCE).await.unwrap();
    cluster.admin().backup(&nightly).await.unwrap();
    assert!(!nightly.join("files/rows-0").exists());

    create(&empty, &cluster.hints).unwrap();
    cluster.put_on(&empty, HIGH, &[0, 1, 2]).await;
    let refused = cluster.admin().backup(&nightly).await;
    assert!(matches!(&refused, Err(AdminError::Refused(why)) if why.contains("only copy")), "{refused:?}");
    assert!(nightly.join("files/rows-1").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_drops_a_file_that_grew_after_a_restore_and_was_removed_only_if_the_restore_kept_just_those_bytes() {
    let (mut cluster, history) = (Cluster::new(3).await, History::default());
    let folders = ["older", "source", "newer"].map(|name| cluster.path(name));
    for folder in &folders {
        history.fill(&cluster.group(), 1, 1).await;
        cluster.admin().backup(folder).await.unwrap();
    }
    let [older, source, newer] = &folders;
    cluster.put_on(source, HIGH, &[0, 1, 2]).await;
    history.fill(&cluster.group(), 1, 5).await;
    cluster.group().call(&Write::SkipTo(ROWS_PER_FILE), PATIENCE).await.unwrap();
    cluster.group().call(&Write::DropFile(0), PATIENCE).await.unwrap();
    cluster.admin().backup(source).await.unwrap();
    assert!(!source.join("files/rows-0").exists());
    for folder in [older, newer] {
        keeps_its_first_file(&cluster, folder).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_keeps_what_old_disks_lost_though_the_file_outgrew_it_and_was_removed() {
    for is_restored in [false, true] {
        let (mut cluster, history) = (Cluster::new(3).await, History::default());
        let [image, nightly, forked] = ["image", "nightly", "forked"].map(|name| cluster.path(name));
        let witnesses = images_that_know_the_group(&cluster).await;
        for folder in [&image, &nightly] {
            history.fill(&cluster.group(), 1, 1).await;
            cluster.admin().backup(folder).await.unwrap();
        }
        (0..3).for_each(|at| cluster.kill(at));
        // A group goes on from old disks in the same epoch only if its witnesses go back too.
        cluster.roll_back_witnesses(&witnesses).await;
        for at in 0..3 {
            fs::remove_dir_all(cluster.data(at)).unwrap();
            assert!(Command::new("cp").arg("-r").arg(&image).arg(cluster.data(at)).status().unwrap().success());
            cluster.start(at);
        }
        History::default().fill(&cluster.group(), 2, 5).await;
        if is_restored {
            cluster.admin().backup(&forked).await.unwrap();
            cluster.put_on(&forked, HIGH, &[0, 1, 2]).await;
            History::default().fill(&cluster.group(), 1, 1).await;
        }
        cluster.group().call(&Write::SkipTo(ROWS_PER_FILE), PATIENCE).await.unwrap();
        cluster.group().call(&Write::DropFile(0), PATIENCE).await.unwrap();
        keeps_its_first_file(&cluster, &nightly).await;
    }
}

async fn keeps_its_first_file(cluster: &Cluster, folder: &Path) {
    let refused = cluster.admin().backup(folder).await;
    assert!(matches!(&refused, Err(AdminError::Refused(why)) if why.contains("only copy")), "{refused:?}");
    assert!(folder.join("files/rows-0").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_caller_finds_the_leader_of_a_group_whose_terms_went_back() {
    let mut cluster = Cluster::new(3).await;
    let witnesses = images_that_know_the_group(&cluster).await;
    let (group, backup) = (cluster.group(), cluster.path("backup"));
    cluster.admin().backup(&backup).await.unwrap();
    (0..3).for_each(|host| cluster.back_up(host));
    cluster.put_on(&backup, HIGH, &[0, 1, 2]).await;
    let leader = cluster.settle(0..3).await;
    group.call(&Write::DropFile(0), PATIENCE).await.unwrap();

    (0..3).for_each(|host| cluster.signal(host, Signal::STOP));
    cluster.roll_back_witnesses(&witnesses).await;
    (0..3).for_each(|host| cluster.roll_back(host));
    cluster.settle(0..3).await;
    cluster.kill(leader);
    group.call(&Write::DropFile(0), PATIENCE / 3).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_is_down_is_not_said_to_have_caught_up() {
    let mut cluster = Cluster::new(3).await;
    let down = (cluster.settle(0..3).await + 1) % 3;
    cluster.kill(down);
    assert!(cluster.admin().add(cluster.peers[down], Duration::from_secs(1)).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_just_after_a_removal_leaves_nobody_waiting_for_that_replica() {
    let mut cluster = Cluster::new(3).await;
    (0..2).for_each(|host| cluster.disk_fault(host, "slow 200"));
    cluster.admin().remove(cluster.peers[2].key).await.unwrap();
    (0..3).for_each(|host| cluster.kill(host));
    for host in 0..2 {
        assert!(!examine(&cluster.data(host)).unwrap().members.contains(&cluster.peers[2]));
        cluster.disk_fault(host, "");
        cluster.start(host);
    }
    cluster.settle(0..2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_with_old_settings_waits_for_none_that_was_removed() {
    let (mut cluster, history) = (Cluster::new(4).await, History::default());
    for host in 2..4 {
        cluster.admin().remove(cluster.peers[host].key).await.unwrap();
        cluster.kill(host);
    }
    history.fill(&cluster.group(), 1, 1).await;
    cluster.wipe(0);
    cluster.settle(0..2).await;
    history.check(&cluster, 0..2).await;
}

/// On images from before its first round, the group would rightly find itself forgotten.
async fn images_that_know_the_group(cluster: &Cluster) -> [Vec<u8>; 4] {
    let start = std::time::Instant::now();
    while cluster.register().await.committed().is_none() {
        assert!(start.elapsed() < PATIENCE, "the group never has a round");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cluster.witness_images()
}
