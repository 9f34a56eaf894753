//! Which endpoints a replica has yet to hear from, and which days' audits wait for them.
//!
//! A replica that starts cannot tell whether its shard has gone back, and an endpoint that is down may be the only one
//! that knows. So an audit waits for each that has ever run, until half of the voters have it on their rolls.
//!
//! An endpoint is on a replica's roll from a moment at which the shard lacked nothing that it had saved, but for losses
//! on record. From then on, that process keeps whatever it acknowledges. One replica may lag, and so says nothing of the
//! others' disks. But half of the voters include one of every majority, so nothing that was saved since is lost either.
//! The replica that finds this puts the endpoint on its own roll, which lets replicas restart in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::Day;
use alibi_records::roster::Role;
use alibi_replica::{Seats, Unavailable};
use alibi_rpc::{Call, Node};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::machine::{Command, Log};
use crate::reading::Reading;
use crate::{Filter, Loss, Started};

const CALL_EVERY: Duration = Duration::from_millis(500);
const CATCH_UP_POLL: Duration = Duration::from_millis(5);
const CALL_TIME: Duration = Duration::from_secs(1);
/// For so long after it catches up, a replica takes an endpoint to be running: one that is listed, and any other.
const LISTED_IS_DUE: Duration = Duration::from_secs(10);
const OTHER_IS_DUE: Duration = Duration::from_secs(3);

/// Asks another replica which endpoints are on its roll, and which shards it knows to have started.
#[derive(Serialize, Deserialize)]
pub struct Cleared;

impl Call for Cleared {
    const NAME: &'static str = "log.cleared.2";
    type Reply = (Seats, BTreeSet<PublicKey>, Started);
}

/// What this process has heard.
pub struct Witnesses {
    node: Node,
    roll: Mutex<Roll>,
}

impl Witnesses {
    pub fn new(node: Node) -> Self {
        Self { node, roll: Mutex::default() }
    }
}

struct Roll {
    /// A replica whose disk is filled anew while it runs, as in a restore, counts as a new process.
    filling: u64,
    /// So does one whose group changes, since half of the new voters may miss a majority of the old.
    seats: Seats,
    process: u64,
    caught_up: Option<Instant>,
    /// The endpoints that have shown it that they know of no loss but those on record.
    content: BTreeSet<PublicKey>,
    /// Those too that half of the voters had on their rolls, or that were there before the shard.
    cleared: BTreeSet<PublicKey>,
}

impl Default for Roll {
    fn default() -> Self {
        let (content, cleared) = Default::default();
        Self { filling: 0, seats: Seats::default(), process: rand::random(), caught_up: None, content, cleared }
    }
}

pub struct Unheard {
    /// Whether one that is likely to be running has yet to speak to this replica.
    is_due: bool,
    /// In this replica's own view, which may be newer than a directory that has gone back.
    listed: BTreeSet<PublicKey>,
    /// By half of the voters, just now.
    cleared: BTreeSet<PublicKey>,
}

impl Unheard {
    fn includes_any(&self, savers: Option<BTreeSet<PublicKey>>) -> bool {
        self.is_due || savers.iter().flatten().chain(&self.listed).any(|key| !self.cleared.contains(key))
    }
}

