//! Noticing that all of a shard's disks have gone back, which none of them can tell.
//!
//! The leader keeps the directory told of its tree. A shard whose tree does not extend one that the directory knows has
//! lost receipts, and records that as it does a restore. The directory may be down, or go back with the shard, so each
//! endpoint keeps a mark too, of all that it has called saved. An audit waits until they have shown theirs.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_directory::{Marked, SetTidemark, Tidemark};
use alibi_records::receipts::Day;
use alibi_records::receipts::tree::Nodes;
use alibi_records::roster::Role;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::calls::{Losses, Refusal, Reply};
use crate::machine::{Command, Log};
use crate::reading::Reading;
use crate::{Filter, Loss};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The least time between two marks.
const MARK_EVERY: Duration = Duration::from_millis(500);
/// How often an idle shard looks whether the directory still has its mark.
const CHECK_EVERY: Duration = Duration::from_secs(3);
/// How long an audit waits for an endpoint that is not listed, which may be suspended and not dead.
const UNLISTED_FOR: Duration = Duration::from_secs(3);

/// A mark from one process of one replica. Disks cannot go back under that, so its later marks cover its earlier ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    pub process: u64,
    pub mark: Tidemark,
}

/// From an endpoint to the leader: the marks that it has. The reply covers them all, once any loss is recorded.
#[derive(Serialize, Deserialize)]
pub struct Witness(pub Vec<Tidemark>);

impl Call for Witness {
    const NAME: &'static str = "log.witness.2";
    type Reply = Result<Option<Reached>, Unavailable>;
}

/// The same to every replica of every shard, even with no mark, so that each knows when nobody knows of more.
#[derive(Serialize, Deserialize)]
pub struct Attest(pub Vec<Tidemark>);

impl Call for Attest {
    const NAME: &'static str = "log.attest";
    type Reply = Result<(), Unavailable>;
}

/// What this process has heard.
pub struct Witnesses {
    process: u64,
    /// The endpoints that know of no loss but those on record.
    content: Mutex<BTreeSet<PublicKey>>,
    /// When it caught up, and the first day of which it might then have lacked receipts.
    caught_up: OnceLock<(Instant, Option<Day>)>,
}

impl Default for Witnesses {
    fn default() -> Self {
        Self { process: rand::random(), content: Mutex::default(), caught_up: OnceLock::new() }
    }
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
    pub async fn losses(self: Arc<Self>, Losses { from, to }: Losses) -> Reply<Vec<Loss>> {
        // An endpoint is content only once its loss is on record, so this is asked first.
        let (unheard, days) = (self.unheard(), Filter { from, to, ..Filter::default() });
        let Marked { marks, before_loss } = self.ask_directory().await?;
        // A directory that has lost its marks lists none of those who alone have them.
        let has_heard_all = unheard.iter().all(|(key, is_expected)| !is_expected && !before_loss.contains(key));
        let found = self.compare(marks).await?.loss;
        let mut losses: Vec<_> = self.replica.local(|log| log.losses().iter().copied().chain(found).collect())?;
        losses.retain(|loss| loss.touches(&days));
        let unknown = Loss { from: self.witnesses.caught_up.get().and_then(|(_, day)| *day), to: Loss::UNDATED };
        if losses.is_empty() && !has_heard_all && unknown.touches(&days) {
            return Err(Unavailable::NoWitness);
        }
        Ok(Ok(losses))
    }

