//! Replicas reach one state after an upgrade that changes what a command does, whatever each had saved.

use std::fs;
use std::time::Duration;

use alibi_base::codec;

use crate::cluster::{Cluster, PATIENCE};
use crate::table::{Count, OLD_ROWS, Write};

fn record(body: &[u8]) -> Vec<u8> {
    let len = (body.len() as u32).to_le_bytes();
    [&len, &crc32fast::hash(&[&len, body].concat()).to_le_bytes(), body].concat()
}

impl Cluster {
    /// Rewrites a stopped replica's save in the format of 0.5.0, with [`OLD_ROWS`] if it covers any entry. Says whether it does.
    fn age(&self, host: usize) -> bool {
        let path = self.data(host).join("manifest");
        let bytes = fs::read(&path).unwrap();
        // The files, the epoch, the removed files, the rules and the departed.
        let body = bytes[record(&[2]).len() + 8..].strip_suffix(&[0, 0, 0, 4, 0]).unwrap();
        let blob = |rows: u64| codec::encode(&Some(codec::encode(&rows)));
        let has_entries = body.ends_with(&blob(0));
        let body = body.strip_suffix(&blob(0)[..]).map_or(body.to_vec(), |before| [before, &blob(OLD_ROWS)].concat());
        fs::write(path, [record(&[1]), record(&[&body[..], &[0]].concat())].concat()).unwrap();
        has_entries
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_had_saved_different_points_go_on_from_the_latest() {
    let mut cluster = Cluster::plain(3, None).await;
    cluster.group().call(&Write::DropFile(0), PATIENCE).await.unwrap();
    // This has one replica save, and leaves the command in the others' logs.
    cluster.admin().backup(&cluster.path("backup")).await.unwrap();
    (0..3).for_each(|host| cluster.kill(host));
    (0..3).for_each(|host| _ = cluster.age(host));
    (0..3).for_each(|host| cluster.start(host));
    cluster.settle(0..3).await;
    for &peer in &cluster.peers[..3] {
        let rows = cluster.node.call(peer, &Count { confirmed: false }, PATIENCE).await.unwrap();
        assert_eq!(rows, Ok(OLD_ROWS));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_does_not_wait_for_a_replica_that_cannot_write() {
    let mut cluster = Cluster::plain(3, None).await;
    cluster.group().call(&Write::DropFile(0), PATIENCE).await.unwrap();
    cluster.admin().backup(&cluster.path("backup")).await.unwrap();
    (0..3).for_each(|host| cluster.kill(host));
    let saved = [0, 1, 2].map(|host| cluster.age(host));
    let full = saved.iter().position(|&has_entries| has_entries).unwrap();
    cluster.disk_fault(full, "full");
    (0..3).for_each(|host| cluster.start(host));
    assert_eq!(cluster.group().call(&Count { confirmed: true }, Duration::from_secs(15)).await, Ok(OLD_ROWS));
    cluster.disk_fault(full, "");
    cluster.settle(0..3).await;
    let rows = cluster.node.call(cluster.peers[full], &Count { confirmed: false }, PATIENCE).await.unwrap();
    assert_eq!(rows, Ok(OLD_ROWS));
}