impl Reading {
    fn roll(&self) -> MutexGuard<'_, Roll> {
        let mut roll = self.witnesses.roll.lock();
        let (filling, seats) = (self.replica.fillings(), self.replica.seats());
        if (roll.filling, &roll.seats) != (filling, &seats) {
            *roll = Roll { filling, seats, ..Roll::default() };
        }
        roll
    }

    pub fn process(&self) -> u64 {
        self.roll().process
    }

    pub fn is_content(&self, endpoint: &PublicKey) -> bool {
        self.roll().content.contains(endpoint)
    }

    pub fn note_content(&self, process: u64, endpoint: PublicKey) {
        let mut roll = self.roll();
        if roll.process == process {
            roll.content.insert(endpoint);
            roll.cleared.insert(endpoint);
        }
    }

    pub fn cleared(&self) -> <Cleared as Call>::Reply {
        let roll = self.roll();
        (roll.seats.clone(), roll.cleared.clone(), self.started.lock().clone())
    }

    fn note_cleared(&self, process: u64, endpoints: &[PublicKey]) -> Result<(), Unavailable> {
        let mut roll = self.roll();
        (roll.process == process).then(|| roll.cleared.extend(endpoints)).ok_or(Unavailable::CatchingUp)
    }

    fn endpoints(&self) -> Vec<PublicKey> {
        let roster = self.directory.view().roster.clone();
        roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. })).map(|node| node.key).collect()
    }

    pub async fn unheard(&self) -> Result<Unheard, Unavailable> {
        let cleared = self.call_roll().await?;
        let (endpoints, view) = (self.endpoints(), self.directory.view());
        let listed = BTreeSet::from_iter(endpoints.iter().copied().filter(|key| view.anchors.get(key).is_some()));
        let roll = self.roll();
        let waited = roll.caught_up.map_or(Duration::ZERO, |at| at.elapsed());
        let patience = |key| if listed.contains(key) { LISTED_IS_DUE } else { OTHER_IS_DUE };
        let is_due = endpoints.iter().any(|key| !roll.content.contains(key) && waited < patience(key));
        Ok(Unheard { is_due, listed, cleared })
    }

    /// The days of which one that is unheard may know more.
    ///
    /// Those that are down hold up no audit of days before the shard last heard them all. No restart moves that day,
    /// and no copy of the shard has a later one than the day on which it was made.
    pub async fn in_doubt(
        &self,
        unheard: &Unheard,
        savers: Option<BTreeSet<PublicKey>>,
    ) -> Result<Option<Loss>, Unavailable> {
        if !unheard.includes_any(savers) {
            return Ok(None);
        }
        let first = |log: &Log| log.witnessed().or_else(|| log.segments().iter().map(|segment| segment.day).min());
        let (first, today) = (self.replica.local(first)?.filter(|_| !unheard.is_due), self.calendar.today().await?);
        Ok(Some(Loss { from: first.map(|first| Day(first.min(today).0.saturating_sub(1))), to: Loss::UNDATED }))
    }

    /// Fails while an endpoint may know of a loss on this day, or on one before it.
    pub async fn need_all_heard(&self, to: Day) -> Result<(), Unavailable> {
        let (unheard, days) = (self.unheard().await?, Filter { to: Some(to), ..Filter::default() });
        let is_clear = async |savers| Ok(self.in_doubt(&unheard, savers).await?.is_none_or(|it| !it.touches(&days)));
        // The directory is needed only to excuse an endpoint that has never run.
        if is_clear(Some(self.endpoints().into_iter().collect())).await?
            || is_clear(self.ask_directory().await?.savers).await?
        {
            return Ok(());
        }
        Err(Unavailable::NoWitness)
    }

    /// Before the directory is told that the shard has started: nobody can have saved to it until then. Fails while
    /// too few of the other replicas have done the same.
    pub async fn clear_all_if_new(&self) -> Result<(), Unavailable> {
        let (process, endpoints) = (self.process(), self.endpoints());
        if self.ask_directory().await?.savers.is_some() {
            return Ok(());
        }
        self.note_cleared(process, &endpoints)?;
        let cleared = self.call_roll().await?;
        endpoints.iter().all(|key| cleared.contains(key)).then_some(()).ok_or(Unavailable::NoWitness)
    }

    pub async fn keep_roll(self: Arc<Self>) {
        loop {
            // The next replica may be restarted as soon as this one is seen to have caught up.
            while self.replica.local(|_| ()).is_err() {
                sleep(CATCH_UP_POLL).await;
            }
            self.roll().caught_up.get_or_insert_with(Instant::now);
            if self.endpoints().iter().any(|key| !self.roll().cleared.contains(key)) {
                drop(self.call_roll().await);
            }
            drop(self.note_witnessed().await);
            sleep(CALL_EVERY).await;
        }
    }

    /// The endpoints that half of the voters have on their rolls, after this call began.
    async fn call_roll(&self) -> Result<BTreeSet<PublicKey>, Unavailable> {
        // A replica that lags may not know who votes.
        let (process, own) = self.replica.read(|_| ()).await.map(|()| (self.process(), self.cleared()))?;
        let seats = own.0.clone();
        let mut calls =
            JoinSet::from_iter(seats.voters.iter().map(|&voter| {
                let (node, own) = (self.witnesses.node.clone(), own.clone());
                async move {
                    if voter.key == node.peer().key { Ok(own) } else { node.call(voter, &Cleared, CALL_TIME).await }
                }
            }));
        let (mut awaited, mut counts, mut cleared) = (self.endpoints(), BTreeMap::new(), Vec::new());
        let (half, mut answers) = (seats.voters.len().div_ceil(2), 0);
        while let Some(answer) = calls.join_next().await {
            let (of, roll, started) = answer.ok().and_then(Result::ok).unwrap_or_default();
            self.hear_of_started(started);
            answers += usize::from(of == seats);
            for key in roll.into_iter().filter(|_| of == seats) {
                let count = counts.entry(key).and_modify(|count| *count += 1).or_insert(1);
                cleared.extend((*count == half).then_some(key));
            }
            awaited.retain(|key| !cleared.contains(key));
            // Even with no endpoint to wait for, another replica may know of a shard.
            if awaited.is_empty() && answers >= half {
                break;
            }
        }
        self.note_cleared(process, &cleared).map(|()| cleared.into_iter().collect())
    }

    async fn note_witnessed(&self) -> Result<(), Unavailable> {
        self.replica.leading()?;
        let today = self.calendar.today().await?;
        if self.replica.local(Log::witnessed)? != Some(today)
            && !self.unheard().await?.includes_any(self.ask_directory().await?.savers)
        {
            self.replica.propose(&Command::Witnessed(today)).await?;
        }
        Ok(())
    }
}
