//! Noticing that all of a shard's disks have gone back, which none of them can tell.
//!
//! The leader keeps the directory told of its tree. A shard whose tree does not extend one that the directory knows has
//! lost receipts, and records that as it does a restore. The directory may be down, or go back with the shard, so each
//! endpoint keeps a mark too.

use std::sync::Arc;
use std::time::Duration;

use alibi_directory::{SetTidemark, Tidemark};
use alibi_records::receipts::tree::Nodes;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Loss;
use crate::calls::{Refusal, Reply};
use crate::machine::{Command, Log};
use crate::reading::Reading;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The least time between two marks.
const MARK_EVERY: Duration = Duration::from_millis(500);
/// How often an idle shard looks whether the directory still has its mark.
const CHECK_EVERY: Duration = Duration::from_secs(3);

/// From an endpoint to the leader: the mark that it last got. The reply is the present one, once any loss is recorded.
#[derive(Serialize, Deserialize)]
pub struct Witness(pub Option<Tidemark>);

impl Call for Witness {
    const NAME: &'static str = "log.witness";
    type Reply = Result<Option<Tidemark>, Unavailable>;
}

/// How a shard's tree stands to some marks.
struct Comparison {
    marks: Vec<Tidemark>,
    /// How many of them it extends.
    kept: usize,
    /// One that it has yet to record.
    loss: Option<Loss>,
}

impl Reading {
    /// Those that are recorded, and any that the leader has yet to find.
    pub async fn losses(self: Arc<Self>) -> Reply<Vec<Loss>> {
        let found = self.compare_with_directory().await?.loss;
        self.replica.local(|log| Ok(log.losses().iter().copied().chain(found).collect()))
    }

    pub async fn keep_witness(self: Arc<Self>) {
        // The directory's newest mark, and the term in which this replica set it.
        let (mut marked, mut checked) = (None, Instant::now());
        loop {
            sleep(LOOK_EVERY).await;
            marked = marked.filter(|_| checked.elapsed() < CHECK_EVERY);
            let now = self.replica.leading().and_then(|term| self.replica.local(|log| (log.tidemark(), term)));
            let Some((new, term)) = now.ok().filter(|now| Some(*now) != marked) else { continue };
            let set = match marked {
                Some((expected, since)) if since == term => Ok(SetTidemark { expected, kept: usize::MAX, new }),
                _ => self.check_marks().await,
            };
            marked = None;
            if let Ok(set) = set
                && (set.new == set.expected || self.directory.set_tidemark(&set).await == Ok(true))
            {
                (marked, checked) = (Some((set.new, term)), Instant::now());
            }
            sleep(MARK_EVERY).await;
        }
    }

    pub async fn hear_witness(self: Arc<Self>, Witness(seen): Witness) -> Result<Option<Tidemark>, Unavailable> {
        if let Some(why) = self.replica.leading().err().filter(|why| *why != Unavailable::DiskFull) {
            return Err(why);
        }
        let now = self.replica.read(Log::tidemark).await?;
        if let Some(seen) = seen.filter(|seen| Some(*seen) != now)
            && let Some(loss) = self.compare(vec![seen]).await?.loss
        {
            // A restore, or the directory's many marks, may say more closely which days were lost.
            self.check_marks().await?;
            let is_recorded = |log: &Log| log.losses().iter().skip(seen.losses).any(|loss| loss.to >= seen.day);
            if !self.replica.read(is_recorded).await? {
                self.record(loss).await?;
            }
        }
        Ok(now)
    }

    async fn record(&self, loss: Loss) -> Result<(), Unavailable> {
        tracing::error!("this shard has saved more than its disks hold, so audits of those days will fail");
        self.replica.propose_to_free(&Command::Lost(loss)).await.map(drop)
    }

    /// Records any loss that the marks show. Only then may they be replaced.
    async fn check_marks(&self) -> Result<SetTidemark, Unavailable> {
        let Comparison { marks, kept, loss } = self.compare_with_directory().await?;
        if let Some(loss) = loss {
            self.record(loss).await?;
        }
        Ok(SetTidemark { expected: marks.last().copied(), kept, new: self.replica.read(Log::tidemark).await? })
    }

    async fn compare_with_directory(&self) -> Result<Comparison, Unavailable> {
        self.compare(self.directory.tidemarks().await.map_err(|_| Unavailable::CatchingUp)?).await
    }

    async fn compare(&self, marks: Vec<Tidemark>) -> Result<Comparison, Unavailable> {
        let known = self.replica.read(|log| log.losses().to_vec()).await?;
        let mut kept = marks.iter().take_while(|mark| mark.losses <= known.len()).count();
        while let Some(&Tidemark { head, .. }) = marks[..kept].last() {
            match self.with_view(head.size, move |view| view.root(0..head.size)).await? {
                Ok(root) if root == head.root => break,
                // Its receipts are gone by order, and audits of their day fail for that.
                Err(Refusal::Pruned(record)) if record.pruned.day == marks[kept - 1].day => break,
                _ => kept -= 1,
            }
        }
        let mut loss = None;
        if let (Some(first), Some(last)) = (marks.get(kept), marks.last()) {
            // Earlier days may have no mark, or be in a loss whose record is gone too.
            let (earlier, last_held) = self.replica.local(|log| log.before(first.day))?;
            let has_earlier_days = earlier >= first.earlier && last.losses <= known.len();
            let from = if has_earlier_days { Some(first.day) } else { last_held }.map(|from| from.min(last.day));
            let covers = |known: &Loss| known.from <= from && known.to >= last.day;
            loss = (!known.iter().any(covers)).then_some(Loss { from, to: Loss::UNDATED });
        }
        Ok(Comparison { marks, kept, loss })
    }
}
