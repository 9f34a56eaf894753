//! Whether a replica may answer datagrams from its own state. A node stays with a replica that answers, so one that has
//! been replaced or has fallen behind must be silent.
//!
//! Hearing a leader is not enough: a replica whose disk takes no more entries still gets its heartbeats.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_replica::Replica;
use parking_lot::Mutex;

use crate::state::State;

const READ_EVERY: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_millis(50);
/// No answer lacks what was committed this long before.
const READ_GOOD_FOR: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Touch {
    replica: Replica<State>,
    /// When the latest confirmed read began.
    read: Arc<Mutex<Option<Instant>>>,
}

impl Touch {
    pub fn keep(replica: Replica<State>) -> Self {
        let touch = Self { replica, read: Arc::default() };
        tokio::spawn(touch.clone().keep_reading());
        touch
    }

    pub fn holds(&self) -> bool {
        let status = self.replica.status();
        let is_recent = self.read.lock().is_some_and(|begun| begun.elapsed() < READ_GOOD_FOR);
        is_recent && status.has_quorum && status.reaches_witnesses
    }

    async fn keep_reading(self) {
        loop {
            let begun = Instant::now();
            let confirmed = self.replica.read(|_| *self.read.lock() = Some(begun)).await;
            alibi_rpc::next_beat(if confirmed.is_ok() { READ_EVERY } else { AFTER_FAILURE }).await;
        }
    }
}
