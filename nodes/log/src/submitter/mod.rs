//! An endpoint's way into the log.

mod bookmarks;
mod lines;
#[cfg(test)]
mod tests;

use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::{Home, PublicKey, codec};
use alibi_directory::Follower;
use alibi_records::credential::Credential;
use alibi_records::receipts::{Context, MAX_CLAIMS, NotSaved, Run, RunId, Saved};
use alibi_replica::Witnesses;
use alibi_rpc::Node;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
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
/// Those of an endpoint. A caller of [`Submitter::submit`] has a channel for each run.
const THREADS_TOLD_TOGETHER: usize = 64;
const TRIAL_PAUSE: Duration = Duration::from_millis(200);
/// How long a client's trial may take.
const TRIAL_PATIENCE: Duration = Duration::from_secs(2);
/// A shard that has gone back hears of it this soon, even from a bureau that is idle.
const SHOW_EVERY: Duration = Duration::from_secs(3);

/// Batches runs for each shard's leader, and tries again through changes of leader. Clones share their queues.
#[derive(Clone)]
pub struct Submitter(Arc<Shared>);

struct Shared {
    instance: PublicKey,
    directory: Follower,
    lines: Arc<Lines>,
    queues: Mutex<HashMap<Lane, Arc<Queue>>>,
    last_trial: tokio::sync::Mutex<Option<Tried>>,
}

/// The shard that runs should go to, and whether they are openings. Those wait for the witnesses, and no claim may.
type Lane = (u16, bool);

/// When a trial ended, for whom, and how.
type Tried = (Instant, PublicKey, Result<(), NotSaved>);

struct Queue {
    runs: Batcher<Waiting>,
    room: Arc<Semaphore>,
}

/// Where outcomes are sent.
type Back = mpsc::UnboundedSender<Vec<(RunId, Result<Saved, NotSaved>)>>;

pub struct Submission {
    pub id: RunId,
    pub context: Arc<Context>,
    pub run: Run,
    pub back: Back,
}

/// A submission that has room in a queue, which it keeps through all its tries.
struct Taken {
    submission: Submission,
    since: Instant,
    tries: usize,
    queue: Weak<Queue>,
    _room: OwnedSemaphorePermit,
}

struct Waiting {
    taken: Taken,
    credential: Credential,
}

impl Submitter {
    pub fn new(node: Node, directory: Follower, witnesses: Witnesses) -> Self {
        let (instance, lines) = (node.peer().key, Arc::new(Lines::new(node, directory.clone(), witnesses)));
        Self(Arc::new(Shared { instance, directory, lines, queues: Mutex::default(), last_trial: Default::default() }))
    }

    /// Keeps its bookmarks in an endpoint's home, and shows them to the shards, both unasked and before every audit.
    pub fn of_home(self, home: &Home) -> Self {
        let (lines, bookmarks) = (Arc::downgrade(&self.0.lines), self.0.lines.bookmarks.clone());
        bookmarks.keep_in(home.data().join("log-bookmarks"));
        let (directory, own) = (self.0.directory.clone(), bookmarks.clone());
        self.0.directory.deposit_if_forgotten(move || own.deposits());
        let answer = move |shard| codec::encode(&bookmarks.for_audit(shard, directory.view().roster.log_shards()));
        self.0.directory.answer_canvasses(answer);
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
        let (back, mut outcomes) = mpsc::unbounded_channel();
        self.hand_in(Submission { id: run.id(), context, run, back }, Duration::ZERO)?;
        outcomes.recv().await.and_then(|mut one| one.pop()).map_or(Err(NotSaved::Unreachable), |(_, outcome)| outcome)
    }

    /// The same with no task or timer of its own, for a run that may wait this long for others to share its call.
    /// Unless it is refused here, its outcome is sent back.
    pub fn hand_in(&self, submission: Submission, patience: Duration) -> Result<(), NotSaved> {
        let Submission { context, run, .. } = &submission;
        // One oversized run would have its whole batch refused.
        if !run.is_well_formed() {
            return Err(NotSaved::Malformed);
        }
        let shard = self.0.directory.view().roster.shard_for(&self.0.instance, context.session.shard);
        let queue = self.queue((shard, run.is_opening()))?;
        let room = queue.room.clone().try_acquire_owned().map_err(|_| NotSaved::Busy)?;
        let (patience, admission) =
            (Self::leisure(run, patience), self.0.directory.admit(&context.session.client, None));
        let taken = Taken { submission, since: Instant::now(), tries: 0, queue: Arc::downgrade(&queue), _room: room };
        match admission {
            Some(admission) => taken.enter(admission.credential, patience),
            None => self.enter_later(taken, Duration::ZERO),
        }
        Ok(())
    }

