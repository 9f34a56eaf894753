//! How far each shard's log has reached. If all of a shard's disks go back, only this still knows.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_records::receipts::Day;
use alibi_records::receipts::tree::TreeHead;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

/// The days with receipts for which a shard's last mark is kept.
pub const TIDEMARK_DAYS: usize = 64;

/// A shard's tree, and the day of the last receipt in it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tidemark {
    pub head: TreeHead,
    pub day: Day,
    /// How many leaves came before that day's. A shard that has fewer has lost earlier days too, marked or not.
    pub earlier: u64,
    /// How many losses it had recorded, since going back could lose those too.
    pub losses: usize,
}

/// What the directory knows of a shard.
#[derive(Serialize, Deserialize)]
pub struct Marked {
    /// The oldest first.
    pub marks: Vec<Tidemark>,
    /// The anchors of when the directory lost its latest history, marks included. An endpoint among them may know more.
    pub before_loss: BTreeSet<PublicKey>,
}

/// From a log replica, about its shard.
#[derive(Serialize, Deserialize)]
pub struct GetTidemarks;

impl Call for GetTidemarks {
    const NAME: &'static str = "directory.tidemarks";
    type Reply = Result<Marked, Unavailable>;
}

/// From a shard's leader. The reply says whether the new mark is the newest.
#[derive(Clone, Serialize, Deserialize)]
pub struct SetTidemark {
    /// The newest mark, as the leader has checked it. If that has changed since, nothing is done.
    pub expected: Option<Tidemark>,
    /// How many of the marks its log still extends. It has recorded the loss of the others.
    pub kept: usize,
    pub new: Option<Tidemark>,
}

impl Call for SetTidemark {
    const NAME: &'static str = "directory.set-tidemark";
    type Reply = Result<bool, Unavailable>;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tidemarks(BTreeMap<u16, Vec<Tidemark>>);

impl Tidemarks {
    pub fn of(&self, shard: u16) -> Vec<Tidemark> {
        self.0.get(&shard).cloned().unwrap_or_default()
    }

    pub fn set(&mut self, shard: u16, SetTidemark { expected, kept, new }: SetTidemark) {
        let marks = self.0.entry(shard).or_default();
        if marks.last() == expected.as_ref() {
            marks.truncate(kept);
            marks.pop_if(|last| new.is_some_and(|new| new.day == last.day));
            marks.extend(new);
            marks.drain(..marks.len().saturating_sub(TIDEMARK_DAYS));
        }
    }
}
