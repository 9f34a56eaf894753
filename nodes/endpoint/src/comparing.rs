//! Asking the directory's replicas for their [clocks](crate::clocks).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_directory::calls::ReadClock;
use alibi_net::clock;
use alibi_protocol::ClockId;
use alibi_rpc::{Error, Node};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::backend::Backend;
use crate::clocks::Comparison;

/// The time between two rounds of calls while an answer waits for one, and otherwise.
const EVERY: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(100)];
const TIMEOUT: Duration = Duration::from_secs(1);
/// A replica takes few calls at once from one node, and its reads of the directory need some.
const CALLS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Rounds {
    wanted: Notify,
    answered: Notify,
}

impl Rounds {
    /// Has one begin soon, and returns when the check may have gone on.
    pub async fn hasten(&self) {
        let answered = self.answered.notified();
        self.wanted.notify_one();
        drop(timeout(EVERY[0], answered).await);
    }
}

/// Runs until the process ends.
pub async fn keep_comparing(node: Node, backend: Arc<Backend>) {
    let mut room = BTreeMap::new();
    loop {
        let replicas = backend.directory.replicas();
        let is_steady = backend.directory.view().anchors.get(&backend.key).is_some_and(|own| own.is_steady());
        backend.clocks.begin_round(replicas.iter().map(|replica| replica.key).collect(), is_steady, clock::now());
        for replica in replicas {
            let room = room.entry(replica).or_insert_with(|| Arc::new(Semaphore::new(CALLS_AT_ONCE)));
            if let Ok(turn) = room.clone().try_acquire_owned() {
                tokio::spawn(compare(node.clone(), replica, backend.clone(), turn));
            }
        }
        sleep(EVERY[0]).await;
        drop(timeout(EVERY[1] - EVERY[0], backend.rounds.wanted.notified()).await);
    }
}

async fn compare(node: Node, replica: Peer, backend: Arc<Backend>, _turn: OwnedSemaphorePermit) {
    let sent = clock::now();
    match node.call(replica, &ReadClock, TIMEOUT).await {
        Ok(Ok((boot, reading))) => {
            let answer = Comparison { clock: ClockId::new(&replica.key, &boot), reading, sent, arrived: clock::now() };
            backend.clocks.hear(replica.key, answer);
            backend.rounds.answered.notify_waiters();
        }
        Err(Error::Denied) => backend.clocks.refused(replica.key, clock::now()),
        _ => {}
    }
}