    /// How much of its patience a run spends on waiting for others.
    pub fn leisure(run: &Run, patience: Duration) -> Duration {
        // Full runs come so fast that waiting would fill her outbox.
        if run.claims().len() < MAX_CLAIMS { patience.min(LEISURE) } else { Duration::ZERO }
    }

    fn enter_later(&self, taken: Taken, pause: Duration) {
        let submitter = self.clone();
        tokio::spawn(async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            // A shard that is cut off from the directory would not know of her revocation.
            match submitter.credential(taken.submission.context.session.client).await {
                Ok(credential) => taken.enter(credential, Duration::ZERO),
                Err(why) => drop(taken.submission.back.send(vec![(taken.submission.id, Err(why))])),
            }
        });
    }

    /// Tries again where that may help, and sends each thread the rest of its outcomes as one message.
    fn settle(&self, batch: Vec<Waiting>, outcomes: Vec<Result<Saved, NotSaved>>) {
        let mut messages = Vec::<(Back, Vec<_>)>::new();
        for (Waiting { mut taken, .. }, outcome) in batch.into_iter().zip(outcomes) {
            let lag_wait = LAG_WAITS_MS.get(taken.tries).copied().map(Duration::from_millis);
            taken.tries += 1;
            match (outcome, lag_wait) {
                (Err(NotSaved::Lagging), Some(wait)) => self.enter_later(taken, wait),
                (Err(NotSaved::NeedContext), Some(_)) => self.enter_later(taken, Duration::ZERO),
                (outcome, _) => {
                    let Submission { id, back, .. } = taken.submission;
                    match messages.iter_mut().take(THREADS_TOLD_TOGETHER).find(|(it, _)| it.same_channel(&back)) {
                        Some((_, outcomes)) => outcomes.push((id, outcome)),
                        None => messages.push((back, vec![(id, outcome)])),
                    }
                }
            }
        }
        messages.into_iter().for_each(|(back, outcomes)| _ = back.send(outcomes));
    }

    /// Finds out whether an opening and a claim would be saved in a shard, by a write that stores nothing.
    pub async fn try_saving(&self, shard: u16, patience: Duration) -> Result<(), NotSaved> {
        let (line, deadline) = (self.0.lines.to(shard)?, Instant::now() + patience);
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
        let mut last = self.0.last_trial.lock().await;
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
        self.0.directory.credential(client).await.or(Err(NotSaved::Lagging))?.ok_or(NotSaved::NotEnrolled)
    }

    async fn try_all(&self, client: PublicKey) -> Result<(), NotSaved> {
        let client = (client, self.credential(client).await?);
        let roster = self.0.directory.view().roster.clone();
        let own =
            self.0.lines.to(roster.shard_for(&self.0.instance, roster.open_shards().first().copied().unwrap_or(0)))?;
        let trials =
            self.0.lines.choices(&own).map(|line| async move { line.trial(Some(client), true, TRIAL_PATIENCE).await });
        let (mut trials, mut outcome) = (tokio::task::JoinSet::from_iter(trials), Err(NotSaved::Unreachable));
        while outcome.is_err()
            && let Some(Ok(next)) = trials.join_next().await
        {
            outcome = next;
        }
        outcome
    }

    fn queue(&self, lane: Lane) -> Result<Arc<Queue>, NotSaved> {
        let mut queues = self.0.queues.lock();
        let place = match queues.entry(lane) {
            Entry::Occupied(queue) => return Ok(queue.get().clone()),
            Entry::Vacant(place) => place,
        };
        let (shared, lines, own) = (Arc::downgrade(&self.0), self.0.lines.clone(), self.0.lines.to(lane.0)?);
        // This connects to its first stand-in, which can then take over at once.
        lines.choices(&own).nth(1);
        let runs = Batcher::start(PACE, move |batch: Vec<Waiting>| {
            let (shared, lines, own) = (shared.clone(), lines.clone(), own.clone());
            async move {
                let outcomes = lines.save(&own, &batch).await;
                if let Some(shared) = shared.upgrade() {
                    Self(shared).settle(batch, outcomes);
                }
            }
        });
        Ok(place.insert(Arc::new(Queue { runs, room: Semaphore::new(MOST_WAITING).into() })).clone())
    }
}

impl Taken {
    fn enter(self, credential: Credential, patience: Duration) {
        if let Some(queue) = self.queue.upgrade() {
            queue.runs.push_patient(Waiting { taken: self, credential }, 1, patience);
        }
    }
}
