//! Which endpoints a replica has yet to hear from, and which days' audits wait for them.
//!
//! A replica that starts cannot tell whether its shard has gone back, and an endpoint that is down may be the only one
//! that knows. So it waits for each that has ever run, unless a replica that ran before it has heard that one already.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::Day;
use alibi_records::roster::Role;
use alibi_replica::{History, Unavailable};
use alibi_rpc::{Call, Node};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Loss;
use crate::machine::{Command, Log};
use crate::reading::Reading;

const CALL_EVERY: Duration = Duration::from_millis(500);
const CALL_TIME: Duration = Duration::from_secs(1);
/// For so long after it catches up, a replica takes an endpoint to be running: one that is listed, and any other.
const LISTED_IS_DUE: Duration = Duration::from_secs(10);
const OTHER_IS_DUE: Duration = Duration::from_secs(3);

/// Asks another replica which endpoints are known to have no news for its history.
#[derive(Serialize, Deserialize)]
pub struct Cleared;

impl Call for Cleared {
    const NAME: &'static str = "log.cleared";
    type Reply = (Option<History>, BTreeSet<PublicKey>);
}

/// What this process has heard.
#[derive(Default)]
pub struct Witnesses(Mutex<Roll>);

struct Roll {
    /// A replica whose disk is filled anew while it runs, as in a restore, counts as a new process.
    filling: u64,
    history: Option<History>,
    process: u64,
    caught_up: Option<Instant>,
    /// The endpoints that have shown it that they know of no loss but those on record.
    content: BTreeSet<PublicKey>,
    /// Those too that have shown another replica so, or that were there before the shard.
    cleared: BTreeSet<PublicKey>,
}

impl Default for Roll {
    fn default() -> Self {
        let (content, cleared) = Default::default();
        Self { filling: 0, history: None, process: rand::random(), caught_up: None, content, cleared }
    }
}

pub struct Unheard {
    /// Whether one that is likely to be running has yet to speak to this replica.
    is_due: bool,
    /// In this replica's own view, which may be newer than a directory that has gone back.
    listed: BTreeSet<PublicKey>,
    cleared: BTreeSet<PublicKey>,
}

impl Unheard {
    fn includes_any(&self, savers: Option<BTreeSet<PublicKey>>) -> bool {
        self.is_due || savers.iter().flatten().chain(&self.listed).any(|key| !self.cleared.contains(key))
    }
}

impl Reading {
    fn roll(&self) -> MutexGuard<'_, Roll> {
        let mut roll = self.witnesses.0.lock();
        let (filling, history) = (self.replica.fillings(), self.replica.history());
        if (roll.filling, roll.history) != (filling, history) {
            *roll = Roll { filling, history, ..Roll::default() };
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
        (roll.history, roll.cleared.clone())
    }

    fn endpoints(&self) -> Vec<PublicKey> {
        let roster = self.directory.view().roster.clone();
        roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. })).map(|node| node.key).collect()
    }

    pub fn unheard(&self) -> Unheard {
        let (endpoints, view) = (self.endpoints(), self.directory.view());
        let listed = BTreeSet::from_iter(endpoints.iter().copied().filter(|key| view.anchors.get(key).is_some()));
        let roll = self.roll();
        let waited = roll.caught_up.map_or(Duration::ZERO, |at| at.elapsed());
        let patience = |key| if listed.contains(key) { LISTED_IS_DUE } else { OTHER_IS_DUE };
        let is_due = endpoints.iter().any(|key| !roll.content.contains(key) && waited < patience(key));
        Unheard { is_due, listed, cleared: roll.cleared.clone() }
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

    /// Before the directory is told that the shard has started: nobody can have saved to it until then.
    pub async fn clear_all_if_new(&self) -> Result<(), Unavailable> {
        let endpoints = self.endpoints();
        if self.ask_directory().await?.savers.is_none() {
            self.roll().cleared.extend(endpoints);
        }
        Ok(())
    }

    pub async fn keep_roll(self: Arc<Self>, node: Node) {
        loop {
            if self.replica.local(|_| ()).is_ok() {
                self.roll().caught_up.get_or_insert_with(Instant::now);
                self.ask_others(&node).await;
                drop(self.note_witnessed().await);
            }
            sleep(CALL_EVERY).await;
        }
    }

    async fn ask_others(&self, node: &Node) {
        if self.endpoints().iter().all(|key| self.roll().cleared.contains(key)) {
            return;
        }
        let others = self.replica.status().voters.into_iter().filter(|voter| voter.key != node.peer().key);
        let mut calls = JoinSet::from_iter(others.map(|voter| {
            let node = node.clone();
            async move { node.call(voter, &Cleared, CALL_TIME).await }
        }));
        while let Some(answer) = calls.join_next().await {
            let mut roll = self.roll();
            if let Ok(Ok((history, cleared))) = answer
                && history == roll.history
            {
                roll.cleared.extend(cleared);
            }
        }
    }

    async fn note_witnessed(&self) -> Result<(), Unavailable> {
        self.replica.leading()?;
        let (unheard, today) = (self.unheard(), self.calendar.today().await?);
        if self.replica.local(Log::witnessed)? != Some(today)
            && !unheard.includes_any(self.ask_directory().await?.savers)
        {
            self.replica.propose(&Command::Witnessed(today)).await?;
        }
        Ok(())
    }
}
