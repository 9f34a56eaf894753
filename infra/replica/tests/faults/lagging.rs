//! A replica that was away while its group changed finds its way back, and keeps its disk.

use rustix::process::Signal;

use crate::cluster::{Cluster, PATIENCE};
use crate::history::History;

/// Pauses one of three founders, adds hosts 3 and 4, and removes a founder. Returns the paused one and the one that stays.
async fn changed_without(its_leader: bool) -> (Cluster, History, usize, usize) {
    let (mut cluster, history) = (Cluster::new(3).await, History::default());
    history.fill(&cluster.group(), 3, 1).await;
    let away = (cluster.settle(0..3).await + usize::from(!its_leader)) % 3;
    let (gone, stays) = ((away + 1) % 3, (away + 2) % 3);
    cluster.signal(away, Signal::STOP);
    cluster.settle([gone, stays]).await;
    cluster.hints = cluster.peers[..5].into();
    for host in 3..5 {
        cluster.start(host);
        cluster.admin().add(cluster.peers[host], PATIENCE).await.unwrap();
    }
    // The lead goes to one that the paused replica never knew.
    while let founder @ 0..3 = cluster.settle([gone, stays, 3, 4]).await {
        cluster.signal(founder, Signal::STOP);
        cluster.settle([gone, stays, 3, 4].into_iter().filter(|&host| host != founder)).await;
        cluster.signal(founder, Signal::CONT);
        cluster.wait_for(founder, "deposed", |status| status.leader != Some(cluster.peers[founder])).await;
    }
    cluster.admin().remove(cluster.peers[gone].key).await.unwrap();
    cluster.kill(gone);
    history.fill(&cluster.group(), 3, 1).await;
    history.check(&cluster, [stays, 3, 4]).await;
    (cluster, history, away, stays)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_was_paused_rejoins_under_one_that_it_never_knew() {
    let (cluster, history, away, stays) = changed_without(true).await;
    cluster.signal(away, Signal::CONT);
    cluster.wait_for(away, "back", |status| status.voters.len() == 4).await;
    history.fill(&cluster.group(), 3, 1).await;
    history.check(&cluster, [away, stays, 3, 4]).await;
    assert!(!cluster.data(away).join("aside-1").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_paused_makes_a_majority_although_another_has_died() {
    for its_leader in [false, true] {
        let (mut cluster, history, away, stays) = changed_without(its_leader).await;
        cluster.kill(4);
        cluster.signal(away, Signal::CONT);
        history.fill(&cluster.group(), 3, 1).await;
        history.check(&cluster, [away, stays, 3]).await;
        assert!(!cluster.data(away).join("aside-1").exists());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_down_keeps_its_disk() {
    let (mut cluster, history, away, stays) = changed_without(false).await;
    cluster.kill(away);
    cluster.start(away);
    history.check(&cluster, [away, stays, 3, 4]).await;
    assert!(!cluster.data(away).join("aside-1").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_paused_makes_a_majority_although_all_that_it_knew_have_left() {
    let (mut cluster, history, away, stays) = changed_without(false).await;
    cluster.admin().remove(cluster.peers[stays].key).await.unwrap();
    cluster.kill(stays);
    history.fill(&cluster.group(), 3, 1).await;
    cluster.kill(4);
    cluster.signal(away, Signal::CONT);
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, [away, 3]).await;
}
