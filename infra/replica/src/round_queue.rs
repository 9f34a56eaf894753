//! What waits for the next [round](crate::rounds) of the witnesses.

use std::sync::OnceLock;
use std::time::Duration;

use alibi_base::Peer;
use alibi_records::witness::{EntryId, Register};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::Unavailable;

type Waiter = oneshot::Sender<Result<(), Unavailable>>;

/// How long callers gather for the next round, or the next read, after one that so many have shared.
///
/// A lone caller never waits. A crowd costs the replicas and the witnesses about 16 a second, however large it is.
pub fn gathering(callers: usize) -> Duration {
    Duration::from_millis(20) * callers.saturating_sub(1).min(3) as u32
}

pub(crate) struct Rounds {
    pub waiting: Mutex<Vec<Waiter>>,
    pub wanted: Notify,
    /// With the disk's filling, it names a series of values that descend from each other.
    pub process: u64,
    pub caught_up: OnceLock<Instant>,
    pub proposing: Mutex<Proposing>,
}

#[derive(Default)]
pub(crate) struct Proposing {
    pub proposals: u64,
    /// The voters that this replica means to change to, and the term in which it does.
    pub intent: Option<(u64, Vec<Peer>)>,
    /// The series and the entry of a value that has had its round.
    pub witnessed: Option<(u64, Option<EntryId>)>,
    /// Witnesses' values that the machine lacked. They are a loss, or else a later leader's.
    pub lacking: Vec<Register>,
}

impl Rounds {
    pub fn new() -> Self {
        Self {
            waiting: Mutex::default(),
            wanted: Notify::new(),
            process: rand::random(),
            caught_up: OnceLock::new(),
            proposing: Mutex::default(),
        }
    }

    /// Every round that begins from now on in this term names these voters too.
    pub fn intend(&self, intent: Option<(u64, Vec<Peer>)>) {
        self.proposing.lock().intent = intent;
    }
}
