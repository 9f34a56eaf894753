//! An endpoint's way into the log.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Peer};
use alibi_directory::Follower;
use alibi_records::receipts::{Context, NotSaved, Run, Saved};
use alibi_replica::{Group, GroupError, Unavailable};
use alibi_rpc::Node;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use crate::batch::{Batcher, Pace};
use crate::calls::{Submit, Trial};

/// The most runs that may wait on one shard. Past it they stay in their clients' outboxes.
const MOST_WAITING: usize = 65_536;
const REMEMBERED_CONTEXTS: usize = 65_536;
const CALL_TIME: Duration = Duration::from_secs(8);
const PACE: Pace = Pace { each: Duration::from_millis(5), longest: Duration::from_millis(30), full: Submit::MOST };
/// The waits before each new try while the log lags the directory.
const LAG_WAITS_MS: [u64; 12] = [10, 30, 100, 100, 200, 200, 200, 200, 200, 200, 300, 300];
const TRIAL_PAUSE: Duration = Duration::from_millis(200);

/// Batches runs for each shard's leader, and tries again through changes of leader. Clones share their queues.
#[derive(Clone)]
pub struct Submitter {
    node: Node,
    directory: Follower,
    shards: Arc<Mutex<HashMap<u16, Arc<Queue>>>>,
}

struct Queue {
    shard: Arc<Shard>,
    runs: Batcher<Waiting>,
    room: Semaphore,
}

struct Waiting {
    context: Arc<Context>,
    run: Run,
    answer: oneshot::Sender<Result<Saved, NotSaved>>,
}

/// The line to one shard.
struct Shard {
    number: u16,
    node: Node,
    directory: Follower,
    group: Mutex<(Vec<Peer>, Group)>,
    /// Contexts that the leader most likely has, and so are not sent.
    sent: Cache<Hash, ()>,
}

impl Submitter {
    pub fn new(node: Node, directory: Follower) -> Self {
        Self { node, directory, shards: Arc::default() }
    }

    /// Returns once the run is on a majority's disks. After an error it may be saved all the same; sending it
    /// again is always safe.
    pub async fn submit(&self, context: Arc<Context>, run: Run) -> Result<Saved, NotSaved> {
        // One oversized run would have its whole batch refused.
        if !run.is_well_formed() {
            return Err(NotSaved::Malformed);
        }
        let queue = self.queue(context.session.shard)?;
        let _room = queue.room.try_acquire().map_err(|_| NotSaved::Busy)?;
        let mut lag_waits = LAG_WAITS_MS.into_iter();
        loop {
            let (answer, answered) = oneshot::channel();
            queue.runs.push(Waiting { context: context.clone(), run: run.clone(), answer }, 1);
            match (answered.await.unwrap_or(Err(NotSaved::Unreachable)), lag_waits.next()) {
                (Err(NotSaved::Lagging), Some(wait)) => sleep(Duration::from_millis(wait)).await,
                (Err(NotSaved::NeedContext), Some(_)) => {}
                (outcome, _) => return outcome,
            }
        }
    }

    /// Finds out whether a claim under the newest snapshot would be saved in a shard, by a write that stores nothing.
    pub async fn try_saving(&self, shard: u16, patience: Duration) -> Result<(), NotSaved> {
        let (group, trial) = (self.queue(shard)?.shard.group(), Trial(self.directory.view().snapshot()));
        let deadline = Instant::now() + patience;
        loop {
            match group.call(&trial, deadline - Instant::now()).await.map_err(|why| not_saved(&why))? {
                Err(NotSaved::Lagging) if Instant::now() + 2 * TRIAL_PAUSE < deadline => sleep(TRIAL_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    fn queue(&self, number: u16) -> Result<Arc<Queue>, NotSaved> {
        let mut shards = self.shards.lock();
        let place = match shards.entry(number) {
            Entry::Occupied(queue) => return Ok(queue.get().clone()),
            Entry::Vacant(place) => place,
        };
        let members = self.directory.view().roster.log_replicas(number);
        if members.is_empty() {
            return Err(NotSaved::WrongShard);
        }
        let group = Group::new(&self.node, &members);
        let (node, directory, sent) = (self.node.clone(), self.directory.clone(), Cache::new(REMEMBERED_CONTEXTS));
        let shard = Arc::new(Shard { number, node, directory, group: Mutex::new((members, group)), sent });
        let it = shard.clone();
        let runs = Batcher::start(PACE, move |batch| it.clone().send(batch));
        Ok(place.insert(Arc::new(Queue { shard, runs, room: Semaphore::new(MOST_WAITING) })).clone())
    }
}

impl Shard {
    async fn send(self: Arc<Self>, batch: Vec<Waiting>) {
        let mut call = Submit::default();
        let (mut attached, mut answers) = (HashSet::default(), Vec::with_capacity(batch.len()));
        for Waiting { context, run, answer } in batch {
            if self.sent.get(&run.context).is_none() && !attached.contains(&run.context) {
                if !context.fits() || context.hash() != run.context {
                    let _ = answer.send(Err(NotSaved::Malformed));
                    continue;
                }
                attached.insert(run.context);
                call.contexts.push(context);
            }
            call.runs.push(run);
            answers.push(answer);
        }
        let outcomes = self.group().call(&call, CALL_TIME).await;
        let outcomes = outcomes.unwrap_or_else(|why| vec![Err(not_saved(&why)); answers.len()]);
        for ((run, answer), outcome) in call.runs.iter().zip(answers).zip(outcomes) {
            match outcome {
                Ok(_) if attached.contains(&run.context) => self.sent.insert(run.context, ()),
                Err(NotSaved::NeedContext) => drop(self.sent.remove(&run.context)),
                _ => {}
            }
            let _ = answer.send(outcome);
        }
    }

    /// The shard's replicas as the roster has them now.
    fn group(&self) -> Group {
        let members = self.directory.view().roster.log_replicas(self.number);
        let mut known = self.group.lock();
        if known.0 != members && !members.is_empty() {
            known.1 = Group::new(&self.node, &members);
            known.0 = members;
        }
        known.1.clone()
    }
}

fn not_saved(why: &GroupError) -> NotSaved {
    match why {
        GroupError::Unavailable(Unavailable::DiskFull) => NotSaved::DiskFull,
        GroupError::Rpc(alibi_rpc::Error::Denied) => NotSaved::NotEnrolled,
        _ => NotSaved::Unreachable,
    }
}
