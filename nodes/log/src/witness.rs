//! Noticing what a shard has lost, which none of its disks can tell if they have all gone back.
//!
//! The leader keeps the directory told of its [mark](crate::tidemark). The directory may be down, or go back with the
//! shard, so each endpoint keeps one too, of all that it has called saved. The shard records what any of them shows it
//! to lack, and an audit [waits](crate::roll) until they have been shown.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{PublicKey, codec};
use alibi_directory::{Marked, SetTidemark};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::calls::{Losses, Reply};
use crate::machine::{Command, Log};
use crate::reading::Reading;
use crate::tidemark::{Lost, Span, Tidemark};
use crate::{Filter, Loss, Started};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The least time between two marks.
const MARK_EVERY: Duration = Duration::from_millis(500);
/// How often an idle shard looks whether the directory still has its mark.
const CHECK_EVERY: Duration = Duration::from_secs(3);

/// A mark from one process of one replica. Disks cannot go back under that, so its later marks cover its earlier ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    pub process: u64,
    /// A later mark has a higher one.
    pub serial: u64,
    pub mark: Tidemark,
}

/// From an endpoint to the leader: the marks that it has. The reply covers them all, once any loss is recorded.
#[derive(Serialize, Deserialize)]
pub struct Witness(pub Vec<Tidemark>);

impl Call for Witness {
    const NAME: &'static str = "log.witness.3";
    const MAX_REQUEST: usize = 1 << 20;
    type Reply = Result<Reached, Unavailable>;
}

/// The same to every replica of every shard, even with no mark, so that each knows when nobody knows of more.
///
/// With them come the shards to which it has saved that the directory [may have forgotten](crate::strays).
#[derive(Serialize, Deserialize)]
pub struct Attest(pub Vec<Tidemark>, pub Started);

impl Call for Attest {
    const NAME: &'static str = "log.attest.2";
    const MAX_REQUEST: usize = Witness::MAX_REQUEST;
    type Reply = Result<(), Unavailable>;
}

impl Reading {
    /// Those that are recorded, and any that the leader has yet to find.
    pub async fn losses(self: Arc<Self>, Losses { from, to }: Losses) -> Reply<Vec<Loss>> {
        // An endpoint is content only once its loss is on record, so this is asked first.
        let (unheard, days) = (self.unheard().await?, Filter { from, to, ..Filter::default() });
        if let Err(refusal) = self.clone().need_no_stray().await? {
            return Ok(Err(refusal));
        }
        let Marked { mark, savers } = self.ask_directory().await?;
        let found = self.compare(decoded(mark.as_deref())).await?;
        let found = found.iter().flat_map(|lost| lost.spans.iter().map(Span::days).chain(lost.losses.iter().copied()));
        let losses: Vec<_> =
            self.replica.local(|log| log.losses().chain(found).filter(|loss| loss.touches(&days)).collect())?;
        if losses.is_empty() && self.in_doubt(&unheard, savers).await?.is_some_and(|doubt| doubt.touches(&days)) {
            return Err(Unavailable::NoWitness);
        }
        Ok(Ok(Loss::joined(losses)))
    }

    fn mark(&self, log: &Log) -> Tidemark {
        Tidemark { seats: self.replica.seats(), ..log.tidemark() }
    }

    pub fn reached(&self) -> Result<Reached, Unavailable> {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let process = self.process();
        // No command is applied between drawing the number and taking the mark.
        let reached = |log: &Log| Reached { process, serial: SERIAL.fetch_add(1, Relaxed), mark: self.mark(log) };
        Some(self.replica.local(reached)?).filter(|_| self.process() == process).ok_or(Unavailable::CatchingUp)
    }

    pub async fn keep_witness(self: Arc<Self>) {
        // The directory's mark, and the term in which this replica set it.
        let (mut marked, mut checked) = (None, Instant::now());
        let own = |log: &Log| codec::encode(&self.mark(log));
        loop {
            sleep(LOOK_EVERY).await;
            marked = marked.filter(|_| checked.elapsed() < CHECK_EVERY);
            let now = self.replica.leading().and_then(|term| self.replica.local(|log| (own(log), term)));
            let Some((new, term)) = now.ok().filter(|now| Some(now) != marked.as_ref()) else { continue };
            let set = match marked.take() {
                Some((expected, since)) if since == term => Ok(SetTidemark { expected: Some(expected), new }),
                _ => self.check_mark().await,
            };
            if let Ok(set) = set
                && (set.expected.as_ref() == Some(&set.new) || self.directory.set_tidemark(&set).await == Ok(true))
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
        let (process, now) = (self.process(), self.replica.read(|log| self.mark(log)).await?);
        for seen in marks.into_iter().filter(|seen| *seen != now) {
            self.record(seen).await?;
        }
        Some(self.reached()?).filter(|reached| reached.process == process).ok_or(Unavailable::CatchingUp)
    }

    /// Once is enough, for as long as this replica's [roll](crate::roll) lasts. The leader records any loss.
    pub async fn hear_attest(
        self: Arc<Self>,
        endpoint: PublicKey,
        Attest(marks, started): Attest,
    ) -> Result<(), Unavailable> {
        self.hear_of_started(started);
        if !self.is_content(&endpoint) {
            let process = self.process();
            for seen in marks {
                self.compare(seen).await?.is_none().then_some(()).ok_or(Unavailable::CatchingUp)?;
            }
            self.note_content(process, endpoint);
        }
        Ok(())
    }

    /// Records any loss that the mark shows. Only then may it be replaced.
    async fn record(&self, mark: Tidemark) -> Result<(), Unavailable> {
        let Some(lost) = self.compare(mark).await? else { return Ok(()) };
        if lost.is_new {
            tracing::error!("this shard has saved more than its disks hold, so audits of those days will fail");
        }
        self.replica.propose_to_free(&Command::Lost(lost)).await.map(drop)
    }

    async fn check_mark(&self) -> Result<SetTidemark, Unavailable> {
        let expected = self.ask_directory().await?.mark;
        self.record(decoded(expected.as_deref())).await?;
        Ok(SetTidemark { expected, new: codec::encode(&self.replica.read(|log| self.mark(log)).await?) })
    }

    pub async fn ask_directory(&self) -> Result<Marked, Unavailable> {
        self.directory.tidemarks().await.map_err(|_| Unavailable::CatchingUp)
    }

    /// What the mark shows that is not on record, by a read that begins after this call does.
    async fn compare(&self, mark: Tidemark) -> Result<Option<Lost>, Unavailable> {
        self.replica.heed(&mark.seats)?;
        let (standing, today) = (self.replica.read(Log::standing).await?, self.calendar.today().await?);
        let found = self.with_view(standing.size, move |view| standing.compare(&mark, today, view)).await?;
        found.map_err(|_| Unavailable::CatchingUp)
    }
}

fn decoded(mark: Option<&[u8]>) -> Tidemark {
    mark.and_then(|bytes| codec::decode(bytes).ok()).unwrap_or_default()
}
