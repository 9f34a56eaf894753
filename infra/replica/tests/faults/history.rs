//! What callers were told, and the checks of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use alibi_base::Peer;
use alibi_replica::{Group, GroupError};
use alibi_rpc::Node;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, PATIENCE};
use crate::table::{Count, ROW_BYTES, ROWS_PER_FILE, ReadFile, Witnessed, WitnessedCount, Write, row};

#[derive(Clone, Default)]
pub struct History(Arc<Told>);

#[derive(Default)]
struct Told {
    /// Whether its writes and reads wait for the witnesses.
    is_witnessed: bool,
    next_id: AtomicU64,
    /// For the first place of each confirmed write, its first id and its number of rows.
    confirmed: Mutex<BTreeMap<u64, (u64, u64)>>,
    /// The most rows that any caller has been told of.
    seen: AtomicU64,
    reads: AtomicU64,
    violations: Mutex<Vec<String>>,
}

impl History {
    /// Its ids are its own, so that no row of another history passes for one of them.
    pub fn witnessed() -> Self {
        Self(Arc::new(Told { is_witnessed: true, next_id: (1 << 40).into(), ..Told::default() }))
    }

    pub async fn write(&self, group: &Group, rows: u64, timeout: Duration) -> Result<(), GroupError> {
        let (id, seen) = (self.0.next_id.fetch_add(rows, SeqCst), self.0.seen.load(SeqCst));
        let bytes = (id..id + rows).map(row).collect::<Vec<_>>().concat();
        let write = Write::Append(bytes.into());
        let place = match self.0.is_witnessed {
            true => group.call(&Witnessed(write), timeout).await?,
            false => group.call(&write, timeout).await?,
        };
        self.expect(place >= seen, || format!("a write got place {place} after {seen} rows were seen"));
        let earlier = self.0.confirmed.lock().insert(place, (id, rows));
        self.expect(earlier.is_none(), || format!("place {place} was confirmed twice"));
        self.0.seen.fetch_max(place + rows, SeqCst);
        Ok(())
    }

    pub async fn fill(&self, group: &Group, writes: u64, rows: u64) {
        for _ in 0..writes {
            self.write(group, rows, PATIENCE).await.unwrap();
        }
    }

    /// Writes, and reads from every replica, until the set is dropped.
    pub fn load(&self, cluster: &Cluster) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for rows in [1, 1, 3, 40] {
            let (history, group) = (self.clone(), cluster.group());
            tasks.spawn(async move {
                loop {
                    let _ = history.write(&group, rows, Duration::from_secs(3)).await;
                    tokio::time::sleep(Duration::from_millis(4)).await;
                }
            });
        }
        for &peer in &cluster.hints {
            let (history, node) = (self.clone(), cluster.node.clone());
            tasks.spawn(async move {
                loop {
                    history.read(&node, peer).await;
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            });
        }
        tasks
    }

    /// A confirmed read must see all that anyone was told before it began.
    async fn read(&self, node: &Node, peer: Peer) {
        let seen = self.seen();
        let count = match self.0.is_witnessed {
            true => node.call(peer, &WitnessedCount, Duration::from_secs(3)).await,
            false => node.call(peer, &Count { confirmed: true }, Duration::from_secs(3)).await,
        };
        if let Ok(Ok(count)) = count {
            self.expect(count >= seen, || format!("{} counted {count} rows after {seen} were seen", peer.address));
            self.0.seen.fetch_max(count, SeqCst);
            self.0.reads.fetch_add(1, SeqCst);
        }
    }

    pub fn seen(&self) -> u64 {
        self.0.seen.load(SeqCst)
    }

    /// Checks that each of these replicas has every confirmed row in its place, and no damaged row.
    pub async fn check(&self, cluster: &Cluster, hosts: impl IntoIterator<Item = usize>) {
        assert_eq!(*self.0.violations.lock(), [""; 0]);
        let (confirmed, seen) = (self.0.confirmed.lock().clone(), self.seen());
        assert!(!confirmed.is_empty());
        for host in hosts {
            let mut ids = Vec::new();
            for file in 0..seen.div_ceil(ROWS_PER_FILE) {
                for stored in read_file(cluster, host, file).await.unwrap().chunks(ROW_BYTES) {
                    let id = u64::from_le_bytes(*stored.first_chunk().unwrap());
                    assert!(stored == row(id), "replica {host} served a damaged row");
                    ids.push(id);
                }
            }
            for (&place, &(id, rows)) in &confirmed {
                let held = ids.iter().copied().skip(place as usize).take(rows as usize);
                assert!(held.eq(id..id + rows), "replica {host} lost the confirmed write at place {place}");
            }
        }
        println!("checked {} writes of {seen} rows, and {} reads", confirmed.len(), self.0.reads.load(SeqCst));
    }

    fn expect(&self, holds: bool, violation: impl FnOnce() -> String) {
        if !holds {
            self.0.violations.lock().push(violation());
        }
    }
}

/// Waits until the replica answers, if only to say that the file is damaged.
pub async fn read_file(cluster: &Cluster, host: usize, file: u64) -> Result<bytes::Bytes, String> {
    let start = Instant::now();
    loop {
        match cluster.node.call(cluster.peers[host], &ReadFile(file), PATIENCE).await {
            Ok(Ok(answer)) => return answer,
            failure => assert!(start.elapsed() < PATIENCE, "replica {host} never answers: {failure:?}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
