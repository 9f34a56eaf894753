//! An endpoint's lines to the shards, and which of them a batch takes.
//!
//! Any shard may save any session's runs, since readers read them all and count each id once. So a shard that is down
//! or full costs its clients only the time that it takes to notice, and they never hear of it.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{Hash, InUse, Peer, PublicKey};
use alibi_directory::Follower;
use alibi_records::credential::Credential;
use alibi_records::receipts::{NotSaved, Saved};
use alibi_replica::{Group, GroupError, TENURE, Unavailable, Witnesses};
use alibi_rpc::Node;
use foldhash::fast::RandomState;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::bookmarks::Bookmarks;
use super::{Submission, TRIAL_PAUSE, Waiting};
use crate::calls::{Open, Submit, Trial};
use crate::intake::IDLE_CIRCUIT;

/// A shard that has had a batch for this long, and has answered none meanwhile, is down. One that is only slow keeps its runs.
pub const SHARD_SILENCE: Duration = Duration::from_secs(1);
/// The other shards that an endpoint may use. With more, a log that is slow everywhere would be sent ever more lines.
const STAND_INS: usize = 2;
const CALL_TIME: Duration = Duration::from_secs(8);
/// The age of a read is on a clock that virtual time does not move.
const LISTED_FOR: Duration = if cfg!(test) { Duration::ZERO } else { TENURE };
const REMEMBERED_CONTEXTS: usize = 65_536;

pub struct Lines {
    node: Node,
    directory: Follower,
    pub witnesses: Witnesses,
    pub bookmarks: Arc<Bookmarks>,
    known: Mutex<HashMap<u16, Arc<Line>>>,
    /// Each endpoint ranks the other shards its own way, so that no one of them takes all of a dead one's load.
    ranking: RandomState,
}

pub struct Line {
    shard: u16,
    node: Node,
    directory: Follower,
    witnesses: Witnesses,
    bookmarks: Arc<Bookmarks>,
    group: Mutex<(Vec<Peer>, Group)>,
    /// Contexts that the leader most likely has, and so are not sent.
    sent: InUse<Hash, ()>,
    opened: Instant,
    answered: Mutex<Instant>,
    is_down: AtomicBool,
    /// A shard may lag only on credentials, which a trial shows only if it has one.
    last_refused: Mutex<Option<PublicKey>>,
}

impl Lines {
    pub fn new(node: Node, directory: Follower, witnesses: Witnesses) -> Self {
        let bookmarks = Arc::default();
        Self { node, directory, witnesses, bookmarks, known: Mutex::default(), ranking: RandomState::default() }
    }

    pub fn to(&self, shard: u16) -> Result<Arc<Line>, NotSaved> {
        self.open(shard, false)
    }

    /// A new line that is `on_trial` counts as down until a trial passes.
    fn open(&self, shard: u16, on_trial: bool) -> Result<Arc<Line>, NotSaved> {
        let mut known = self.known.lock();
        let place = match known.entry(shard) {
            Entry::Occupied(line) => return Ok(line.get().clone()),
            Entry::Vacant(place) => place,
        };
        let members = self.directory.view().roster.log_replicas(shard);
        if members.is_empty() {
            return Err(NotSaved::WrongShard);
        }
        let group = Group::new(&self.node, &members);
        let line = Line {
            shard,
            node: self.node.clone(),
            directory: self.directory.clone(),
            witnesses: self.witnesses.clone(),
            bookmarks: self.bookmarks.clone(),
            group: Mutex::new((members, group)),
            sent: InUse::new(REMEMBERED_CONTEXTS),
            opened: Instant::now(),
            answered: Mutex::new(Instant::now()),
            is_down: AtomicBool::new(false),
            last_refused: Mutex::default(),
        };
        let line = place.insert(Arc::new(line));
        if on_trial {
            line.put_on_trial();
        }
        Ok(line.clone())
    }

