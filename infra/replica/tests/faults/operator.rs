//! Changing members, forcing a group up, and backups.

use std::collections::BTreeSet;
use std::process::Command;

use alibi_base::Identity;
use alibi_replica::{AdminError, Epoch, Files, Holders, Phase, Source, create, examine, restore, status};
use alibi_rpc::{Error, Node};

use crate::cluster::{Cluster, PATIENCE, corrupt};
use crate::disks::filled;
use crate::history::History;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_leader_is_replaced_and_the_group_grows_to_five_under_load() {
    let (mut cluster, history) = filled().await;
    let (admin, load, dead) = (cluster.admin(), history.load(&cluster), cluster.settle(0..3).await);
    cluster.kill(dead);
    let refused = admin.remove(cluster.peers[(dead + 1) % 3].key).await;
    assert!(matches!(refused, Err(AdminError::Refused(_))), "{refused:?}");
    (3..6).for_each(|host| cluster.start(host));
    admin.replace(cluster.peers[dead].key, cluster.peers[3], PATIENCE).await.unwrap();
    for host in 4..6 {
        admin.add(cluster.peers[host], PATIENCE).await.unwrap();
    }
    // A replica with the old list of members and an empty disk finds the new ones, and waits for no removed one.
    let members = || (0..6).filter(|&host| host != dead);
    cluster.settle(members()).await;
    cluster.wipe((dead + 1) % 3);
    cluster.settle(members()).await;
    // The removed replica comes back to no effect, and the newcomers carry the group alone.
    (0..3).filter(|&host| host != dead).for_each(|host| cluster.kill(host));
    cluster.start(dead);
    cluster.settle(3..6).await;
    cluster.hints = cluster.peers[3..].into();
    history.fill(&cluster.group(), 3, 1).await;
    drop(load);
    history.check(&cluster, 3..6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_live_leader_is_removed_under_load_and_removing_it_again_is_harmless() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let (load, old) = (history.load(&cluster), cluster.settle(0..3).await);
    let others = || (0..3).filter(|&host| host != old);
    for _ in 0..2 {
        cluster.admin().remove(cluster.peers[old].key).await.unwrap();
        cluster.settle(others()).await;
        history.fill(&cluster.group(), 3, 1).await;
    }
    drop(load);
    history.check(&cluster, others()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_replica_stops_waiting_for_a_dead_peer_that_the_majority_removes() {
    let (mut cluster, history) = (Cluster::new(5).await, History::default());
    history.fill(&cluster.group(), 3, 1).await;
    let leader = cluster.settle(0..5).await;
    let [dead, wiped, one, other] = [1, 2, 3, 4].map(|next| (leader + next) % 5);
    [dead, wiped].into_iter().for_each(|host| cluster.kill(host));
    // Only the leader now reaches a majority, so no stall gives the lead to another.
    cluster.cut_between(one, other);
    history.fill(&cluster.group(), 1, 1).await;
    // So it cannot rejoin through the leader.
    cluster.cut_between(leader, wiped);
    std::fs::remove_dir_all(cluster.data(wiped)).unwrap();
    cluster.start(wiped);
    let waits_for = |hosts: &[usize]| {
        let mut waiting_for: Vec<_> = hosts.iter().map(|&host| cluster.peers[host]).collect();
        waiting_for.sort();
        cluster.wait_for(wiped, "waiting", move |status| {
            status.phase == Phase::Recovering { waiting_for: waiting_for.clone() }
        })
    };
    waits_for(&[leader, dead]).await;
    cluster.admin().remove(cluster.peers[dead].key).await.unwrap();
    waits_for(&[leader]).await;
    cluster.heal(wiped);
    history.check(&cluster, (0..5).filter(|&host| host != dead)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_is_forced_up_without_a_peer_that_a_power_loss_killed() {
    let (mut cluster, history) = filled().await;
    (0..3).for_each(|host| cluster.kill(host));
    (0..2).for_each(|host| cluster.start(host));
    let (admin, waiting) = (cluster.admin(), Phase::Recovering { waiting_for: vec![cluster.peers[2]] });
    for host in 0..2 {
        cluster.wait_for(host, "waiting", |status| status.phase == waiting).await;
    }
    assert!(matches!(admin.force_without(&[cluster.peers[1].key]).await, Err(AdminError::Refused(_))));
    admin.force_without(&[cluster.peers[2].key]).await.unwrap();
    history.fill(&cluster.group(), 3, 1).await;
    history.check(&cluster, 0..2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forcing_a_group_up_without_one_dead_peer_names_the_other() {
    let (mut cluster, history) = (Cluster::new(5).await, History::default());
    (0..5).for_each(|host| cluster.kill(host));
    (0..3).for_each(|host| cluster.start(host));
    let waits_for_two = |phase: &Phase| matches!(phase, Phase::Recovering { waiting_for } if waiting_for.len() == 2);
    for host in 0..3 {
        cluster.wait_for(host, "waiting", |status| waits_for_two(&status.phase)).await;
    }
    let (admin, [one, other]) = (cluster.admin(), [cluster.peers[3], cluster.peers[4]]);
    let refused = admin.force_without(&[one.key]).await.unwrap_err().to_string();
    assert!(refused.contains(&other.address.to_string()), "{refused}");
    admin.force_without(&[other.key]).await.unwrap();
    history.fill(&cluster.group(), 1, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_extended_mended_and_restored_on_new_hosts() {
    let (mut cluster, history) = filled().await;
    let (admin, backup) = (cluster.admin(), cluster.path("backup"));
    let first = admin.backup(&backup).await.unwrap();
    corrupt(&backup.join("files/rows-0"), 0.5);
    let refused =
        restore(&Source::read(&backup).unwrap(), &cluster.data(3), &cluster.peers[3..], Epoch::default(), 0, &[(); 0])
            .await
            .unwrap_err();
    assert!(refused.to_string().contains("damaged"), "{refused}");
    history.fill(&cluster.group(), 3, 7).await;
    assert!(admin.backup(&backup).await.unwrap() > first);
    (0..3).for_each(|host| cluster.kill(host));
    restore_on_spares(&mut cluster, &backup, &history).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_stays_whole_until_it_is_sealed_for_its_present_holders_alone_and_is_then_extended_and_mended() {
    let (cluster, history) = filled().await;
    let (admin, backup, keys) = (cluster.admin(), cluster.path("backup"), [(); 2].map(|()| Identity::generate()));
    let opens = |key: &[Identity]| Source::open(&backup, key).and_then(|source| source.verify()).is_ok();
    let parts = || BTreeSet::from_iter(backup.join("files").read_dir().unwrap().map(|it| it.unwrap().path()));
    admin.backup(&backup).await.unwrap();
    for (retired, key) in [(&[][..], &keys[..1]), (&keys[..1], &keys[1..])] {
        let (manifest, before) = (std::fs::read(backup.join("manifest")).unwrap(), parts());
        let refuse = |_: &[u8], _: &Files| Err(std::io::Error::other("cut short"));
        let holders = Holders { current: key.to_vec(), all: keys.to_vec() };
        let seal = async |folder| admin.backup_with(folder, &holders, |_, _| Ok(Vec::new())).await;
        admin.backup_with(&backup, &holders, refuse).await.unwrap_err();
        // A copy goes on under the same new key, and so shows which part to block.
        let copy = cluster.path(&format!("copy-{}", retired.len()));
        assert!(Command::new("cp").arg("-r").args([&backup, &copy]).status().unwrap().success());
        seal(&copy).await.unwrap();
        let last = copy.join("files").read_dir().unwrap().map(|it| it.unwrap().file_name()).max().unwrap();
        std::fs::create_dir(backup.join("files").join(&last)).unwrap();
        assert!(seal(&backup).await.is_err() && opens(retired));
        std::fs::remove_dir(backup.join("files").join(last)).unwrap();
        for place in [0.0, 0.5, 0.99] {
            history.fill(&cluster.group(), 3, 7).await;
            seal(&backup).await.unwrap();
            assert!(opens(key) && !opens(retired) && parts().is_disjoint(&before));
            corrupt(parts().first().unwrap(), place);
            assert!(!opens(key));
        }
        seal(&backup).await.unwrap();
        // The key of the earlier backup opens no part of this one.
        let sealed = std::fs::read(backup.join("manifest")).unwrap();
        std::fs::write(backup.join("manifest"), manifest).unwrap();
        assert!(!opens(&keys));
        std::fs::write(backup.join("manifest"), sealed).unwrap();
    }
    history.fill(&cluster.group(), 1, 1).await;
    for log in cluster.data(cluster.settle(0..3).await).join("wal").read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(log.path(), backup.join("wal").join(log.file_name())).unwrap();
    }
    assert!(Source::open(&backup, &keys).is_err(), "a replica's log is taken for the backup's");
}

/// A failed sync leaves them so: sound to read, and under no manifest. Only a write has the system try again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_writes_again_all_that_a_failed_one_has_left() {
    let (cluster, _) = filled().await;
    let (admin, backup, long_ago) = (cluster.admin(), cluster.path("backup"), std::time::SystemTime::UNIX_EPOCH);
    admin.backup(&backup).await.unwrap();
    let file = std::fs::File::open(backup.join("files/rows-0")).unwrap();
    file.set_modified(long_ago).unwrap();
    admin.backup(&backup).await.unwrap();
    assert_eq!(file.metadata().unwrap().modified().unwrap(), long_ago);
    std::fs::remove_file(backup.join("manifest")).unwrap();
    admin.backup(&backup).await.unwrap();
    assert!(file.metadata().unwrap().modified().unwrap() > long_ago);
}

#[tokio::test]
async fn a_restore_makes_nothing_in_its_source() {
    let folder = tempfile::tempdir().unwrap();
    let (source, data) = (folder.path().join("source"), folder.path().join("data"));
    let members = [alibi_base::Peer { key: Identity::generate().public(), address: ([192, 0, 2, 1], 1).into() }];
    create(&source, &members).unwrap();
    ["wal", "files"].iter().for_each(|empty| std::fs::remove_dir(source.join(empty)).unwrap());
    examine(&source).unwrap();
    restore(&Source::read(&source).unwrap(), &data, &members, Epoch::default(), 0, &[(); 0]).await.unwrap();
    assert_eq!(source.read_dir().unwrap().count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_survivor_founds_a_new_group_with_its_unsaved_entries() {
    let (mut cluster, history) = (Cluster::plain(3, None).await, History::default());
    history.fill(&cluster.group(), 20, 7).await;
    (0..3).for_each(|host| cluster.kill(host));
    // Two followers can commit an entry before their leader has written it.
    let survivor = (0..3).map(|host| cluster.data(host)).max_by_key(|data| examine(data).unwrap().entries).unwrap();
    restore_on_spares(&mut cluster, &survivor, &history).await;
}

async fn restore_on_spares(cluster: &mut Cluster, source: &std::path::Path, history: &History) {
    cluster.hints = cluster.peers[3..].into();
    let epoch = cluster.move_on(&cluster.hints).await;
    for host in 3..6 {
        restore(&Source::read(source).unwrap(), &cluster.data(host), &cluster.hints, epoch, 0, &[(); 0]).await.unwrap();
        cluster.start(host);
    }
    history.fill(&cluster.group(), 3, 1).await;
    history.check(cluster, 3..6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_is_no_operator_and_a_replica_is_not_formatted_twice() {
    let cluster = Cluster::new(1).await;
    let stranger = Node::caller(&Identity::generate(), cluster.peers[0].address).unwrap();
    assert_eq!(status(&stranger, cluster.peers[0], PATIENCE).await, Err(Error::Denied));
    assert_eq!(create(&cluster.data(0), &cluster.hints).unwrap_err().kind(), std::io::ErrorKind::AlreadyExists);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_group_of_one_has_its_quorum() {
    let cluster = Cluster::new(1).await;
    cluster.settle(0..1).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(cluster.wait_for(0, "up", |_| true).await.has_quorum);
}

#[test]
fn a_manifest_that_cannot_be_looked_at_is_not_formatted_over() {
    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("manifest", folder.path().join("manifest")).unwrap();
    let member = alibi_base::Peer { key: Identity::generate().public(), address: ([192, 0, 2, 1], 1).into() };
    assert!(create(folder.path(), &[member]).is_err());
}
