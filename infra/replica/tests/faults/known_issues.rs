//! Open bugs of replication. Each test asks for what should hold, and is expected to fail.

use std::time::Duration;

use crate::cluster::PATIENCE;
use crate::histories::{grown_with_first_disk, grown_with_first_disks, restored_but_for_one};
use crate::history::History;

/// A directory replica's hints are those of the `network.toml` in its home. The other replicas stay down.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_founder_with_its_first_disk_and_its_first_hints_does_not_lead_alone() {
    let (mut cluster, _) = grown_with_first_disk().await;
    cluster.hints = cluster.peers[..1].into();
    cluster.start(0);
    assert!(History::default().write(&cluster.group(), 1, PATIENCE).await.is_err(), "a known issue");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_two_founders_of_five_with_their_first_disks_and_hints_do_not_lead_alone() {
    let (mut cluster, _) = grown_with_first_disks(2, 5).await;
    cluster.hints = cluster.peers[..2].into();
    (0..2).for_each(|host| cluster.start(host));
    assert!(History::default().write(&cluster.group(), 1, PATIENCE).await.is_err(), "a known issue");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_restore_takes_effect_while_a_minority_is_down() {
    let cluster = restored_but_for_one().await;
    assert!(History::default().write(&cluster.group(), 1, Duration::from_secs(5)).await.is_ok(), "a known issue");
}