    /// Saves a batch whose sessions name the shard of `own`, and returns each run's outcome.
    pub(super) async fn save(&self, own: &Arc<Line>, batch: &[Waiting]) -> Vec<Result<Saved, NotSaved>> {
        let mut line = self.usable(own).unwrap_or_else(|| own.clone());
        loop {
            let other = async {
                line.fall_silent().await;
                loop {
                    match self.usable(own) {
                        Some(other) if other.shard != line.shard => return other,
                        _ => sleep(TRIAL_PAUSE).await,
                    }
                }
            };
            let other = tokio::select! {
                biased;
                outcomes = line.save(batch) => return line.mind_lag(batch, outcomes),
                other = other => other,
            };
            line = other;
        }
    }

    /// The best line to a shard that is not down, and is full only if the open ones that this endpoint uses are down.
    fn usable(&self, own: &Line) -> Option<Arc<Line>> {
        self.choices(own).find(|line| !line.is_down.load(Relaxed))
    }

    /// The lines that may take the runs of `own`, the best first.
    pub(super) fn choices(&self, own: &Line) -> impl Iterator<Item = Arc<Line>> {
        let roster = self.directory.view().roster.clone();
        let best = move |mut shards: Vec<u16>, most| {
            shards.sort_by_key(|&shard| (shard != own.shard, self.ranking.hash_one(shard)));
            shards.into_iter().take(most)
        };
        let open = best(roster.open_shards(), 1 + STAND_INS);
        let full = std::iter::once_with(move || {
            let is_full = |shard: &u16| roster.has_started(*shard) && !roster.open_shards().contains(shard);
            best((0..roster.log_shards()).filter(is_full).collect(), STAND_INS)
        });
        open.chain(full.flatten()).filter_map(|shard| self.open(shard, true).ok())
    }
}

impl Line {
    async fn save(&self, batch: &[Waiting]) -> Vec<Result<Saved, NotSaved>> {
        self.sent.enter_period(self.opened.elapsed().div_duration_f32(IDLE_CIRCUIT) as u32);
        let (mut call, mut attached) = (Submit::default(), HashSet::default());
        // One oversized context would have the whole batch refused.
        let mut add = |Waiting { taken, credential }: &Waiting| {
            let Submission { context, run, .. } = &taken.submission;
            if self.sent.get(&run.context).is_none() && !attached.contains(&run.context) {
                if !context.fits() || context.hash() != run.context {
                    return Err(NotSaved::Malformed);
                }
                attached.insert(run.context);
                call.contexts.push(context.clone());
                call.credentials.push((context.session.client, *credential));
            }
            call.runs.push(run.clone());
            Ok(run.context)
        };
        let added: Vec<_> = batch.iter().map(&mut add).collect();
        let (count, opens) = (call.runs.len(), call.runs.iter().any(|run| run.is_opening()));
        let outcomes = if opens { self.open(call).await } else { self.claim(call).await };
        let outcomes = outcomes.inspect(|_| *self.answered.lock() = Instant::now());
        let mut outcomes = outcomes.unwrap_or_else(|why| vec![Err(not_saved(&why)); count]).into_iter();
        let settle = |context: Result<Hash, NotSaved>| {
            let (context, outcome) = (context?, outcomes.next().unwrap_or(Err(NotSaved::Unreachable)));
            match outcome {
                Ok(_) if attached.contains(&context) => self.sent.insert(context, ()),
                Err(NotSaved::NeedContext) => self.sent.remove(&context),
                _ => {}
            }
            outcome
        };
        added.into_iter().map(settle).collect()
    }

    /// A restore waits out the [`TENURE`] of the hosts that it unlists, but their clocks may have stood still meanwhile.
    /// An endpoint's does not. So unless it has lately seen these hosts listed, it has their witnesses vouch for them.
    async fn claim(&self, runs: Submit) -> Result<Vec<Result<Saved, NotSaved>>, GroupError> {
        let (listed, group) = (self.replicas(), self.group());
        let answers = group.call(&runs, CALL_TIME).await?;
        self.bookmarks.follow(self.shard);
        if !self.directory.is_fresher_than(LISTED_FOR) || listed != self.replicas() {
            let witnessed = group.call(&Trial { snapshot: None, client: None, opening: true }, CALL_TIME).await?;
            witnessed.or(Err(Unavailable::NoWitnesses))?;
        }
        Ok(answers)
    }

    fn replicas(&self) -> Vec<Peer> {
        self.directory.view().roster.log_replicas(self.shard)
    }

