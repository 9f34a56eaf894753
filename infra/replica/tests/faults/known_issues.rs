//! Open bugs of replication. Each test asks for what should hold, and is expected to fail.

use std::fs;

use alibi_replica::create;

use crate::cluster::{Cluster, PATIENCE};
use crate::history::History;

/// A directory replica's hints are those of the `network.toml` in its home.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_founder_with_its_first_disk_and_its_first_hints_does_not_lead_alone() {
    let (mut cluster, history) = (Cluster::new(1).await, History::default());
    cluster.hints = cluster.peers[..3].into();
    for host in 1..3 {
        cluster.start(host);
        cluster.admin().add(cluster.peers[host], PATIENCE).await.unwrap();
    }
    history.fill(&cluster.group(), 3, 1).await;
    (0..3).for_each(|host| cluster.kill(host));
    fs::remove_dir_all(cluster.data(0)).unwrap();
    create(&cluster.data(0), &cluster.peers[..1]).unwrap();
    cluster.hints = cluster.peers[..1].into();
    cluster.start(0);
    assert!(History::default().write(&cluster.group(), 1, PATIENCE).await.is_err(), "a known issue");
}
