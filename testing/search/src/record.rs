//! What the network has confirmed so far, and the end of a run.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Day, RunId, SessionId};
use alibi_records::snapshot::SnapshotId;
use parking_lot::Mutex;

use crate::kernel;
use crate::users::Prune;

/// Every process of a run shares it.
pub static RECORD: LazyLock<Mutex<Record>> = LazyLock::new(Mutex::default);

/// Whether the log has a second shard and an archive, and is pruned.
pub static IS_KEEPING: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub struct Record {
    pub seed: u64,
    pub prunes: Vec<Prune>,
    /// In the order in which a bureau heard "saved".
    pub saved: Vec<Saved>,
    /// How many of those a restore may have lost, and of how many the loss of too many disks may have lost the claims.
    pub before_restore: usize,
    pub before_loss: usize,
    /// Editors by name, each with whether the operator's last confirmed order enrolled her. One whose next order is
    /// under way is left out.
    pub enrolled: BTreeMap<String, bool>,
    /// Each that a confirmed read has shown, by its number.
    pub snapshots: BTreeMap<u64, SnapshotId>,
    /// The last tree of each origin.
    pub trees: BTreeMap<String, TreeHead>,
    /// When each user began the last job that she has finished.
    pub served: BTreeMap<String, Duration>,
    counts: BTreeMap<String, u64>,
}

#[derive(Clone, Copy)]
pub struct Saved {
    pub run: RunId,
    pub session: SessionId,
    pub is_opening: bool,
    pub story: usize,
    pub sent: Duration,
    pub was_sent_once: bool,
    pub at: Duration,
    /// Those on which it was first sent, and was called saved.
    pub days: (Day, Day),
}

pub fn is_keeping() -> bool {
    IS_KEEPING.load(Relaxed)
}

pub fn count(what: impl Display) {
    *RECORD.lock().counts.entry(what.to_string()).or_default() += 1;
}

/// Prints the counts and the outcome, and exits.
pub fn end(failure: Option<&dyn Display>) -> ! {
    let ((now, schedule), record) = (kernel::with(|kernel| (kernel.now, kernel.schedule)), RECORD.lock());
    record.counts.iter().for_each(|(what, count)| println!("{count} {what}"));
    println!("{} virtual seconds", now.as_secs());
    match failure {
        Some(why) => eprintln!("seed {} FAILED at {now:.3?}: {why}", record.seed),
        None => eprintln!("seed {} held for {now:.0?}, by schedule {schedule:016x}", record.seed),
    }
    std::process::exit(failure.is_some().into())
}

/// Ends the run as failed unless the condition holds. The record must not be locked.
macro_rules! promise {
    ($holds:expr, $($why:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            crate::record::end(Some(&format!($($why)*)))
        }
    };
}
pub(crate) use promise;
