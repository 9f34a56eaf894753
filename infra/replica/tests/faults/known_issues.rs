//! Open bugs of replication. Each test asks for what should hold, and is expected to fail.

use crate::cluster::PATIENCE;
use crate::histories::grown_with_first_disk;
use crate::history::History;

/// A directory replica's hints are those of the `network.toml` in its home.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_founder_with_its_first_disk_and_its_first_hints_does_not_lead_alone() {
    let (mut cluster, _) = grown_with_first_disk().await;
    cluster.hints = cluster.peers[..1].into();
    cluster.start(0);
    assert!(History::default().write(&cluster.group(), 1, PATIENCE).await.is_err(), "a known issue");
}