    /// The endpoints that are not content, and whether each is likely to be running.
    fn unheard(&self) -> Vec<(PublicKey, bool)> {
        let (view, content) = (self.directory.view(), self.witnesses.content.lock());
        let is_early = self.witnesses.caught_up.get().is_none_or(|(at, _)| at.elapsed() < UNLISTED_FOR);
        let endpoints = view.roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. }));
        let unheard = endpoints.filter(|it| !content.contains(&it.key));
        unheard.map(|it| (it.key, is_early || view.anchors.get(&it.key).is_some())).collect()
    }

    pub fn reached(&self, log: &Log) -> Option<Reached> {
        log.tidemark().map(|mark| Reached { process: self.witnesses.process, mark })
    }

    pub async fn keep_witness(self: Arc<Self>) {
        // The directory's newest mark, and the term in which this replica set it.
        let (mut marked, mut checked) = (None, Instant::now());
        loop {
            sleep(LOOK_EVERY).await;
            let eve = |log: &Log| log.segments().last().map(|last| Day(last.day.0.saturating_sub(1)));
            let _ = self.replica.local(|log| self.witnesses.caught_up.set((Instant::now(), eve(log))));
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

    pub async fn hear_witness(self: Arc<Self>, Witness(marks): Witness) -> <Witness as Call>::Reply {
        if let Some(why) = self.replica.leading().err().filter(|why| *why != Unavailable::DiskFull) {
            return Err(why);
        }
        let now = self.replica.read(Log::tidemark).await?;
        for seen in marks.into_iter().filter(|seen| Some(*seen) != now) {
            if self.unrecorded(seen).await?.is_some() {
                // A restore, or the directory's many marks, may say more closely which days were lost.
                self.check_marks().await?;
                if let Some(loss) = self.unrecorded(seen).await? {
                    self.record(loss).await?;
                }
            }
        }
        self.replica.local(|log| self.reached(log))
    }

    /// Once is enough, since disks do not go back under a running replica. The leader records any loss.
    pub async fn hear_attest(self: Arc<Self>, endpoint: PublicKey, Attest(marks): Attest) -> Result<(), Unavailable> {
        if !self.witnesses.content.lock().contains(&endpoint) {
            for seen in marks {
                self.unrecorded(seen).await?.is_none().then_some(()).ok_or(Unavailable::CatchingUp)?;
            }
            self.witnesses.content.lock().insert(endpoint);
        }
        Ok(())
    }

    /// The loss that an endpoint's mark shows, unless it is on record.
    async fn unrecorded(&self, seen: Tidemark) -> Result<Option<Loss>, Unavailable> {
        let loss = self.compare(vec![seen]).await?.loss;
        let is_recorded = self.replica.local(|log| accounts_for(log.losses(), seen.day, seen.losses))?;
        Ok(loss.filter(|_| !is_recorded))
    }

    async fn record(&self, loss: Loss) -> Result<(), Unavailable> {
        tracing::error!("this shard has saved more than its disks hold, so audits of those days will fail");
        self.replica.propose_to_free(&Command::Lost(loss)).await.map(drop)
    }

    /// Records any loss that the marks show. Only then may they be replaced.
    async fn check_marks(&self) -> Result<SetTidemark, Unavailable> {
        let Comparison { marks, kept, loss } = self.compare(self.ask_directory().await?.marks).await?;
        if let Some(loss) = loss {
            self.record(loss).await?;
        }
        Ok(SetTidemark { expected: marks.last().copied(), kept, new: self.replica.read(Log::tidemark).await? })
    }

    async fn ask_directory(&self) -> Result<Marked, Unavailable> {
        self.directory.tidemarks().await.map_err(|_| Unavailable::CatchingUp)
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
            // Days do not only rise: a date that was wrong may have been put right.
            let days = marks[kept..].iter().map(|mark| mark.day);
            let (least, greatest) = (days.clone().fold(last.day, Day::min), days.fold(last.day, Day::max));
            // Earlier days may have no mark, or be in a loss whose record is gone too.
            let (earlier, last_held) = self.replica.local(|log| log.before(first.day))?;
            let has_earlier_days = earlier >= first.earlier && last.losses <= known.len();
            let from = if has_earlier_days { Some(first.day) } else { last_held }.map(|from| from.min(least));
            let covers = |known: &Loss| known.from <= from && known.to >= greatest;
            if !known.iter().any(covers) {
                // The date may have been set back since, and today's would then leave out days that were lost.
                let today = self.calendar.today().await?;
                let to = if today < greatest { greatest } else { Loss::UNDATED };
                loss = Some(Loss { from: from.map(|from| from.min(today)), to });
            }
        }
        Ok(Comparison { marks, kept, loss })
    }
}

/// Whether these losses cover whatever is missing of a mark that ends on this day, and that came after so many.
///
/// One of those may be another restore's than the mark knew. If it is the same, all that is missing came after it.
fn accounts_for(losses: &[Loss], day: Day, earlier: usize) -> bool {
    losses.iter().enumerate().any(|(number, loss)| loss.to >= day && (number >= earlier || loss.from <= Some(day)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_restore_from_one_backup_accounts_for_what_was_saved_since_the_first() {
        let loss = |from, to| [Loss { from: Some(Day(from)), to: Day(to) }];
        assert!(accounts_for(&loss(5, 8), Day(8), 1));
        assert!(!accounts_for(&loss(5, 6), Day(8), 1), "its disks went back to after the first");
        assert!(!accounts_for(&loss(90, 90), Day(8), 1), "the first was under a wrong date");
    }
}
