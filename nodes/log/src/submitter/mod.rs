//! An endpoint's way into the log.

mod bookmarks;
mod lines;
#[cfg(test)]
mod tests;

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Home, PublicKey, codec};
use alibi_directory::Follower;
use alibi_records::credential::Credential;
use alibi_records::receipts::{Context, MAX_CLAIMS, NotSaved, Run, Saved};
use alibi_replica::Witnesses;
use alibi_rpc::Node;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use self::lines::Lines;
pub use self::lines::SHARD_SILENCE;
use crate::batch::{Batcher, Pace};
use crate::calls::Submit;

/// The most runs that may wait on one shard. Past it they stay in their clients' outboxes.
const MOST_WAITING: usize = 65_536;
const PACE: Pace = Pace { each: Duration::from_millis(5), longest: Duration::from_millis(30), full: Submit::MOST };
/// A call costs both ends as much as dozens of runs in it, so a run that can wait does so for up to this long.
const LEISURE: Duration = Duration::from_millis(250);
/// The waits before each new try while the log lags the directory.
const LAG_WAITS_MS: [u64; 12] = [10, 30, 100, 100, 200, 200, 200, 200, 200, 200, 300, 300];
const TRIAL_PAUSE: Duration = Duration::from_millis(200);
/// How long a client's trial may take.
const TRIAL_PATIENCE: Duration = Duration::from_secs(2);
/// A shard that has gone back hears of it this soon, even from a bureau that is idle.
const SHOW_EVERY: Duration = Duration::from_secs(3);

/// Batches runs for each shard's leader, and tries again through changes of leader. Clones share their queues.
#[derive(Clone)]
pub struct Submitter {
    instance: PublicKey,
    directory: Follower,
    lines: Arc<Lines>,
    queues: Arc<Mutex<HashMap<Lane, Arc<Queue>>>>,
    last_trial: Arc<tokio::sync::Mutex<Option<Tried>>>,
}

/// The shard that runs should go to, and whether they are openings. Those wait for the witnesses, and no claim may.
type Lane = (u16, bool);

/// When a trial ended, for whom, and how.
type Tried = (Instant, PublicKey, Result<(), NotSaved>);

struct Queue {
    runs: Batcher<Waiting>,
    room: Semaphore,
}

struct Waiting {
    context: Arc<Context>,
    credential: Credential,
    run: Run,
    /// When it was first submitted.
    since: Instant,
    answer: oneshot::Sender<Result<Saved, NotSaved>>,
}

impl Submitter {
    pub fn new(node: Node, directory: Follower, witnesses: Witnesses) -> Self {
        let (instance, lines) = (node.peer().key, Arc::new(Lines::new(node, directory.clone(), witnesses)));
        Self { instance, directory, lines, queues: Arc::default(), last_trial: Arc::default() }
    }

    /// Keeps its bookmarks in an endpoint's home, and shows them to the shards, both unasked and before every audit.
    pub fn of_home(self, home: &Home) -> Self {
        let (lines, bookmarks) = (Arc::downgrade(&self.lines), self.lines.bookmarks.clone());
        bookmarks.keep_in(home.data().join("log-bookmarks"));
        let (directory, own) = (self.directory.clone(), bookmarks.clone());
        self.directory.deposit_if_forgotten(move || own.deposits());
        let answer = move |shard| codec::encode(&bookmarks.for_audit(shard, directory.view().roster.log_shards()));
        self.directory.answer_canvasses(answer);
        tokio::spawn(async move {
            while let Some(lines) = lines.upgrade() {
                let all = lines.bookmarks.shards().into_iter().filter_map(|shard| lines.to(shard).ok());
                futures_util::future::join_all(all.map(async |line| line.open(Submit::default()).await)).await;
                sleep(SHOW_EVERY).await;
            }
        });
        self
    }

    /// Returns once the run is on a majority's disks. After an error it may be saved all the same; sending it
    /// again is always safe.
    pub async fn submit(&self, context: Arc<Context>, run: Run) -> Result<Saved, NotSaved> {
        self.submit_with(Duration::ZERO, context, run).await
    }