    /// A lost claim shows as a gap in its session, so only openings wait for a bookmark that covers them.
    pub async fn open(&self, runs: Submit) -> Result<Vec<Result<Saved, NotSaved>>, GroupError> {
        let call = Open { bookmarks: self.bookmarks.of(self.shard), runs };
        let opened = self.group().call(&call, CALL_TIME).await?;
        self.witnesses.learn(opened.witnesses);
        self.bookmarks.replace(self.shard, &call.bookmarks, opened.bookmarks).await;
        Ok(opened.answers)
    }

    /// A write that stores nothing, under the newest snapshot. If it is nobody's, it is hers whom the shard last lagged for.
    pub async fn trial(
        &self,
        client: Option<(PublicKey, Credential)>,
        opening: bool,
        patience: Duration,
    ) -> Result<(), NotSaved> {
        let (deadline, last) = (Instant::now() + patience, self.last_refused.lock().filter(|_| client.is_none()));
        let hers = async { Some((last?, timeout(patience / 4, self.directory.credential(last?)).await.ok()?.ok()??)) };
        let trial = Trial { client: client.or(hers.await), snapshot: self.directory.view().snapshot(), opening };
        let outcome = self.group().call(&trial, deadline - Instant::now()).await.map_err(|why| not_saved(&why))?;
        match (outcome, trial.client) {
            (Err(NotSaved::Lagging), Some((client, _))) => *self.last_refused.lock() = Some(client),
            (Ok(()) | Err(NotSaved::NotEnrolled), Some((client, _))) => {
                _ = self.last_refused.lock().take_if(|it| *it == client)
            }
            _ => {}
        }
        // Her revocation says nothing of the shard, so that is tried again without her.
        if last.is_some() && outcome == Err(NotSaved::NotEnrolled) { Err(NotSaved::Lagging) } else { outcome }
    }

    /// A shard that is cut off from the directory answers at once, and saves nothing under a newer snapshot.
    fn mind_lag(
        self: &Arc<Self>,
        batch: &[Waiting],
        outcomes: Vec<Result<Saved, NotSaved>>,
    ) -> Vec<Result<Saved, NotSaved>> {
        let mut lagging = batch.iter().zip(&outcomes).filter(|(_, outcome)| matches!(outcome, Err(NotSaved::Lagging)));
        let Some((waiting, _)) = lagging.find(|(waiting, _)| waiting.taken.since.elapsed() >= SHARD_SILENCE) else {
            return outcomes;
        };
        *self.last_refused.lock() = Some(waiting.taken.submission.context.session.client);
        if self.put_on_trial() {
            tracing::warn!(self.shard, "a log shard lags the directory; its runs go to another, if there is one");
        }
        outcomes
    }

    /// Ends once the shard has answered nothing for [`SHARD_SILENCE`] from now on. It is then down.
    async fn fall_silent(self: &Arc<Self>) {
        let mut due = Instant::now() + SHARD_SILENCE;
        while Instant::now() < due {
            sleep_until(due).await;
            due = *self.answered.lock() + SHARD_SILENCE;
        }
        if self.put_on_trial() {
            tracing::warn!(self.shard, "a log shard saves nothing; its runs go to another, if there is one");
        }
    }

    /// Has it count as down until it passes a trial promptly, so that a shard which is slow too gets no more to do.
    /// Returns whether it was up.
    fn put_on_trial(self: &Arc<Self>) -> bool {
        let was_up = !self.is_down.swap(true, Relaxed);
        let line = Arc::downgrade(self);
        let trials = async move {
            while let Some(line) = line.upgrade() {
                if line.trial(None, false, SHARD_SILENCE).await.is_ok() {
                    return line.is_down.store(false, Relaxed);
                }
                sleep(TRIAL_PAUSE).await;
            }
        };
        was_up.then(|| tokio::spawn(trials)).is_some()
    }

    /// The shard's replicas as the roster has them now.
    pub(super) fn group(&self) -> Group {
        let members = self.replicas();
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
        GroupError::Unavailable(Unavailable::NoWitnesses) => NotSaved::Unwitnessed,
        GroupError::Rpc(alibi_rpc::Error::Denied) => NotSaved::NotEnrolled,
        _ => NotSaved::Unreachable,
    }
}
