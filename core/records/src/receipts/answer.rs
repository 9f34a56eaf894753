//! What the log tells a client about a run.

use alibi_proof::Verdict;
use serde::{Deserialize, Serialize};

use crate::receipts::{Day, RunId, Verdicts};

/// A run is on a majority of its shard's disks. Only the log's state machine makes one, as it applies a committed entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    run: RunId,
    verdicts: Verdicts,
    day: Day,
}

impl Saved {
    /// For the log's state machine, and tests that play it.
    pub fn committed(run: RunId, verdicts: Verdicts) -> Self {
        Self { run, verdicts, day: Day(0) }
    }

    #[must_use]
    pub fn on(self, day: Day) -> Self {
        Self { day, ..self }
    }

    /// The log's date when it answered. A disowning is judged by that date, so no other machine's will do.
    pub fn day(&self) -> Day {
        self.day
    }

    pub fn run(&self) -> RunId {
        self.run
    }

    /// One for each of the run's claims, in order. A closing count has none.
    pub fn verdicts(&self) -> &[Verdict] {
        &self.verdicts
    }
}

/// Why the log did not confirm a run. None of these is a verdict.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum NotSaved {
    #[error("the log did not answer")]
    Unreachable,
    #[error("the log is overloaded")]
    Busy,
    #[error("the log's disk is full")]
    DiskFull,
    #[error("the log has not yet seen the snapshot that the receipt names")]
    Lagging,
    #[error("the log does not know this client or endpoint: it was revoked, or only just enrolled")]
    NotEnrolled,
    #[error("the log does not have the border set that the receipt names, and needs an upgrade")]
    UnknownBorders,
    #[error("the log needs the circuit's details again")]
    NeedContext,
    #[error("the session names a log shard that does not exist")]
    WrongShard,
    #[error("the client's signature is wrong")]
    BadSignature,
    #[error("the run or its context is malformed or too large")]
    Malformed,
    #[error("too few of the log's witnesses answer")]
    Unwitnessed,
    #[error("the item's first day is after the log's date")]
    BeforeFirstDay,
}

impl NotSaved {
    /// Whether the same run can never be saved. Otherwise it stays in the outbox, to be sent again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::BadSignature | Self::Malformed)
    }
}