    /// The same, for a run that may wait this long for others to share its call.
    pub async fn submit_with(&self, patience: Duration, context: Arc<Context>, run: Run) -> Result<Saved, NotSaved> {
        // One oversized run would have its whole batch refused.
        if !run.is_well_formed() {
            return Err(NotSaved::Malformed);
        }
        let shard = self.directory.view().roster.shard_for(&self.instance, context.session.shard);
        let queue = self.queue((shard, run.is_opening()))?;
        // Full runs come so fast that waiting would fill her outbox.
        let mut patience = if run.claims().len() < MAX_CLAIMS { patience.min(LEISURE) } else { Duration::ZERO };
        let _room = queue.room.try_acquire().map_err(|_| NotSaved::Busy)?;
        let (mut lag_waits, since) = (LAG_WAITS_MS.into_iter(), Instant::now());
        loop {
            // A shard that is cut off from the directory would not know of her revocation.
            let credential = self.credential(context.session.client).await?;
            let (answer, answered) = oneshot::channel();
            let waiting = Waiting { context: context.clone(), credential, run: run.clone(), since, answer };
            queue.runs.push_patient(waiting, 1, std::mem::take(&mut patience));
            match (answered.await.unwrap_or(Err(NotSaved::Unreachable)), lag_waits.next()) {
                (Err(NotSaved::Lagging), Some(wait)) => sleep(Duration::from_millis(wait)).await,
                (Err(NotSaved::NeedContext), Some(_)) => {}
                (outcome, _) => return outcome,
            }
        }
    }

    /// Finds out whether an opening and a claim would be saved in a shard, by a write that stores nothing.
    pub async fn try_saving(&self, shard: u16, patience: Duration) -> Result<(), NotSaved> {
        let (line, deadline) = (self.lines.to(shard)?, Instant::now() + patience);
        loop {
            match line.trial(None, true, deadline - Instant::now()).await {
                Err(NotSaved::Lagging) if Instant::now() + 2 * TRIAL_PAUSE < deadline => sleep(TRIAL_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Finds out whether any shard that this endpoint uses would save a claim of this client's. One trial runs at a
    /// time, and all who ask at once share a failure that is the log's own.
    pub async fn would_save(&self, client: PublicKey) -> Result<(), NotSaved> {
        let is_general = |outcome| !matches!(outcome, Ok(()) | Err(NotSaved::NotEnrolled));
        let mut last = self.last_trial.lock().await;
        match *last {
            Some((ended, tried, outcome))
                if ended.elapsed() < TRIAL_PAUSE && (tried == client || is_general(outcome)) =>
            {
                outcome
            }
            _ => {
                let outcome = self.try_all(client).await;
                last.insert((Instant::now(), client, outcome)).2
            }
        }
    }

    /// The log needs it with each new context. It is at hand if she has a circuit here, and is otherwise fetched.
    pub async fn credential(&self, client: PublicKey) -> Result<Credential, NotSaved> {
        self.directory.credential(client).await.or(Err(NotSaved::Lagging))?.ok_or(NotSaved::NotEnrolled)
    }

    async fn try_all(&self, client: PublicKey) -> Result<(), NotSaved> {
        let client = (client, self.credential(client).await?);
        let roster = self.directory.view().roster.clone();
        let own = self.lines.to(roster.shard_for(&self.instance, roster.open_shards().first().copied().unwrap_or(0)))?;
        let trials =
            self.lines.choices(&own).map(|line| async move { line.trial(Some(client), true, TRIAL_PATIENCE).await });
        let (mut trials, mut outcome) = (tokio::task::JoinSet::from_iter(trials), Err(NotSaved::Unreachable));
        while outcome.is_err()
            && let Some(Ok(next)) = trials.join_next().await
        {
            outcome = next;
        }
        outcome
    }

    fn queue(&self, lane: Lane) -> Result<Arc<Queue>, NotSaved> {
        let mut queues = self.queues.lock();
        let place = match queues.entry(lane) {
            Entry::Occupied(queue) => return Ok(queue.get().clone()),
            Entry::Vacant(place) => place,
        };
        let (lines, own) = (self.lines.clone(), self.lines.to(lane.0)?);
        let runs = Batcher::start(PACE, move |batch: Vec<Waiting>| {
            let (lines, own) = (lines.clone(), own.clone());
            async move {
                let outcomes = lines.save(&own, &batch).await;
                batch.into_iter().zip(outcomes).for_each(|(waiting, outcome)| _ = waiting.answer.send(outcome));
            }
        });
        Ok(place.insert(Arc::new(Queue { runs, room: Semaphore::new(MOST_WAITING) })).clone())
    }
}
