//! Open bugs in which a sound majority waits for one replica. Each test is expected to fail, at its last assertion.

use std::time::{Duration, Instant};

use crate::cluster::{Cluster, PATIENCE, corrupt};
use crate::history::History;
use crate::restarts::A_WHILE;
use crate::table::{ROWS_PER_FILE, Write};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_replica_that_must_start_afresh_waits_for_no_dead_one() {
    let (mut cluster, history) = (Cluster::new(5).await, History::default());
    history.fill(&cluster.group(), 30, ROWS_PER_FILE / 20).await;
    let applied = cluster.wait_for(cluster.settle(0..5).await, "up", |_| true).await.applied;
    cluster.wait_for(0, "saved", |status| status.saved >= applied).await;
    cluster.kill(0);
    corrupt(&cluster.data(0).join("files/rows-1"), 0.999_999);
    history.fill(&cluster.group(), 11, ROWS_PER_FILE / 20).await;
    cluster.group().call(&Write::DropFile(1), PATIENCE).await.unwrap();
    for host in 1..5 {
        cluster.wait_for(host, "rid of the file", |_| !cluster.data(host).join("files/rows-1").exists()).await;
    }
    cluster.kill(4);
    cluster.settle(1..4).await;
    cluster.start(0);
    let began = Instant::now();
    while !cluster.status(0).await.is_some_and(|status| status.has_quorum) {
        assert!(began.elapsed() < 3 * A_WHILE, "a known issue");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// A group of five that is all down, and its last leader, which alone has the last entry.
async fn after_a_power_cut_under_load() -> (Cluster, usize) {
    loop {
        let mut cluster = Cluster::new(5).await;
        let leader = cluster.settle(0..5).await;
        let mut most = 0;
        for host in (0..5).filter(|&host| host != leader) {
            most = most.max(cluster.wait_for(host, "up", |_| true).await.logged);
        }
        let before = cluster.wait_for(leader, "up", |_| true).await.logged;
        (0..5).filter(|&host| host != leader).for_each(|host| cluster.kill(host));
        let write = Write::Append(crate::table::row(0).into());
        let answer = cluster.node.call(cluster.peers[leader], &write, A_WHILE).await;
        assert!(!matches!(answer, Ok(Ok(_))));
        // On a busy machine it may have stepped down first.
        if cluster.wait_for(leader, "up", |_| true).await.logged > before.max(most) {
            cluster.kill(leader);
            return (cluster, leader);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_four_of_five_go_on_after_a_power_cut_although_the_last_leaders_disk_is_full() {
    let (mut cluster, leader) = after_a_power_cut_under_load().await;
    cluster.disk_fault(leader, "full");
    (0..5).for_each(|host| cluster.start(host));
    assert!(History::default().write(&cluster.group(), 1, 3 * A_WHILE).await.is_ok(), "a known issue");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_two_of_three_go_on_after_a_power_cut() {
    let (mut cluster, history) = (Cluster::new(3).await, History::default());
    history.fill(&cluster.group(), 1, 1).await;
    (0..3).for_each(|host| cluster.kill(host));
    (0..2).for_each(|host| cluster.start(host));
    assert!(history.write(&cluster.group(), 1, 3 * A_WHILE).await.is_ok(), "a known issue");
}
